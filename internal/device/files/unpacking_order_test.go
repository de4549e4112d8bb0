package files_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/finished"
)

// Each file of a copier keeps its turn, and its later directories are queued first.
func TestAnUnpackedTreeLeavesAsItWasSaved(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		tar := a.as(newEditor())
		fates.Store(tar.process, finished.Status{Command: finished.Command{Name: "tar", Executable: "tar"}})
		var want []string
		for i := range 20 {
			tar.mkdir(fmt.Sprint(i))
			tar.write(fmt.Sprint(i, "/first"), "1")
			tar.write(fmt.Sprint(i, "/second"), "2")
			want = append(want, fmt.Sprint(i, "/"), "first=1", "second=2")
		}
		ended.Store(tar.process, true)
		a.wait()
		require.Equal(t, want, s.story())
	})
}
