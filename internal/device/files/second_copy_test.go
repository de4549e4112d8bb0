package files_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/wire"
)

// writingRoom is programs on three devices that save one file in every way. It knows what each save was built on.
type writingRoom struct {
	t       *testing.T
	random  *rand.Rand
	members []*member
	writers []*roomWriter
	baseOf  map[string]string
}

type roomWriter struct {
	m       *member
	process files.Process
	holds   string
}

func (r *writingRoom) open(m *member) *roomWriter {
	w := &roomWriter{m: m, process: newEditor()}
	w.holds, _ = m.as(w.process).tryRead("doc")
	r.t.Log(m.name, w.process, "reads", w.holds)
	return w
}

func (r *writingRoom) pause() {
	pause := []time.Duration{0, 0, 0, time.Millisecond, 100 * time.Millisecond, 600 * time.Millisecond, 3 * time.Second}[r.random.IntN(7)]
	r.t.Log("  pause", pause)
	time.Sleep(pause)
}

func (r *writingRoom) save(w *roomWriter) {
	m, text := w.m.as(w.process), fmt.Sprint(w.m.name, len(r.baseOf))
	spare, way := "doc.tmp"+text, r.random.IntN(4)
	r.t.Log(m.name, w.process, "saves", text, []string{"in place", "by rename", "by exchange", "by moving away"}[way])
	r.baseOf[text] = w.holds
	var saved bool
	switch way {
	case 0:
		saved = m.tryWrite("doc", text)
	case 1:
		saved = m.tryWrite(spare, text) && m.tryMove(spare, "doc", files.Replace)
	case 2:
		saved = m.tryWrite(spare, text) && m.tryMove(spare, "doc", files.Exchange)
		_ = m.tryRemoveAll(spare)
	default:
		if saved = m.tryMove("doc", spare, files.Replace); saved {
			time.Sleep(time.Duration(r.random.IntN(2)) * 50 * time.Millisecond)
			saved = m.tryWrite("doc", text)
			_ = m.tryRemoveAll(spare)
		}
	}
	if w.holds = text; !saved {
		*w = *r.open(w.m)
	}
}

func (r *writingRoom) step() {
	m := r.members[r.random.IntN(len(r.members))]
	switch roll := r.random.IntN(12); {
	case roll < 6:
		r.save(r.writers[r.random.IntN(len(r.writers))])
	case roll < 9:
		r.save(r.open(m))
	case roll == 9:
		r.t.Log(m.name, "restarts")
		m.kill()
		m.comeBack()
	case m.online.Load():
		r.t.Log(m.name, "disconnects")
		m.disconnect()
	default:
		r.t.Log(m.name, "connects")
		m.connect()
	}
	r.pause()
}

func TestRandomSavesStartAConflictCopyOnlyIfTheirBaseWasReplaced(t *testing.T) {
	eachOfSeeds(t, 100, func(t *testing.T, s *servers, random *rand.Rand) {
		r := &writingRoom{t: t, random: random, members: []*member{s.join("a"), s.join("b")}, baseOf: map[string]string{}}
		r.members[1].write("doc", "first")
		settle(r.members...)
		r.writers = []*roomWriter{r.open(r.members[0]), r.open(r.members[0]), r.open(r.members[1])}
		for range 2 + random.IntN(10) {
			r.step()
		}
		for _, m := range r.members {
			m.connect()
		}
		time.Sleep(time.Minute)
		requireSame(r.members...)

		heads, current := map[uint64]*wire.Revision{}, map[string]bool{}
		for _, revision := range s.revisions() {
			text, name, before := s.text(revision.Content), string(revision.Place.Name), heads[revision.File]
			if heads[revision.File] = revision; strings.Contains(name, ".tmp") && (before == nil || before.Place.EqualVT(revision.Place)) {
				continue
			}
			if before != nil {
				delete(current, s.text(before.Content))
			} else if revision.ConflictOf != 0 {
				require.False(t, current[r.baseOf[text]], "%s follows %s, which nothing had replaced: %q", text, r.baseOf[text], s.story())
			}
			current[text] = !revision.Deleted && !strings.Contains(name, ".tmp")
		}
	})
}
