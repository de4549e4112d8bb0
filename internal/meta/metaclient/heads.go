package metaclient

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/gather"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Every device may wait for its folders at once, so their questions to a shard share calls.
const headsInCall, headsGap = 1000, 10 * time.Millisecond

// heads is one call's answer, by folder. Nobody may modify it.
type heads map[uint64]head

type head struct {
	cursor *wire.Cursor
	locks  *wire.LockSummary
}

// Heads returns, for each folder, a position that covers every commit
// acknowledged before the call. The folders may be in different shards.
func (c *Client) Heads(ctx context.Context, request *wire.HeadsRequest) (*wire.HeadsReply, error) {
	positions := map[uint32][]int{}
	for i, folder := range request.Folders {
		positions[wire.ShardOf(folder)] = append(positions[wire.ShardOf(folder)], i)
	}
	var mu sync.Mutex
	all := &wire.HeadsReply{Heads: make([]*wire.Cursor, len(request.Folders))}
	calls, ctx := errgroup.WithContext(ctx)
	for shard, wanted := range positions {
		calls.Go(func() error {
			folders := make([]uint64, len(wanted))
			for n, i := range wanted {
				folders[n] = request.Folders[i]
			}
			g := c.group(shard)
			found, err := g.heads.Do(ctx, folders)
			if err != nil && ctx.Err() != nil {
				return g.giveUp(ctx, nil)
			} else if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for n, folder := range folders {
				all.Heads[wanted[n]] = found[folder].cursor
				all.NoteLocks(folder, found[folder].locks)
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return all, nil
}

func (c *Client) newHeadsLine(shard uint32) *gather.Line[[]uint64, heads] {
	return &gather.Line[[]uint64, heads]{Most: headsInCall, AtOnce: 1, Gap: headsGap, Ask: func(ctx context.Context, questions [][]uint64) ([]heads, error) {
		found, taken := heads{}, 0
		for ; taken < len(questions) && len(found) < headsInCall; taken++ {
			for _, folder := range questions[taken] {
				found[folder] = head{}
			}
		}
		folders := slices.Collect(maps.Keys(found))
		reply, err := call(ctx, c, shard, quick, wire.MetaHeads, &wire.HeadsRequest{Folders: folders})
		if err != nil {
			return nil, err
		} else if len(reply.Heads) != len(folders) {
			return nil, rpc.Errorf(rpc.Invalid, "shard %d answered %d folders with %d positions", shard, len(folders), len(reply.Heads))
		}
		for i, folder := range folders {
			found[folder] = head{reply.Heads[i], reply.Locks[folder]}
		}
		return slices.Repeat([]heads{found}, taken), nil
	}}
}
