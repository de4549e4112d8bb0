package deferred

import (
	"context"
	"slices"

	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A commit that was refused may also be on its way by another path, and arrive once the refusal is over.
// So the servers must hear of each discarded op that may have been sent. Until they have, it is in Tables.Withdrawn.

func (w *Work) withdrawnKey(f *tree.Folder, id []byte) []byte {
	return append(w.cfg.Tables.Withdrawn.In(f), id...)
}

// Withdrawn returns the joined ids of some of a folder's discarded ops that the servers have yet to hear of.
func (c Commands) Withdrawn(folder uint64) (ids []byte) {
	c.in(folder, func(w *Work, f *tree.Folder) { ids = w.withdrawn(f, wire.MaxWithdrawn) })
	return ids
}

func (w *Work) withdrawn(f *tree.Folder, most int) (ids []byte) {
	prefix := w.withdrawnKey(f, nil)
	for k := range w.cfg.Index.From(prefix, prefix) {
		if ids = append(ids, k[len(prefix):]...); len(ids) == most*wire.IDSize {
			break
		}
	}
	return ids
}

// AwaitWithdrawn returns the folders that have such ops or may inherit a stop, once there are any.
func (c Commands) AwaitWithdrawn(ctx context.Context) (folders []uint64, _ error) {
	for w := c.w; ; {
		w.core.Locked(func() {
			for _, f := range w.core.Folders() {
				if f.Member && w.withdrawn(f, 1) != nil || w.mayInheritStop(f) {
					folders = append(folders, f.Id)
				}
			}
		})
		if len(folders) > 0 {
			return folders, nil
		} else if err := w.withdrawals.Await(ctx); err != nil {
			return nil, err
		}
	}
}

// HeardWithdrawn takes the servers' word that they will not apply some ops.
func (c Commands) HeardWithdrawn(folder uint64, ids []byte) {
	c.in(folder, func(w *Work, f *tree.Folder) {
		for id := range slices.Chunk(ids, wire.IDSize) {
			w.cfg.Index.Delete(w.withdrawnKey(f, id))
		}
	})
}
