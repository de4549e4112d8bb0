package files_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

const roomDoc = "doc.bin"

func isSpare(name string) bool {
	return strings.Contains(name, ".tmp") || strings.Contains(name, ".bak")
}

// writingRoom is programs on two devices that save one file in every way. It knows what each save was built on.
type writingRoom struct {
	t       *testing.T
	random  *rand.Rand
	members []*member
	writers []*roomWriter
	baseOf  map[string]string

	isDawdling bool
	longest    time.Duration // Of its pauses.
}

type roomWriter struct {
	m       *member
	process files.Process
	holds   string
}

func (r *writingRoom) open(m *member) *roomWriter {
	w := &roomWriter{m: m, process: newEditor()}
	w.holds, _ = m.as(w.process).tryRead(roomDoc)
	r.t.Log(m.name, w.process, "reads", w.holds)
	return w
}

func (r *writingRoom) pause() {
	pause := []time.Duration{0, 0, 0, time.Millisecond, 100 * time.Millisecond, 600 * time.Millisecond, r.longest}[r.random.IntN(7)]
	r.t.Log("  pause", pause)
	time.Sleep(pause)
}

// dawdle may pause in the midst of a save, while the other device saves.
func (r *writingRoom) dawdle(m *member) bool {
	if !r.isDawdling && r.random.IntN(3) == 0 {
		r.t.Log("  dawdles")
		r.isDawdling = true
		if r.pause(); r.random.IntN(2) == 0 {
			r.save(r.open(r.members[map[string]int{"a": 1}[m.name]]))
			r.pause()
		}
		r.isDawdling = false
		r.t.Log("  goes on")
	}
	return true
}

func (r *writingRoom) write(m *member, name, text string) bool {
	f, err := m.tryOpen(name, overwrite)
	if err != nil {
		return false
	}
	f.write(text)
	r.dawdle(m)
	f.close()
	return true
}

func (r *writingRoom) save(w *roomWriter) {
	m, text := w.m.as(w.process), fmt.Sprint(w.m.name, len(r.baseOf))
	spare, way := "doc.tmp"+text, r.random.IntN(4)
	r.t.Log(m.name, w.process, "saves", text, []string{"in place", "by rename", "by exchange", "by moving away"}[way])
	r.baseOf[text] = w.holds
	var saved bool
	switch way {
	case 0:
		saved = r.write(m, roomDoc, text)
	case 1:
		saved = r.write(m, spare, text) && r.dawdle(m) && m.tryMove(spare, roomDoc, files.Replace)
	case 2:
		saved = r.write(m, spare, text) && r.dawdle(m) && m.tryMove(spare, roomDoc, files.Exchange)
		_ = m.tryRemoveAll(spare)
	default:
		spare = []string{"doc.bak", roomDoc + ".bak"}[r.random.IntN(2)] + text
		if saved = m.tryMove(roomDoc, spare, files.Replace); saved {
			r.dawdle(m)
			saved = r.write(m, roomDoc, text)
			_ = m.tryRemoveAll(spare)
		}
	}
	if w.holds = text; !saved {
		*w = *r.open(w.m)
	}
}

func (r *writingRoom) step() {
	m := r.members[r.random.IntN(len(r.members))]
	switch roll := r.random.IntN(14); {
	case roll < 6:
		r.save(r.writers[r.random.IntN(len(r.writers))])
	case roll < 9:
		r.save(r.open(m))
	case roll == 9:
		r.t.Log(m.name, "restarts")
		if m.kill(); r.random.IntN(2) == 0 {
			r.t.Log("with no index")
			require.NoError(r.t, m.disk.Destroy("index"))
		}
		m.comeBack()
	case roll == 11 && m.online.Load():
		r.t.Log(m.name, "lags")
		m.disconnect()
		m.connectWithoutUploads()
		r.pause()
		r.save(r.writers[r.random.IntN(len(r.writers))])
		r.pause()
		m.resumeUploads()
	case roll == 10:
		r.t.Log(m.name, "touches it")
		_ = m.setAttr(roomDoc, files.Change{Mtime: new(time.Now())})
	case m.online.Load():
		r.t.Log(m.name, "disconnects")
		m.disconnect()
	default:
		r.t.Log(m.name, "connects")
		m.connect()
	}
	r.pause()
}

