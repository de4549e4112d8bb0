package officecache

import (
	"context"
	"slices"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// collect drops what was purged, has expired or was never committed. It needs none
// of a block server's care, since a block that is dropped wrongly is only fetched again.
func (s *Server) collect(ctx context.Context, _ *rpc.Conn, request *wire.CacheCollection) (*wire.Empty, error) {
	if err := s.turns.Acquire(ctx, fillsAtOnce); err != nil { // Blocks that are on their way reach the shelf first.
		return nil, err
	}
	s.turns.Release(fillsAtOnce)
	defer s.store.Forget()
	byShard := map[uint32][]wire.BlockKey{}
	for _, key := range s.shelf.olderThan(time.Duration(request.GraceNs), request.Folder) {
		byShard[wire.ShardOf(key.Folder)] = append(byShard[wire.ShardOf(key.Folder)], key)
	}
	for shard, all := range byShard {
		for keys := range slices.Chunk(all, wire.MaxBlockBatch) {
			garbage, err := s.meta.Unnamed(ctx, shard, keys)
			if err != nil {
				return nil, err
			}
			for _, key := range garbage {
				s.shelf.drop(key)
			}
		}
	}
	return &wire.Empty{}, nil
}
