package files_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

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
