package files_test

import (
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueuedEditsOfAHugeFileTakeLittleMemory(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.disconnect()
		a.open("image", overwrite).seek(32 << 30).write("end").close()
		for i := range 40 {
			a.open("image", os.O_WRONLY).seek(32 << 30).write(fmt.Sprint(i)).close()
			time.Sleep(time.Second)
		}
		for _, when := range []string{"as they are saved", "after a restart"} {
			running := heap()
			a.kill()
			a.Core, a.hangUp = nil, nil // The simulated disk's memory stays.
			held := running - heap()
			t.Logf("%s: %d KiB", when, held>>10)
			a.start()
			require.Less(t, held, int64(8*megabyte), when)
			a.disconnect()
		}
	})
}
