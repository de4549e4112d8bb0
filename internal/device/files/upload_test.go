package files_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestOnlyACopyOfALargeFileIsAskedAbout(t *testing.T) {
	for _, size := range []int{wire.BlockSize / 2, 3 * wire.BlockSize / 2, 2 * wire.BlockSize} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, data := s.join("a"), make([]byte, size)
				_, _ = s.newRandom().Read(data)
				a.write("first", "its answer says that there is no quota")
				a.wait()
				a.write("new", string(data))
				a.wait()
				require.Zero(t, a.asked.Load())
				require.InDelta(t, size, a.sent.Swap(0), 4096)

				a.write("copy", string(data))
				a.wait()
				require.Less(t, a.sent.Load(), int64(4096))
			})
		})
	}
}
