package meta

import (
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/meta/folder"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/history"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/replica"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// shardMachine runs one shard's state machine, and tells followers what it did.
type shardMachine struct {
	server *Server
	id     uint32
	runner *folder.Runner
	reign  reign
	// deciding is the time spent on commits since the last Applied. A batch takes all that waits, so this is the shard's queue.
	deciding time.Duration

	mu         sync.Mutex
	epoch      uint64
	format     uint32 // The newest that has been applied.
	applied    uint64 // A position in the log that every view shows.
	running    runningClock
	resign     context.CancelFunc // Set while this server leads.
	term       context.Context    // Ended by that.
	followers  map[*rpc.Conn]*follower
	selections selections
	uncounted  []*wire.FolderCommit

	recent recentActivity
}

func (s *Server) openShard(id uint32, r kv.Reader) (replica.Machine, error) {
	state, err := folder.State(r)
	if err != nil {
		return nil, err
	}
	m := &shardMachine{server: s, id: id, runner: folder.NewRunner(), epoch: state.Epoch, format: state.Format, followers: map[*rpc.Conn]*follower{}, selections: selections{}}
	m.running.follow(state.RunningNs, s.cfg.Clock)
	m.reign.renew()
	m.recent.sinceNs = s.now().UnixNano()
	if m.recent.unrecalled, err = folder.HeadsSince(r, countedSince(s.now())); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shards[id] = m
	return m, nil
}

func (s *Server) shard(id uint32) *shardMachine {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shards[id]
}

func (s *Server) ledShards() []*shardMachine {
	return slices.DeleteFunc(s.hostedShards(), func(m *shardMachine) bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.resign == nil
	})
}

func (m *shardMachine) Close() {
	m.server.mu.Lock()
	defer m.server.mu.Unlock()
	if m.server.shards[m.id] == m {
		delete(m.server.shards, m.id)
	}
}

func (m *shardMachine) Apply(tx kv.Tx, index uint64, encoded []byte) (any, error) {
	var command wire.ShardCommand
	if err := command.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, err
	}
	history.Note(tx, command.Reign, index)
	if len(command.Commits) > 0 { // Admitting fewer would shorten no other command.
		defer func(began time.Time) { m.deciding += time.Since(began) }(time.Now())
	}
	return m.runner.Apply(tx, index, &command)
}

func (m *shardMachine) Applied(results []any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var commits []*wire.FolderCommit
	size := 0
	for _, applied := range results {
		result := applied.(*folder.Result)
		for _, reply := range result.Replies {
			reply.DecidingNs = int64(m.deciding)
		}
		m.epoch, m.format, m.applied = result.State.Epoch, result.State.Format, result.Index
		m.running.follow(result.State.RunningNs, m.server.cfg.Clock)
		if result.Abridged() { // They will read it from the log, a page at a time.
			for conn := range m.followers {
				m.drop(conn, rpc.Errorf(rpc.Overloaded, "shard %d has more news than it can push", m.id))
			}
		}
		if m.uncounted = append(m.uncounted, result.Commits...); len(m.followers) == 0 {
			continue
		}
		for _, commit := range result.Commits {
			commits = append(commits, commit)
			if size += commit.SizeVT(); size >= eventBytes {
				m.push(commits)
				commits, size = nil, 0
			}
		}
	}
	if m.deciding = 0; len(commits) != 0 {
		m.push(commits)
	}
}

// commandFormat lets servers be upgraded one at a time. A shard takes up a format
// once every replica can apply it, and then keeps it, whoever is down.
func (s *Server) commandFormat(shard uint32) (format uint32) {
	if m := s.shard(shard); m != nil {
		m.mu.Lock()
		format = m.format
		m.mu.Unlock()
	}
	if format < formats.Shard {
		format = max(format, s.host.CommonFormat(shard))
	}
	return format
}

// scout makes a command's costliest lookups ahead of time. It returns nil if it
// cannot, which costs only speed.
func (m *shardMachine) scout(commits []*wire.ShardCommit) *wire.Scouting {
	m.mu.Lock()
	applied := m.applied
	m.mu.Unlock()
	scouting, err := view(m.server, m.id, func(r kv.Reader) (*wire.Scouting, error) { return m.runner.Scout(r, applied, commits) })
	if err != nil || m.server.shard(m.id) != m { // A rebuilt store may be behind that position.
		return nil
	}
	return scouting
}

func (m *shardMachine) Leading(leading bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.resign != nil {
		m.resign()
		m.resign = nil
	}
	for conn := range m.followers {
		m.drop(conn, m.notLeading())
	}
	if leading {
		m.reign.renew()
		term, resign := context.WithCancel(context.Background())
		m.term, m.resign = term, resign
		go func() { _ = every(term, heartbeatInterval, m.heartbeat) }()
		go m.lapseLocks(term)
	}
}

// leadership returns what ends when this server stops leading, or nil if it does not lead.
func (m *shardMachine) leadership() context.Context {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.resign == nil {
		return nil
	}
	return m.term
}

func (m *shardMachine) notLeading() error {
	return rpc.Errorf(rpc.NotLeader, "%s does not lead shard %d", m.server.cfg.Name, m.id)
}
