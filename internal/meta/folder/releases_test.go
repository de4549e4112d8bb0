package folder

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestARequestThatComesAgainAfterItsReleaseTakesNoLock(t *testing.T) {
	for _, others := range []int{0, 2 * keptReleases} {
		w := newWorld(t)
		w.put("a", "text")
		take := func(after uint64) *wire.LockReply {
			return w.askLock(&wire.LockRequest{Device: "dev1", File: w.at("a").File, After: &after}).Lock
		}
		take(0)
		w.unlock("dev1", take(0).Lock) // A retry before the release is as good as the first.
		for i := range others {
			w.unlock(fmt.Sprint("other", i), w.lock(fmt.Sprint("other", i), "a"))
		}
		late := take(0)
		require.Empty(t, w.locks())
		require.True(t, late.Outdated)
		take(late.News.Summary.Version)
		require.Equal(t, map[string]string{"a": "dev1"}, w.locks())
	}
}

func TestOthersReleasesDelayNoLock(t *testing.T) {
	w := newWorld(t)
	w.put("a", "text")
	w.unlock("dev2", w.lock("dev2", "a"))
	require.False(t, w.askLock(&wire.LockRequest{Device: "dev1", File: w.at("a").File, After: new(uint64(0))}).Lock.Outdated)
}

func TestFormatFourKeepsNoReleases(t *testing.T) {
	w := newWorld(t)
	w.Format = 4
	w.put("a", "text")
	w.unlock("dev1", w.lock("dev1", "a"))
	require.Empty(t, view{w.View(), testFolder}.state().Locks.Releases)
}
