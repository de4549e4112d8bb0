package files_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhatIsMadeOfAHeldFileIsStillKnownAfterALostIndex(t *testing.T) {
	for way, end := range map[string]func(*member){"a stop": (*member).stop, "a kill": (*member).kill} {
		for _, losses := range []int{1, 2} {
			inBubble(t, func(t *testing.T, s *servers) {
				const packed = "\x00packed"
				a := withHeldText(s, halfWords)
				a.write(".vouchignore", "*.private\n")
				a.wait()
				a.program().write("y.private", "whole")
				packer := a.program()
				packer.read("doc")
				packer.open("x.private", overwrite).write(packed).closeAndExit(0)
				for range losses {
					time.Sleep(5 * time.Second)
					end(a)
					require.NoError(t, a.disk.Destroy("index"))
					a.comeBack()
					a.wait()
				}
				a.rename("x.private", "other")
				a.rename("y.private", "healthy")
				a.wait()
				require.False(t, slices.Contains(s.story(), "other="+packed) && s.markOn("other") == "", way)
				require.Contains(t, s.story(), "healthy=whole", way)
				require.Empty(t, s.markOn("healthy"), way)
			})
		}
	}
}
