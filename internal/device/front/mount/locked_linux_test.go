package mount

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestALockedDirectoryHoldsUpOnlyItsOwnNotices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, other := notice{node: 2, name: "a"}, notice{node: 2, name: "b"}, notice{node: 3, name: "c"}
		unlocked, heard := make(chan struct{}), make(chan []byte, 10)
		send := func(message []byte) {
			if bytes.Equal(message, first.encode()) {
				<-unlocked
			}
			heard <- message
		}
		v, locked, drained := newInvalidator(), lockedDirectories{}, make(chan struct{})
		for _, names := range [][]notice{{first, other}, {second, other}} {
			v.sendNames(send, names, locked)
			require.Equal(t, other.encode(), <-heard)
		}
		locked.after(func() { close(drained) })
		synctest.Wait()
		require.Empty(t, heard)
		require.True(t, v.onItsWay(second))
		require.False(t, isClosed(drained))

		close(unlocked)
		<-drained
		listing := notice{node: 2}
		for _, n := range []notice{first, listing, second, listing} {
			require.Equal(t, n.encode(), <-heard)
		}
		require.False(t, v.onItsWay(second))
	})
}
