package blocks

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/blocks/pack"
	"vouch/internal/meta/metaclient"
	"vouch/internal/rpc"
	"vouch/internal/vault"
	"vouch/internal/vault/keeper"
	"vouch/internal/wire"
)

const (
	// recallTime leaves a reader time to ask devices.
	recallTime    = 12 * time.Second
	recallsAtOnce = 32
	// keeperPatience is short, since points wait for every keeper and two for one shard do no harm.
	keeperPatience = 5 * time.Second
)

func (s *Server) newKeepers() *keeper.Service {
	owner := func() vault.Owner {
		return vault.Owner{Cluster: s.cfg.Dialer.Credentials.Cluster(), Restore: s.meta.Map().GetRestore().GetNumber()}
	}
	return &keeper.Service{
		Shared:  keeper.Config{Owner: owner, Blocks: s.peers, GiveWay: s.upkeep.After, Crowded: s.crowded},
		KeyPath: s.cfg.VaultKey, Logger: s.cfg.Logger,
		Kept: func() []uint32 {
			current, err := s.join()
			if err != nil {
				return nil
			}
			defer current.users.Done()
			layout := s.peers.Layout()
			away := func(server *wire.Server) bool { return current.repairer.AwayFor(server.Name, keeperPatience) }
			return slices.DeleteFunc(metaclient.Shards(layout.Map), func(shard uint32) bool {
				return keeperOf(shard, layout.Servers, away).GetName() != s.cfg.Name
			})
		},
	}
}

// keeperOf moves only the shards of the servers that are away.
func keeperOf(shard uint32, servers []*wire.Server, away func(*wire.Server) bool) *wire.Server {
	if len(servers) > 0 && !away(servers[int(shard)%len(servers)]) {
		return servers[int(shard)%len(servers)]
	} else if present := slices.DeleteFunc(slices.Clone(servers), away); len(present) > 0 {
		return present[int(shard)/len(servers)%len(present)]
	}
	return nil
}

func (s *Server) crowded() bool {
	current, err := s.join()
	if err != nil {
		return false
	}
	defer current.users.Done()
	return s.inReserve(current.store)
}

func (s *Server) findCold(ctx context.Context, _ *session, request *wire.ColdBlocks) (*wire.ColdBlocks, error) {
	keys, err := parseKeys(request.Keys, 1, wire.MaxBlockBatch)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, referenceTime)
	defer cancel()
	if keys, _, err = s.meta.Cold(ctx, wire.ShardOf(keys[0].Folder), keys); err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "%v", err)
	}
	return &wire.ColdBlocks{Keys: wire.JoinKeys(keys)}, nil
}

// withoutKey fails as an outage does if the vault has the only copy.
func (s *Server) withoutKey(ctx context.Context, request *wire.RecallRequest, why error) error {
	if cold, _ := s.findCold(ctx, nil, &wire.ColdBlocks{Keys: request.Key}); len(cold.GetKeys()) > 0 {
		return rpc.Errorf(rpc.Unavailable, "%v", why)
	}
	return rpc.Errorf(rpc.Invalid, "%v", why)
}

// recall serves a block from the vault even if there is no room for its copy. Repair makes the others.
func (s *Server) recall(ctx context.Context, current *session, request *wire.RecallRequest) (*wire.ReadBlockReply, error) {
	if _, err := parseKeys(request.Key, 1, 1); err != nil {
		return nil, err
	}
	vaults, err := s.keepers.Config()
	if err != nil {
		return nil, s.withoutKey(ctx, request, err)
	}
	ctx, release := current.bind(ctx)
	defer release()
	flight := s.recalls.DoChan(fmt.Sprint(request.Purpose, string(request.Key)), func() (any, error) {
		current, err := s.join() // Its callers may leave first.
		if err != nil {
			return nil, err
		}
		defer current.users.Done()
		ctx, cancel := context.WithTimeout(current.ctx, recallTime)
		defer cancel()
		if err := s.recallSlots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.recallSlots.Release(1)
		return vaults.Recall(ctx, request, func(block pack.Block) {
			if block.Spare && !s.reserve.Spares(diskOf(current.store), int64(len(block.Data))) {
				return
			} else if err := s.collected.putRepaired(current.store, block, s.cfg.Clock()); err != nil {
				s.complaints.Do(func() { s.cfg.Logger.Warn("cannot store a recalled block", "error", err) })
			}
		})
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case done := <-flight:
		switch block, _ := done.Val.(pack.Block); {
		case done.Err == nil:
			s.metrics.recalled.Inc()
			return &wire.ReadBlockReply{Data: block.Data, Compressed: block.Compressed}, nil
		case errors.Is(done.Err, keeper.ErrNoCopy):
			return nil, rpc.Errorf(rpc.NotFound, "%v", done.Err)
		case rpc.CodeOf(done.Err) == rpc.Invalid: // The shard is of a release that has no vault.
			return nil, done.Err
		}
		return nil, rpc.Errorf(rpc.Unavailable, "%v", done.Err)
	}
}

// recallAll returns those of some blocks, which no server has, that the vault has not given back.
func (s *Server) recallAll(ctx context.Context, keys []wire.BlockKey) (left []wire.BlockKey) {
	if _, err := s.keepers.Config(); len(keys) == 0 || err != nil {
		return keys
	}
	back := make([]bool, len(keys))
	recalls, ctx := errgroup.WithContext(ctx)
	recalls.SetLimit(recallsAtOnce / 4) // The rest are for readers.
	for i := 0; i < len(keys) && ctx.Err() == nil; i++ {
		recalls.Go(func() error {
			block, err := s.peers.Recall(ctx, keys[i])
			s.upkeep.After(ctx, len(block.Data))
			if back[i] = err == nil; errors.Is(err, blockclient.ErrNotFound) {
				return nil
			}
			return err
		})
	}
	_ = recalls.Wait() // The next tour tries again.
	for i, key := range keys {
		if !back[i] {
			left = append(left, key)
		}
	}
	return left
}
