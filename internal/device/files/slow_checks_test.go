package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAStumpNeverShowsUnmarkedWhileItsCheckRuns(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withPicture(s)
		whole := b.read("pic")
		a.keepOnDemand("pic")
		a.beforeFetch = func(wire.Hash) { time.Sleep(time.Minute) }
		a.write("pic", stumps["zeros"])
		for range 70 {
			time.Sleep(time.Second)
			require.True(t, b.read("pic") == whole || s.markOn("pic") != "")
		}
	})
}

func TestASlowCheckLeavesAMarkOnlyIfItFails(t *testing.T) {
	for had, isMarked := range map[string]bool{"plain text": false, oldPicture: true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.write("f", had)
			a.keepOnDemand("f")
			a.beforeFetch = func(wire.Hash) { time.Sleep(time.Minute) }
			a.write("f", "")
			time.Sleep(30 * time.Second)
			require.Contains(t, s.markOn("f"), "in time")
			time.Sleep(2 * time.Minute)
			require.NotContains(t, s.markOn("f"), "in time")
			require.Equal(t, isMarked, s.markOn("f") != "")
		})
	}
}
