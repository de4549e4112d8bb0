package gateway

import (
	"vouch/internal/gateway/admission"
	"vouch/internal/gateway/window"
	"vouch/internal/wire"
)

// revisionBytes is about the size of a revision in an update.
const revisionBytes = 256

// deliveryBytes returns what each member will take in for a commit, large blocks apart.
func deliveryBytes(ops int, e evidence, lengths map[wire.Hash]int) int {
	bytes := commitBytes(ops, wire.DataBytes(e.inline...))
	for _, stored := range [][]wire.Hash{e.receipted, e.unknown} {
		for _, hash := range stored {
			if length := lengths[hash]; length <= wire.MaxInlineBlockBytes {
				bytes += length
			}
		}
	}
	return bytes
}

func (sh *shard) demand(folder uint64, ops, bytesEach int, follows bool) window.Work {
	members := sh.server.countMembers(folder)
	work := window.Work{Bytes: members * bytesEach, Shard: sh.commits, Ops: ops, Follows: follows}
	for _, to := range sh.server.relay.routes(folder, members) {
		work.Relays = append(work.Relays, admission.Relay{To: to.allowance, Bytes: to.members * bytesEach})
	}
	return work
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
