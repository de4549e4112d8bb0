package content

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEditIsSetAsideWithoutTheRotBeneathItOrSaysSo(t *testing.T) {
	for _, offline := range []bool{false, true} {
		r := newRig(t, 1)
		old := r.data(2 * smallFile)
		r.publish(old)
		base := r.stored(old)
		d := r.edit(base, []byte("edit"), 0)
		r.flip(Path(base.Manifest().Body), 3*pageSize)
		r.offline = offline
		item, err := d.SetAside("torn")
		require.NoError(t, err)
		if require.Equal(t, offline, item.IsUnsound()); !offline {
			require.Contains(t, r.quarantined(), overwritten(old, []byte("edit"), 0))
		}
	}
}

func TestADraftThatHasRottedIsSetAsideAsUnsound(t *testing.T) {
	for _, rotten := range []bool{false, true} {
		r := newRig(t, 1)
		d := r.create(r.data(5 * pageSize))
		if require.NoError(t, d.Sync()); rotten {
			r.flip(Path(d.ID()), pageSize)
		}
		item, err := d.SetAside("torn")
		require.NoError(t, err)
		require.Equal(t, rotten, item.IsUnsound())
	}
}
