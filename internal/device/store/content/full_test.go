package content

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

func TestAWriteThatFindsNoRoomLeavesEveryPageReadable(t *testing.T) {
	for _, under := range []string{draftsDir, bodiesDir} {
		r := newRig(t, 1)
		old, fresh := r.data(2*pageSize), r.data(3*pageSize)
		d := r.create(old)
		r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: under, Err: syscall.ENOSPC})
		require.ErrorIs(t, d.WriteAt(r.ctx, fresh, pageSize), syscall.ENOSPC)
		r.medium.Heal()
		want := old
		if under == draftsDir { // Its pages were written, and only their record was not.
			want = slices.Concat(old[:pageSize], fresh)
		}
		r.requireReads(want, d)
		require.NoError(t, d.Sync())
		r.requireReads(want, r.seal(d))
	}
}
