package cluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"vouch/internal/wire"
)

// maxDeeds are sorted in memory.
const maxDeeds = 2_000_000

// Deeds lists them oldest first, and a download of a revision only once for each device and person. With no folders, it covers all.
func (a *Admin) Deeds(ctx context.Context, request *wire.DeedsRequest, folders []uint64) (all []*wire.Deed, _ error) {
	gather := func(page []*wire.Deed) error {
		if all = append(all, page...); len(all) > maxDeeds {
			return fmt.Errorf("there are more than %d rows: ask for a shorter time, or for one person, folder or action", maxDeeds)
		}
		return nil
	}
	if len(folders) == 0 {
		folders = []uint64{0}
	}
	for _, folder := range folders {
		part := request.CloneVT()
		part.Folder = folder
		if err := a.Meta.Deeds(ctx, part, gather); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(all, func(a, b *wire.Deed) int {
		return cmp.Or(cmp.Compare(a.TimeNs, b.TimeNs), cmp.Compare(a.Folder, b.Folder), cmp.Compare(a.Seq, b.Seq))
	})
	type download struct {
		device, user string
		folder, seq  uint64
	}
	listed := map[download]bool{}
	return slices.DeleteFunc(all, func(d *wire.Deed) (again bool) {
		if key := (download{d.Device, d.User, d.Folder, d.Seq}); d.Action == wire.Deed_DOWNLOAD {
			again, listed[key] = listed[key], true
		}
		return again
	}), nil
}