// playRoom reports a conflict copy that should have continued another.
func playRoom(t *testing.T, s *servers, random *rand.Rand, longest time.Duration) error {
	r := &writingRoom{t: t, random: random, members: []*member{s.join("a"), s.join("b")}, baseOf: map[string]string{}, longest: longest}
	r.members[1].write(roomDoc, "first")
	settle(r.members...)
	r.writers = []*roomWriter{r.open(r.members[0]), r.open(r.members[0]), r.open(r.members[1])}
	for range 2 + random.IntN(16) {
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
		if heads[revision.File] = revision; isSpare(name) && (before == nil || before.Place.EqualVT(revision.Place)) {
			continue
		}
		if before != nil {
			delete(current, s.text(before.Content))
		} else if revision.ConflictOf != 0 && current[r.baseOf[text]] {
			return fmt.Errorf("%s follows %s, which nothing had replaced: %q", text, r.baseOf[text], s.story())
		}
		current[text] = !revision.Deleted && !isSpare(name)
	}
	return nil
}

func TestRandomSavesStartAConflictCopyOnlyIfTheirBaseWasReplaced(t *testing.T) {
	eachOfSeeds(t, 100, func(t *testing.T, s *servers, random *rand.Rand) {
		require.NoError(t, playRoom(t, s, random, 3*time.Second))
	})
}

func TestSavesThatStallStartNoSecondConflictCopy(t *testing.T) {
	for _, seed := range []uint64{1275, 1293, 2469, 2973, 4585} {
		inBubble(t, func(t *testing.T, s *servers) {
			s.seed = seed
			known.Races(t, "which nothing had replaced", playRoom(t, s, rand.New(rand.NewPCG(seed, 0)), 7*time.Second))
		})
	}
}

func TestAnEditorContinuesTheCopyThatItsOpenFileBecame(t *testing.T) {
	for _, pause := range []time.Duration{100 * time.Millisecond, time.Minute} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.write("doc", "5")
			settle(b, a)
			editor := a.as(newEditor())
			open := editor.open("doc", os.O_RDWR)
			b.write("doc", "theirs")
			settle(b, a)
			open.write("mine").close()
			time.Sleep(pause)
			editor.replace("doc", "my last")
			time.Sleep(time.Minute)
			require.Equal(t, []string{"my last", "theirs"}, contents(requireSame(a, b)), pause)
		})
	}
}

func TestAnEditorContinuesItsCopyAfterAColleaguesVerySlowSave(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, _ := stage(s, "|")
		editor := a.as(newEditor())
		editor.read("d/A")
		b.play("u d/A;s")
		editor.write("d/A", "mine")
		b.play("s;mv d/A d/A.bak;s;s;u d/A;s")
		editor.write("d/A", "my last")
		time.Sleep(time.Minute)
		require.NotContains(t, contents(requireSame(a, b)), "mine")
		require.Len(t, b.Conflicts(), 1)
	})
}

func TestASaveDoesNotFollowAMovedFileForAnUnrelatedCopyOfItsBytes(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.disconnect()
		a.write("other", "0")
		b.play("w other;md d")
		b.write("d/doc", "0")
		b.wait()
		a.connect()
		settle(a, b)
		editor := a.as(newEditor())
		editor.read("d/doc")
		b.play("mv d e;md d;u d/doc")
		settle(b, a)
		editor.write("d/doc", "mine")
		require.Equal(t, "0", requireSame(a, b)["e/doc"])
	})
}
