package collect

import (
	"context"
	"time"

	"vouch/internal/blocks/pack"
	"vouch/internal/wire"
)

// Step is one block server's part in routine collection, and costs what has
// changed. A block becomes garbage in two ways. Its commit never came: each
// block on the store's feed is examined once, after grace. Or its last
// revision expired: the shard queues it, and the servers share the queues.
func (c Collector) Step(ctx context.Context, server string, store *pack.Store, grace time.Duration) error {
	r, err := c.begin(ctx, grace)
	if err != nil {
		return err
	}
	// A copy that a delete spares is announced again, and has to wait for a later floor.
	for end := store.FeedEnd(); ; {
		news, err := store.News(pack.Collection, grace, len(r.shards)*wire.MaxBlockBatch/2)
		if err != nil {
			return err
		} else if len(news.Keys) == 0 {
			break
		}
		if err := r.examine(ctx, server, news.Keys); err != nil {
			return err
		}
		if err := store.Pass(pack.Collection, news.Through); err != nil {
			return err
		} else if news.Through >= end {
			break
		}
	}
	for _, shard := range r.shardsOf(server) {
		if err := r.takeReleased(ctx, shard); err != nil {
			return err
		}
	}
	return nil
}

// Patrol examines the next few of a server's blocks, whether or not they have
// changed. In time it finds what Step cannot know of, such as garbage that came
// back on an old disk.
func (c Collector) Patrol(ctx context.Context, server string, store *pack.Store, grace time.Duration, blocks int) error {
	keys, err := store.Patrol(pack.ForGarbage, grace, blocks)
	if err != nil || len(keys) == 0 {
		return err
	}
	r, err := c.begin(ctx, grace)
	if err != nil {
		return err
	}
	return r.examine(ctx, server, keys)
}
