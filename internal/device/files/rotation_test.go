package files_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A busy machine may pause a script anywhere, which changes the ops that its renames become.
func TestRotatingAndSwappingNamesMovesNoOldBytesWhereverItPauses(t *testing.T) {
	const size = 300 << 10 // A smaller file goes with each of its commits.
	for pauses := range 1 << 5 {
		t.Run(fmt.Sprintf("%05b", pauses), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				for i, name := range []string{"1.bak", "2.bak", "a", "b"} {
					a.write(name, noise(byte(i), size))
				}
				settle(a, b)
				b.disconnect()
				answered := func() int64 { return a.sent.Load() - a.sentInVain.Load() } // The rig loses some commits.
				sent, fetched := answered(), b.fetched.Load()
				for i, step := range [][2]string{{"2.bak", "3.bak"}, {"1.bak", "2.bak"}, {}, {"a", "t"}, {"b", "a"}, {"t", "b"}} {
					if step[0] == "" {
						a.write("1.bak", noise(9, size))
					} else {
						a.rename(step[0], step[1])
					}
					time.Sleep(time.Duration(pauses>>i&1) * 3 * time.Second)
				}
				a.wait()
				b.connect()
				require.Len(t, requireSame(a, b), 5)
				require.Less(t, answered()-sent, int64(size*3/2), "the new file goes once")
				require.Less(t, b.fetched.Load()-fetched, int64(size*3/2), "the new file goes once")
			})
		})
	}
}
