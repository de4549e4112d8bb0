package blocks

import (
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/blocks/placement"
	"vouch/internal/clock"
	"vouch/internal/wire"
)

// Repair looks after what a server holds, so a block that none holds is nobody's. Its first server therefore
// notes each that a read, a check or the census found absent, and counts it as lost for as long as that is so.
const (
	missingNote  = "missing"
	mostMissing  = 1024
	missingPause = 2 * time.Second
	// sureAfter rounds have missed a block, it was not merely on its way from one server to another.
	sureAfter = 2
	// indexTime is what a server has to look up a page of blocks.
	indexTime = 30 * time.Second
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

// serverOf returns the server of that rank among those present, in the order in which they take a block, or nil.
func (s *Server) serverOf(current *session, key wire.BlockKey, rank int) *wire.Server {
	for _, server := range s.peers.Layout().Order(placement.PartitionOf(key.Hash)) {
		if current.repairer.Gone(server.Name) {
			continue
		} else if rank--; rank < 0 {
			return server
		}
	}
	return nil
}

func (s *Server) byServer(current *session, keys []wire.BlockKey, rank int) map[*wire.Server][]wire.BlockKey {
	dealt := map[*wire.Server][]wire.BlockKey{}
	for _, key := range keys {
		if server := s.serverOf(current, key, rank); server != nil {
			dealt[server] = append(dealt[server], key)
		}
	}
	return dealt
}

func (s *Server) counts(current *session, key wire.BlockKey) bool {
	return s.serverOf(current, key, 0).GetName() == s.cfg.Name
}

func (s *Server) noteAbsent(current *session, key wire.BlockKey) {
	if s.counts(current, key) {
		current.missing.add(key, 0)
	}
}

// followMissing runs until ctx ends.
func (s *Server) followMissing(ctx context.Context, current *session) {
	store, m := current.store, &current.missing
	saved, _ := store.Note(missingNote) // The census finds them again.
	for _, key := range wire.SplitKeys(saved) {
		m.add(key, sureAfter)
	}
	for clock.Sleep(ctx, missingPause) {
		if keys := m.list(0); len(keys) > 0 {
			absent, sure := s.stillMissing(ctx, current, keys)
			m.settle(keys, absent, sure)
			_ = store.SetNote(missingNote, wire.JoinKeys(m.list(sureAfter))) // As above.
		}
	}
}

// garbage returns those of some blocks that no revision names or that are cold, and whether every shard answered.
func (s *Server) garbage(ctx context.Context, keys []wire.BlockKey) (garbage []wire.BlockKey, sure bool) {
	sure = true
	for shard, some := range wire.ByShard(keys) {
		asking, cancel := context.WithTimeout(ctx, referenceTime)
		unnamed, err := s.meta.Unreferenced(asking, shard, some)
		var cold []wire.BlockKey
		if err == nil && len(unnamed) < len(some) {
			cold, _, err = s.meta.Cold(asking, shard, wire.Without(some, unnamed))
		}
		cancel()
		garbage, sure = slices.Concat(garbage, unnamed, cold), sure && err == nil
	}
	return garbage, sure
}

// stillMissing returns the blocks that this server counts, and that are not known to be garbage or to have a copy.
// It also says whether everyone answered.
func (s *Server) stillMissing(ctx context.Context, current *session, keys []wire.BlockKey) (absent map[wire.BlockKey]bool, sure bool) {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key wire.BlockKey) bool { return !s.counts(current, key) })
	unneeded, _ := s.garbage(ctx, keys) // Each first read of a layered block comes here, and must not have every server asked.
	keys, answered := s.onNoServer(ctx, current, slices.DeleteFunc(keys, func(key wire.BlockKey) bool { return slices.Contains(unneeded, key) }))
	absent = map[wire.BlockKey]bool{}
	for _, key := range keys {
		absent[key] = true
	}
	garbage, sure := s.garbage(ctx, keys)
	for _, key := range garbage {
		delete(absent, key)
	}
	return absent, sure && answered
}

// onNoServer returns the blocks of which no copy was found, and whether all who were asked about those answered.
// A block's servers are asked in order, so a healthy one costs one look at an index.
func (s *Server) onNoServer(ctx context.Context, current *session, keys []wire.BlockKey) (absent []wire.BlockKey, sure bool) {
	absent = slices.Clone(keys)
	found, silent := map[wire.BlockKey]bool{}, map[string]bool{}
	for rank := range s.peers.Layout().Servers {
		for server, some := range s.byServer(current, absent, rank) {
			if silent[server.Name] {
				continue
			}
			asking, cancel := context.WithTimeout(ctx, indexTime)
			reply, err := s.peers.Probe(asking, server, &wire.ProbeRequest{Keys: wire.JoinKeys(some), Depth: wire.ProbeRequest_INDEX})
			if cancel(); err != nil {
				silent[server.Name] = true
			}
			for i, state := range reply.GetStates() {
				found[some[i]] = state != wire.CopyState_ABSENT // A bad copy's holder counts it.
			}
		}
		absent = slices.DeleteFunc(absent, func(key wire.BlockKey) bool { return found[key] })
	}
	return absent, len(absent) == 0 || len(silent) == 0
}
