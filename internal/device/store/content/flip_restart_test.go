package content

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFlipInARecordOutlastsARewriteAndARestart(t *testing.T) {
	r := newRig(t, 1)
	d := r.create(r.data(2 * pageSize))
	require.NoError(t, d.Mark())
	d.v.state.Current.Size ^= 1 << 20
	require.NoError(t, r.journal.Rewrite())
	r.cutPower()
	require.Len(t, r.recovered, 1)
	_, err := r.recovered[0].Draft.Seal()
	require.ErrorIs(t, err, ErrDamaged)
}
