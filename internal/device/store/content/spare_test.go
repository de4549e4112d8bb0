package content

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpareBodiesAreOrdinaryAndLeaveNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		bodies := func() int {
			entries, err := r.fs.ReadDir(bodiesDir)
			require.NoError(t, err)
			return len(entries)
		}
		const files = 2 * burstFiles
		var saved []byte
		var last *Draft
		for range files {
			saved = r.data(100)
			last = r.create(saved)
			synctest.Wait()
		}
		require.Greater(t, bodies(), files)
		leftovers, err := r.List()
		require.NoError(t, err)
		require.Empty(t, leftovers, "a sweep would take a body that is about to be used")
		require.NoError(t, last.Mark())
		time.Sleep(2 * sparesLast)
		require.Equal(t, files, bodies())

		r.cutPower()
		found := r.recovered[len(r.recovered)-1]
		require.True(t, found.Marked)
		data := make([]byte, 100)
		_, err = found.Draft.ReadAt(r.ctx, data, 0)
		require.NoError(t, err)
		require.Equal(t, saved, data)
	})
}
