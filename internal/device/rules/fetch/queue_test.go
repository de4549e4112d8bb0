package fetch

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAFileThatIsDueWholeWaitsForNoLargerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		stalled, arrived := make(chan struct{}), make(chan uint64, 1)
		defer close(stalled)
		q := Queue[uint64]{Lock: &mu, Online: func() bool { return true }, Spawn: func(work func()) { go work() }, Download: func(size uint64) {
			if size > wire.MaxInlineBlockBytes {
				<-stalled
			} else {
				arrived <- size
			}
		}}
		mu.Lock()
		for size := uint64(wire.MaxInlineBlockBytes + 10); size >= wire.MaxInlineBlockBytes; size-- {
			q.Add(size, &wire.Content{Size: size})
		}
		mu.Unlock()
		synctest.Wait()
		require.Len(t, arrived, 1)
	})
}
