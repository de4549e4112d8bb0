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
