package meta

import (
	"context"
	"maps"
	"slices"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	heartbeatInterval = 200 * time.Millisecond
	eventBytes        = 1 << 20
)

// follower is one connection's follow of a shard. The shard's lock guards it.
type follower struct {
	selection uint64 // Zero if it wants every folder.
	folders   map[uint64]struct{}
	told      time.Time
	ended     chan error
	due       []*wire.FolderCommit // Within one push.
}

// selections lists each folder's followers, so that a commit costs one lookup however many gateways there are.
type selections map[uint64][]*follower

func (all selections) choose(f *follower, added, removed []uint64) {
	for _, folder := range added {
		if _, selected := f.folders[folder]; !selected {
			f.folders[folder], all[folder] = struct{}{}, append(all[folder], f)
		}
	}
	for _, folder := range removed {
		delete(f.folders, folder)
		if all[folder] = slices.DeleteFunc(all[folder], func(other *follower) bool { return other == f }); len(all[folder]) == 0 {
			delete(all, folder)
		}
	}
}

// push gives each follower the commits that it wants. With none it is a heartbeat, for those that have had no event lately.
// A follower that cannot take its event is dropped, since events are never skipped. The caller holds the lock, and owes a flush.
func (m *shardMachine) push(commits []*wire.FolderCommit) {
	now, event := time.Now(), &wire.ShardEvent{Shard: m.id, Epoch: m.epoch}
	for _, commit := range commits {
		for _, f := range m.selections[commit.Folder] {
			f.due = append(f.due, commit)
		}
	}
	for conn, f := range m.followers {
		if event.Commits, f.due = f.due, nil; f.selection == 0 {
			event.Commits = commits
		}
		// Others' commits also prove a quorum, so a busy shard whose heartbeats are late is not taken for a dead one.
		if since := now.Sub(f.told); len(event.Commits) == 0 && (since < heartbeatInterval/2 || len(commits) > 0 && since < 2*heartbeatInterval) {
			continue
		}
		f.told = now
		frame, err := wire.MetaEvent.Encode(event)
		if err == nil {
			m.server.outgoing.Hold(conn)
			err = conn.Send(frame)
		}
		if err != nil {
			m.drop(conn, rpc.Errorf(rpc.Overloaded, "shard %d dropped a follower: %v", m.id, err))
		}
	}
}

func (m *shardMachine) drop(conn *rpc.Conn, why error) {
	if f := m.followers[conn]; f != nil {
		f.ended <- why
		delete(m.followers, conn)
		m.selections.choose(f, nil, slices.Collect(maps.Keys(f.folders)))
	}
}

// heartbeat tells followers that they have every commit so far. Only a quorum
// can say so: a deposed leader would have them serve stale folders for ever.
func (m *shardMachine) heartbeat(term context.Context) {
	m.mu.Lock()
	followed := len(m.followers) != 0
	m.mu.Unlock()
	if !followed || m.server.host.Barrier(term, m.id) != nil {
		return
	}
	m.mu.Lock()
	if term.Err() == nil {
		m.push(nil)
	}
	m.mu.Unlock()
	if !m.server.rounds.busy() { // Otherwise it shares the round's packets.
		m.server.outgoing.Flush()
	}
}

// follow pushes events to conn until ctx ends or this server stops leading.
func (s *Server) follow(ctx context.Context, conn *rpc.Conn, request *wire.FollowRequest) (*wire.Empty, error) {
	m := s.shard(request.Shard)
	if m == nil {
		return nil, rpc.Errorf(rpc.NotLeader, "%s does not host shard %d", s.cfg.Name, request.Shard)
	}
	f := &follower{selection: request.Selection, folders: make(map[uint64]struct{}, len(request.Folders)), ended: make(chan error, 1)}
	if err := m.addFollower(conn, f, request.Folders); err != nil {
		return nil, err
	}
	select {
	case err := <-f.ended:
		return nil, err
	case <-ctx.Done():
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.followers[conn] == f {
		m.drop(conn, nil)
	}
	return nil, ctx.Err()
}

func (m *shardMachine) addFollower(conn *rpc.Conn, f *follower, folders []uint64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.resign == nil {
		return m.notLeading()
	}
	// Requests are served in any order, so an abandoned follow may come after its successor.
	if current := m.followers[conn]; current != nil && f.selection < current.selection {
		return rpc.Errorf(rpc.Unavailable, "shard %d has a later follow on this connection", m.id)
	}
	m.drop(conn, rpc.Errorf(rpc.Unavailable, "shard %d is being followed again", m.id))
	if err := wire.MetaEvent.Send(conn, &wire.ShardEvent{Shard: m.id, Epoch: m.epoch, Started: true, Selection: f.selection}); err != nil {
		return err
	}
	m.followers[conn] = f
	m.selections.choose(f, folders, nil)
	return nil
}

func (s *Server) changeSelection(_ context.Context, conn *rpc.Conn, request *wire.SelectRequest) (*wire.Empty, error) {
	if m := s.shard(request.Shard); m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		if f := m.followers[conn]; f != nil && f.selection == request.Selection {
			m.selections.choose(f, request.Added, request.Removed)
		}
	}
	return &wire.Empty{}, nil
}
