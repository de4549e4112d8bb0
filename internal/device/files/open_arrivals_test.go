package files_test

import (
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestNewsPassesTheListOfFilesAfterALostIndex(t *testing.T) {
	var err error
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "old")
		settle(b, a)
		a.kill()
		a.loseIndex()
		a.start()
		a.emptyPages = 2
		a.connect()
		b.write("doc", "new")
		began := time.Now()
		for text := ""; text != "new"; time.Sleep(time.Second) {
			text, _ = a.tryRead("doc")
			require.Less(t, time.Since(began), time.Hour)
		}
		if took := time.Since(began); took > 11*time.Second {
			err = fmt.Errorf("the revision was late: %v", took)
		}
	})
	known.Fails(t, "the revision was late", err)
}

func TestQueuedEditsOfAHugeFileTakeLittleMemory(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var err error
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.disconnect()
		a.open("image", overwrite).seek(32 << 30).write("end").close()
		for i := range 40 {
			a.open("image", os.O_WRONLY).seek(32 << 30).write(fmt.Sprint(i)).close()
			time.Sleep(time.Second)
		}
		running := heap()
		a.kill()
		a.Core, a.hangUp = nil, nil // The simulated disk's memory stays.
		if held := running - heap(); held > 8*megabyte {
			err = fmt.Errorf("each queued edit holds every hash of its file: %d MiB in all", held/megabyte)
		}
		a.start()
	})
	known.Fails(t, "holds every hash", err)
}
