package files

import (
	"context"
	"slices"

	"vouch/internal/wire"
)

// A commit that was refused may also be on its way by another path, and arrive once the refusal is over.
// So the servers must hear of each discarded op that may have been sent. Until they have, it is in withdrawnTable.

func withdrawnKey(f *folder, id []byte) []byte { return append(withdrawnTable.in(f), id...) }

// Withdrawn returns the joined ids of some of a folder's discarded ops that the servers have yet to hear of.
func (c *Core) Withdrawn(folder uint64) (ids []byte) {
	c.locked(func() { ids = c.withdrawn(c.folderWithID(folder), wire.MaxWithdrawn) })
	return ids
}

func (c *Core) withdrawn(f *folder, most int) (ids []byte) {
	prefix := withdrawnKey(f, nil)
	for k := range c.index.From(prefix, prefix) {
		if ids = append(ids, k[len(prefix):]...); len(ids) == most*wire.IDSize {
			break
		}
	}
	return ids
}

// AwaitWithdrawn returns the folders that have such ops or may inherit a stop, once there are any.
func (c *Core) AwaitWithdrawn(ctx context.Context) (folders []uint64, _ error) {
	for {
		c.locked(func() {
			for _, f := range c.all {
				if f.Member && c.withdrawn(f, 1) != nil || c.mayInheritStop(f) {
					folders = append(folders, f.Id)
				}
			}
		})
		if len(folders) > 0 {
			return folders, nil
		} else if err := c.withdrawals.Await(ctx); err != nil {
			return nil, err
		}
	}
}

// HeardWithdrawn takes the servers' word that they will not apply some ops.
func (c *Core) HeardWithdrawn(folder uint64, ids []byte) {
	c.locked(func() {
		for id := range slices.Chunk(ids, wire.IDSize) {
			c.index.Delete(withdrawnKey(c.folderWithID(folder), id))
		}
	})
}
