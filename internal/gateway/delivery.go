package gateway

import (
	"context"

	"vouch/internal/gateway/window"
	"vouch/internal/wire"
)

// revisionBytes is about the size of a revision in an update.
const revisionBytes = 256

// deliveryBytes returns what each member will take in for a commit, large blocks apart.
func deliveryBytes(ops int, e evidence, lengths map[wire.Hash]int) int {
	bytes := updateBytes + ops*revisionBytes + wire.DataBytes(e.inline...)
	for _, stored := range [][]wire.Hash{e.receipted, e.unknown} {
		for _, hash := range stored {
			if length := lengths[hash]; length <= wire.MaxInlineBlockBytes {
				bytes += length
			}
		}
	}
	return bytes
}

func (s *Server) demand(folder uint64, bytesEach int) window.Work {
	return window.Work{Bytes: s.countMembers(folder) * bytesEach}
}

// reserveDelivery waits until the members here could be sent a commit promptly. Nothing is promised of
// it yet, so it may wait where updates may not. Leave the place once the commit is answered: its update then counts instead.
func (s *Server) reserveDelivery(ctx context.Context, folder uint64, bytesEach int) (*window.Place[stream], error) {
	place, err := awaitTurn(ctx, s, "delivery_line", s.load.deliveries, stream{folder: folder}, s.demand(folder, bytesEach))
	if err != nil {
		return nil, err
	}
	return place.Expire(echoPatience), nil
}

func (s *Server) countMembers(folder uint64) int {
	sh := s.shardOf(folder)
	if sh == nil {
		return 0
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if f := sh.feeds[folder]; f != nil {
		return len(f.subscribers)
	}
	return 0
}
