package campaign

import (
	"context"

	"vouch/internal/device/sync/syncer"
	"vouch/internal/wire"
)

func (c *vouchClient) Recommit(ctx context.Context, folder uint64, ops []*wire.Op) ([]*wire.Outcome, error) {
	return syncer.NewSender(c, c.logger).Commit(ctx, syncer.Batch{Folder: folder, Ops: ops})
}
