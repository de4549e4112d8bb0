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
			name := fmt.Sprint("other", i)
			w.put(name, "text")
			w.unlock(name, w.lock(name, name))
		}
		late := take(0)
		require.Empty(t, w.locks())
		require.True(t, late.Outdated)
		take(late.News.Summary.Version)
		require.Equal(t, map[string]string{"a": "dev1"}, w.locks())
	}
}

func TestARefusedRequestThatComesAgainTakesNoLock(t *testing.T) {
	w := newWorld(t)
	w.put("a", "text")
	held := w.lock("dev2", "a")
	request := &wire.LockRequest{Device: "dev1", File: w.at("a").File, After: &held.Id}
	require.Equal(t, "dev2", w.askLock(request).Lock.Lock.Device)
	w.unlock("dev2", held)
	require.True(t, w.askLock(request).Lock.Outdated)
	require.Empty(t, w.locks())
}

func TestReleasesOfOtherFilesDelayNoLock(t *testing.T) {
	w := newWorld(t)
	w.put("a", "text")
	w.put("b", "text")
	w.unlock("dev2", w.lock("dev2", "b"))
	require.False(t, w.askLock(&wire.LockRequest{Device: "dev1", File: w.at("a").File, After: new(uint64(0))}).Lock.Outdated)
}

func TestFormatFourKeepsNoReleases(t *testing.T) {
	w := newWorld(t)
	w.Format = 4
	w.put("a", "text")
	w.unlock("dev1", w.lock("dev1", "a"))
	require.Empty(t, view{w.View(), testFolder}.state().Locks.Releases)
}
