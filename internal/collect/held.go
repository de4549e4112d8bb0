package collect

import (
	"cmp"
	"context"

	"vouch/internal/wire"
)

// Unheld counts the retained blocks that lack the copies which a commit needs, and names the servers that did not answer.
// It believes the servers' indexes, and nothing that a shard says of cold blocks: one that has gone back has forgotten which
// it let go. It stamps what it finds, so no delete that is already on its way can take that.
func (c Collector) Unheld(ctx context.Context) (blocks uint64, unreachable []string, _ error) {
	r, err := c.begin(ctx, 0)
	if err != nil {
		return 0, nil, err
	}
	r.depth = wire.ProbeRequest_INDEX
	err = each(ctx, r.atOnce(shardsAtOnce), r.shards, func(ctx context.Context, shard uint32) error {
		epoch, err := r.Meta.Epoch(ctx, shard)
		if err != nil {
			return err
		}
		return r.eachPage(ctx, shard, wire.BlockKey{}, func(after wire.BlockKey, keys []wire.BlockKey) (err error) {
			lacking := r.search(ctx, keys, epoch, func(f *finding) bool { return r.layout.Safe(f.holders()) })
			if len(lacking) > 0 {
				lacking, err = r.stillRetained(ctx, shard, after, lacking)
			}
			r.count(&blocks, uint64(len(lacking)))
			return err
		})
	})
	return blocks, r.summary().Unreachable, cmp.Or(err, ctx.Err())
}
