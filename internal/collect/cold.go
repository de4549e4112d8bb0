package collect

import (
	"context"
	"fmt"
	"slices"
	"time"

	"vouch/internal/blocks/pack"
	"vouch/internal/wire"
)

// A cold block is one that the vault stands in for. Its copies go by the same steps as garbage, each server's by itself.

// Shed goes on round a server's blocks, and drops the cold ones that it has had for long enough.
func (c Collector) Shed(ctx context.Context, server string, store *pack.Store, blocks int) error {
	r, err := c.begin(ctx, 0)
	if err != nil {
		return err
	}
	localFor, err := r.localFor(ctx)
	if r.sheds = localFor != 0; err != nil || !r.sheds || r.layout.Map.Server(server) == nil {
		return err
	}
	keys, err := store.Patrol(pack.ForCold, r.shortened(localFor), blocks)
	if err == nil {
		err = r.shed(ctx, r.layout.Map.Server(server), keys)
	}
	if err != nil {
		return err
	}
	return r.failure(server)
}

// localFor is the first shard's, which stands for them all until a delete is sent.
func (r *round) localFor(ctx context.Context) (localFor time.Duration, err error) {
	if len(r.shards) > 0 {
		_, localFor, err = r.Meta.Cold(ctx, r.shards[0], nil)
	}
	return localFor, err
}

func (r *round) shortened(localFor time.Duration) time.Duration {
	if r.LocalFor == nil {
		return localFor
	}
	return r.LocalFor(localFor)
}

func (r *round) shed(ctx context.Context, server *wire.Server, keys []wire.BlockKey) error {
	var localFor time.Duration
	cold := func(ctx context.Context, shard uint32, keys []wire.BlockKey) (cold []wire.BlockKey, err error) {
		cold, localFor, err = r.Meta.Cold(ctx, shard, keys)
		return cold, err
	}
	byShard := wire.ByShard(keys)
	for _, shard := range r.shards {
		for keys := range slices.Chunk(byShard[shard], wire.MaxBlockBatch) {
			if !r.sheds || r.failure(server.Name) != nil {
				return nil
			}
			doomed, raised, err := r.condemn(ctx, shard, keys, cold)
			if err != nil {
				return fmt.Errorf("find the cold blocks of shard %d: %w", shard, err)
			} else if len(doomed) == 0 {
				continue
			}
			reply, err := r.Blocks.Delete(ctx, server, &wire.DeleteBlocksRequest{Floor: raised.epoch, History: raised.mark, GraceNs: int64(r.shortened(localFor)), Keys: wire.JoinKeys(doomed)})
			r.note(server, err)
			r.count(&r.report.DeletedCopies, reply.GetCopies())
		}
	}
	return nil
}

func (r *round) warm(ctx context.Context, shard uint32, keys []wire.BlockKey) (warm []wire.BlockKey, _ error) {
	for keys := range slices.Chunk(keys, wire.MaxBlockBatch) {
		cold, _, err := r.Meta.Cold(ctx, shard, keys)
		if err != nil {
			return nil, err
		}
		warm = append(warm, wire.Without(keys, cold)...)
	}
	return warm, nil
}

// stillWarm drops the findings, which are in order, whose blocks have become cold meanwhile.
func (r *round) stillWarm(ctx context.Context, shard uint32, sick []*finding) (still []*finding, _ error) {
	warm, err := r.warm(ctx, shard, keysOf(sick))
	for _, f := range sick {
		if len(warm) > 0 && warm[0] == f.key {
			still, warm = append(still, f), warm[1:]
		}
	}
	return still, err
}
