package files_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASaveThatHasBegunCanEndThoughTheQueueIsFull(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.stop()
		a.memory = megabyte / 4
		a.start()
		for i := 0; a.tryWrite(fmt.Sprint("file", i), "text"); i++ {
			require.Less(t, i, 100)
			time.Sleep(time.Minute)
		}
		require.Zero(t, a.Refusal(false))
		for i := 0; a.Refusal(false) != syscall.ENOSPC; i++ {
			require.Less(t, i, 100)
			a.mkdir(fmt.Sprint("directory", i))
			time.Sleep(time.Minute)
		}
		require.Zero(t, a.Refusal(true))
		a.connect()
		a.wait()
		require.Zero(t, a.Refusal(false))
	})
}
