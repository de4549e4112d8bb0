package files_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// saveHotFile reads "doc" and saves it in one of three ways, with pauses between its steps. It returns what it read.
func saveHotFile(m *member, way int, text string, pause func()) (base string) {
	program := newEditor()
	defer ended.Store(program, true)
	m = m.as(program)
	f, err := m.tryOpen("doc", []int{os.O_RDWR, os.O_RDONLY, os.O_RDONLY}[way])
	if err != nil {
		return ""
	}
	pause()
	base, err = f.readAll()
	assert.NoError(m.t, err)
	if pause(); way > 0 {
		f.close()
		f = m.open([]string{1: "doc", 2: "doc.tmp"}[way], overwrite)
	}
	f.write(text).sync()
	pause()
	if f.close(); way == 2 {
		pause()
		m.rename("doc.tmp", "doc")
	}
	return base
}

func TestASaveOfAHotFileLosesOnlyToWhatItsProgramHadNotRead(t *testing.T) {
	eachOfSeeds(t, 10, func(t *testing.T, s *servers, random *rand.Rand) {
		var mu sync.Mutex
		draw := func(n int) int { mu.Lock(); defer mu.Unlock(); return random.IntN(n) }
		upTo := func(ms int) func() {
			return func() { time.Sleep(time.Duration(draw(ms)*draw(2)) * time.Millisecond) }
		}
		members := []*member{s.join("a"), s.join("b"), s.join("c")}
		members[0].write("doc", "base")
		settle(members...)
		s.terse = draw(2) == 0
		var bases sync.Map
		var savers sync.WaitGroup
		for _, m := range members {
			m.disconnect()
			m.delay = upTo(60)
			m.connect()
			savers.Go(func() {
				for i := range 40 {
					upTo(400)()
					text := fmt.Sprint(m.name, 100+i)
					bases.Store(text, saveHotFile(m, draw(3), text, upTo(30)))
				}
			})
		}
		savers.Wait()
		requireSame(members...)
		doc, head := s.revisions()[0].File, ""
		for _, r := range s.revisions() {
			if text := s.text(r.Content); r.File == doc {
				head = text
			} else if base, _ := bases.Load(text); r.Parent == nil && r.ConflictOf == doc {
				require.NotEqual(t, head, base, "%s became a conflict copy", text)
			}
		}
	})
}

func TestALostRaceDoesNotCountAgainstTheNextSave(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, stale := s.join("a"), s.join("b"), newEditor()
		b.write("doc", "first")
		settle(b, a)
		a.as(stale).read("doc")
		b.write("doc", "the winner")
		settle(b, a)
		a.disconnect()
		a.delay = func() { time.Sleep(20 * time.Millisecond) }
		a.connect()
		a.write("other", "so that it has caught up")
		time.Sleep(time.Minute)
		a.as(stale).open("doc", overwrite).write("the loser").sync().close()
		time.Sleep(200 * time.Millisecond)
		ended.Store(stale, true)
		awaitLook(func() bool { return a.read("doc") == "the winner" })

		a.holdUploads = true
		a.write("upload", noise(1, wire.BlockSize))
		next := a.as(newEditor())
		next.read("doc")
		next.open("doc", overwrite).write("built on the winner").sync().close()
		next.remove("doc")
		time.Sleep(time.Minute)
		a.resumeUploads()
		require.NotContains(t, brief(requireSame(a, b)), "doc")
		require.Len(t, a.Conflicts(), 1)
	})
}
