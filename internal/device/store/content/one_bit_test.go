package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/testbed/known"
)

func TestOneFlippedBitInAnOnlyCopyIsMended(t *testing.T) {
	r := newRig(t, 1)
	want := r.data(2 * smallFile)
	v := r.seal(r.create(want))
	_, err := r.medium.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: Path(v.ID())})
	require.NoError(t, err)
	r.offline = true
	_, err = v.ReadAt(r.ctx, make([]byte, len(want)), 0)
	known.Fails(t, ErrUnavailable.Error(), err)
}
