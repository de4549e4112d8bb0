package locks

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoLockIsTakenOnAnOldRevisionThoughAnAutomaticOneCameFirst(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.open(t)
		w.do(func() { w.standing.Behind = true })
		require.ErrorContains(t, w.Take(t.Context(), theFile), "a newer revision is waiting")
		require.False(t, w.heldAfter(0))
	})
}
