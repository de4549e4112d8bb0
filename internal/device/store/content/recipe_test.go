package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/store/quarantine"
	"vouch/internal/disk"
)

func TestAFragmentIsCompletedFromTheServers(t *testing.T) {
	onDemand := func(r *rig, old []byte) *Version {
		base, err := r.Open(someName, Manifest{Content: r.publish(old), Body: r.NewID(), Partial: true})
		require.NoError(t, err)
		r.offline = true
		return base
	}
	const at = blockSize + pageSize
	for name, setAside := range map[string]func(r *rig, old, page []byte) (quarantine.Item, error){
		"a draft on demand": func(r *rig, old, page []byte) (quarantine.Item, error) {
			return r.edit(onDemand(r, old), page, at).SetAside("torn")
		},
		"saves that were applied without their base": func(r *rig, old, page []byte) (quarantine.Item, error) {
			first := r.seal(r.edit(onDemand(r, old), page[:pageSize], at))
			second := r.seal(r.edit(first, page[pageSize:], at+pageSize))
			for _, v := range []*Version{first, second} {
				require.NoError(t, v.Hash(r.ctx, func(error) bool { return true }))
			}
			_, err := second.Apply()
			require.NoError(t, err)
			return second.SetAside("torn")
		},
		"a draft on a crowded disk": func(r *rig, old, page []byte) (quarantine.Item, error) {
			r.publish(old)
			d := r.edit(r.stored(old), page, at)
			r.crowd(blockSize)
			return d.SetAside("torn")
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			old, page := r.data(2*blockSize+100), r.data(2*pageSize)
			item, err := setAside(r, old, page)
			require.NoError(t, err)
			require.True(t, item.IsFragment())
			store := func(b byte) {
				require.NoError(t, r.cfg.Quarantine.Amend(item.ID, func(file disk.File) error {
					_, err := file.WriteAt([]byte{b}, at)
					return err
				}))
			}
			r.crowd(1 << 30)

			r.offline = true
			_, err = r.Complete(r.ctx, item.ID)
			require.ErrorIs(t, err, ErrUnavailable)

			r.offline = false
			store(^page[0])
			_, err = r.Complete(r.ctx, item.ID)
			require.ErrorIs(t, err, quarantine.ErrChanged)

			store(page[0])
			item, err = r.Complete(r.ctx, item.ID)
			require.NoError(t, err)
			require.Equal(t, "torn", item.Reason)
			require.NotEmpty(t, item.Sum)
			requireSame(t, overwritten(old, page, at), r.quarantined()[0])
		})
	}
}
