package meta

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/meta/folder"
	"vouch/internal/meta/replica"
	"vouch/internal/wire"
)

// A round of proposals costs each server a fsync, some packets and many wake-ups,
// however few commits it carries. So a busy server spaces its rounds out, and
// each shard's commits in a round share one command.
const (
	quietRate = 1000 // Calls a second, below which nothing waits.
	busyRate  = 2500
	busyPause = 10 * time.Millisecond
	// rateMemory is how quickly the measured rate forgets.
	rateMemory = 250 * time.Millisecond
	// A round that has reached either is worth leaving at once.
	fullRoundCalls = 128
	fullRoundBytes = 64 << 10
	// Scouting in turn wakes no other thread. It stops once it has taken this long.
	scoutingInTurn = time.Millisecond
)

type rounds struct {
	callers atomic.Int32 // A lone one never waits, however often it calls.
	pause   atomic.Int64 // Nanoseconds, before the last round.

	mu    sync.Mutex
	open  *round
	began time.Time // When the last round was opened.
	left  time.Time // When it was closed.
	calls float64   // Each weighs less as it ages.
}

type round struct {
	parts        map[uint32]*part
	calls, bytes int
	full         chan struct{}
}

// part is one shard's share of a round.
type part struct {
	*replica.Proposal
	commits []*wire.ShardCommit
}

// pauseAt is the time between rounds, at so many calls a second.
func pauseAt(rate float64) time.Duration {
	return time.Duration(float64(busyPause) * min(1, max(0, (rate-quietRate)/(busyRate-quietRate))))
}

// commitInRound commits a batch with whatever else is waiting. The first caller
// in a round sends it off, so a lone commit is handed to nobody.
func (s *Server) commitInRound(ctx context.Context, batch *wire.CommitBatch) ([]*wire.ShardCommitReply, error) {
	s.rounds.callers.Add(1)
	defer s.rounds.callers.Add(-1)
	p, offset, opened, err := s.rounds.join(s.host, batch)
	if err != nil {
		return nil, err
	}
	if opened != nil {
		s.rounds.close(opened)
		s.submit(opened)
	}
	result, err := p.Wait(ctx)
	if err != nil {
		return nil, err
	}
	return result.(*folder.Result).Replies[offset:][:len(batch.Commits)], nil
}

// join returns where the batch stands in its part, and the round if it opened one.
func (q *rounds) join(host *replica.Host, batch *wire.CommitBatch) (p *part, offset int, opened *round, _ error) {
	size := batch.SizeVT()
	q.mu.Lock()
	defer q.mu.Unlock()
	r := q.open
	if r == nil || size >= fullRoundBytes { // Nobody should wait for a large batch's scouting.
		r = &round{parts: map[uint32]*part{}, full: make(chan struct{})}
		opened = r
	}
	if p = r.parts[batch.Shard]; p == nil {
		proposal, err := host.Prepare(context.Background(), batch.Shard)
		if err != nil {
			return nil, 0, nil, err
		}
		p = &part{Proposal: proposal}
		r.parts[batch.Shard] = p
	}
	offset, p.commits = len(p.commits), append(p.commits, batch.Commits...)
	q.calls++
	if r.calls, r.bytes = r.calls+1, r.bytes+size; r.calls < fullRoundCalls && r.bytes < fullRoundBytes {
		q.open = r
	} else if close(r.full); q.open == r {
		q.open = nil
	}
	return p, offset, opened, nil
}

// close returns once the round is due, and nobody else can join it.
func (q *rounds) close(r *round) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	q.calls *= math.Exp(-now.Sub(q.began).Seconds() / rateMemory.Seconds())
	q.began = now
	pause := pauseAt(q.calls / rateMemory.Seconds())
	if q.callers.Load() == 1 {
		pause = 0
	}
	q.pause.Store(int64(pause))
	if wait := pause - now.Sub(q.left); wait > 0 && q.open == r {
		q.mu.Unlock()
		select {
		case <-time.After(wait):
		case <-r.full:
		}
		q.mu.Lock()
	}
	if q.open == r {
		q.open, q.left = nil, time.Now()
	}
}

// linger is how long a shard's news may wait for the rest of its round, so that
// each gateway gets one packet with all the events and replies.
func (q *rounds) linger() time.Duration { return time.Duration(q.pause.Load()) / 20 }

func (s *Server) submit(r *round) {
	var scouts sync.WaitGroup
	began, proposals := time.Now(), make([]*replica.Proposal, 0, len(r.parts))
	for shard, p := range r.parts {
		if proposals = append(proposals, p.Proposal); time.Since(began) < scoutingInTurn {
			s.compose(shard, p)
		} else {
			scouts.Go(func() { s.compose(shard, p) })
		}
	}
	scouts.Wait()
	replica.Submit(context.Background(), proposals...)
}

func (s *Server) compose(shard uint32, p *part) {
	command := &wire.ShardCommand{Format: s.commandFormat(shard), TimeNs: s.now().UnixNano(), Commits: p.commits}
	if m := s.shard(shard); m != nil {
		command.Scouting = m.scout(p.commits)
	}
	p.Command, _ = command.MarshalVT() // Cannot fail.
}
