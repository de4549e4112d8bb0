package folder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACommitThatWasPassedIsNotDatedBeforeItsParent(t *testing.T) {
	w := newWorld(t)
	first := w.put("f", "first")
	w.now = time.Unix(0, first.TimeNs).Add(-time.Second)
	second := w.apply(w.write(first, "second"))
	require.Equal(t, first.TimeNs, second.TimeNs)
	w.now = w.now.Add(-time.Hour)
	require.Less(t, w.apply(w.write(second, "third")).TimeNs, first.TimeNs, "a clock that was wrong is not followed")
}
