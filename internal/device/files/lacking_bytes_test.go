package files_test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAnArrivingFileThatIsEditedHereWaitsOutAnOutageToo(t *testing.T) {
	for name, c := range map[string]struct {
		offset            int64
		inOutage, isSaved bool
	}{
		"a read of its draft":       {},
		"a read of its save":        {isSaved: true},
		"a write to a missing page": {offset: wire.BlockSize, inOutage: true},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				head, tail := noise(1, wire.BlockSize), noise(2, megabyte)
				s.sendWithSlowTail(b, a, head, tail)
				f := a.open("doc", os.O_RDWR).seek(c.offset)
				if !c.inOutage {
					f.write("edit")
				}
				if c.isSaved {
					f.close()
					f = a.open("doc", os.O_RDONLY)
				}
				defer f.close()
				a.disconnect()
				defer time.AfterFunc(10*time.Second, func() {
					a.connect()
					close(a.outage)
				}).Stop()
				if c.inOutage {
					f.write("edit")
				}
				text, err := f.seek(0).readAll()
				require.NoError(t, err)
				want := []byte(head + tail)
				copy(want[c.offset:], "edit")
				require.Equal(t, briefly(string(want)), briefly(text))
			})
		})
	}
}

func (m *member) loseStore() {
	m.kill()
	require.NoError(m.t, errors.Join(m.disk.Destroy("store"), m.disk.Destroy("files")))
}

func TestAfterALostStoreAWaitFetchesAllOfAFileThatAColleagueEdits(t *testing.T) {
	for name, isOffline := range map[string]bool{"the edit has just arrived": false, "it arrives afterwards": true} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.beforeFetch = func(wire.Hash) { time.Sleep(300 * time.Millisecond) }
				b.write("doc", noise(0, wire.BlockSize+100_000))
				time.Sleep(time.Minute)
				if isOffline {
					a.disconnect()
				}
				b.patchDoc(0, "edit")
				time.Sleep(10 * time.Millisecond)
				a.loseStore()
				a.comeBack()
				a.disconnect()
				require.Equal(t, briefly(b.read("doc")), briefly(a.read("doc")))
			})
		})
	}
}

func TestAFileWhoseUnsentSaveIsLostGoesBackAheadOfItsTurn(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "good")
		a.wait()
		a.disconnect()
		for i := range 40 {
			a.write(fmt.Sprint("other", i), noise(byte(i), 300_000))
		}
		a.write("doc", noise(99, 300_000))
		time.Sleep(time.Minute)
		a.loseStore()
		a.delay = func() { time.Sleep(100 * time.Millisecond) }
		a.start()
		a.connect()
		time.Sleep(3 * time.Second)
		require.Equal(t, "good", a.read("doc"))
	})
}

func TestACallWhoseFetchFailsTakesTheDownloadThatHasEndedMeanwhile(t *testing.T) {
	for name, slow := range map[string]int{"an open": 0, "a read": 1} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				earlier, blocks := noise(3, megabyte), []string{noise(1, wire.BlockSize), noise(2, megabyte)}
				var fetches atomic.Int32
				s.terse, a.beforeFetch = true, func(hash wire.Hash) {
					if hash == wire.Sum([]byte(earlier)) { // The next download waits for this one, so the call fetches for itself.
						time.Sleep(5 * time.Second)
					} else if hash == wire.Sum([]byte(blocks[slow])) && fetches.Add(1) == 1 {
						time.Sleep(10 * time.Second)
					}
				}
				b.write("doc", earlier)
				time.Sleep(time.Second)
				b.write("doc", blocks[0]+blocks[1])
				b.wait()
				time.Sleep(time.Second)
				var outage sync.WaitGroup
				defer outage.Wait()
				outage.Go(func() {
					time.Sleep(7 * time.Second)
					a.disconnect()
				})
				require.Equal(t, briefly(blocks[0]+blocks[1]), briefly(a.read("doc")))
			})
		})
	}
}
