package blocks

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"vouch/internal/blocks/pack"
	"vouch/internal/blocks/placement"
	"vouch/internal/clock"
	"vouch/internal/wire"
)

// Repair looks after what a server holds, so a block that none holds is nobody's. Its first home therefore
// notes each that a read or a check found absent, and counts it as lost for as long as that is so.
const (
	missingNote  = "missing"
	mostMissing  = 1024
	missingPause = 2 * time.Second
	// sureAfter rounds have missed a block, it was not merely on its way from one server to another.
	sureAfter = 2
)

// missing has the number of rounds in which each block was retained, and on no server.
type missing struct {
	mu     sync.Mutex
	rounds map[wire.BlockKey]int
}

func (m *missing) add(key wire.BlockKey, rounds int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.rounds) < mostMissing {
		m.rounds[key] = max(m.rounds[key], rounds)
	}
}

func (m *missing) list(rounds int) (keys []wire.BlockKey) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, missed := range m.rounds {
		if missed >= rounds {
			keys = append(keys, key)
		}
	}
	return keys
}

// settle ends a round. It forgets the blocks that have turned up or are not needed.
func (m *missing) settle(asked []wire.BlockKey, absent map[wire.BlockKey]bool, sure bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, key := range asked {
		if !absent[key] {
			delete(m.rounds, key)
		} else if sure {
			m.rounds[key]++
		}
	}
}

func (s *Server) noteAbsent(current *session, key wire.BlockKey) {
	if homes := s.peers.Layout().Homes(placement.PartitionOf(key.Hash)); len(homes) > 0 && homes[0].Name == s.cfg.Name {
		current.missing.add(key, 0)
	}
}

// followMissing runs until ctx ends.
func (s *Server) followMissing(ctx context.Context, store *pack.Store, m *missing) {
	saved, _ := store.Note(missingNote) // The next read or check finds them again.
	for _, key := range wire.SplitKeys(saved) {
		m.add(key, sureAfter)
	}
	for clock.Sleep(ctx, missingPause) {
		if keys := m.list(0); len(keys) > 0 {
			absent, sure := s.absentEverywhere(ctx, keys)
			m.settle(keys, absent, sure)
			_ = store.SetNote(missingNote, wire.JoinKeys(m.list(sureAfter))) // As above.
		}
	}
}

// garbage returns those of some blocks that no revision names, and whether every shard answered.
func (s *Server) garbage(ctx context.Context, keys []wire.BlockKey) (garbage []wire.BlockKey, sure bool) {
	byShard := map[uint32][]wire.BlockKey{}
	for _, key := range keys {
		byShard[wire.ShardOf(key.Folder)] = append(byShard[wire.ShardOf(key.Folder)], key)
	}
	sure = true
	for shard, some := range byShard {
		asking, cancel := context.WithTimeout(ctx, referenceTime)
		unnamed, err := s.meta.Unreferenced(asking, shard, some)
		cancel()
		garbage, sure = append(garbage, unnamed...), sure && err == nil
	}
	return garbage, sure
}

// absentEverywhere returns the blocks that are not known to be garbage or to have a copy, and whether everyone answered.
func (s *Server) absentEverywhere(ctx context.Context, keys []wire.BlockKey) (absent map[wire.BlockKey]bool, sure bool) {
	absent = map[wire.BlockKey]bool{}
	for _, key := range keys {
		absent[key] = true
	}
	garbage, sure := s.garbage(ctx, keys)
	for _, key := range garbage {
		delete(absent, key)
	}
	for _, server := range s.peers.Layout().Servers {
		if keys = slices.Collect(maps.Keys(absent)); len(keys) == 0 {
			break
		}
		reply, err := s.peers.Probe(ctx, server, &wire.ProbeRequest{Keys: wire.JoinKeys(keys), Depth: wire.ProbeRequest_INDEX})
		if err != nil {
			sure = false
			continue
		}
		for i, state := range reply.States {
			if state != wire.CopyState_ABSENT { // A bad copy's holder counts it.
				delete(absent, keys[i])
			}
		}
	}
	return absent, sure
}
