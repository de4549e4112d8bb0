package admission

import "time"

const (
	// opsEach is about how many more ops cost a shard as much as another commit.
	opsEach = 16
	// A shard's best time is forgotten at one part in drift, and is never taken for more than slowestBest.
	drift, slowestBest = 100, 500 * time.Millisecond
	// fewestSteps is in how many commits a limit can lose its gain, since one gateway sends a shard few.
	fewestSteps = 4
	fewKeys     = 32
)

// Shard limits the commits that one gateway has on their way through the block servers to one shard.
// It belongs to the Line whose work names it.
type Shard struct {
	limit   Limit
	held    int
	best    time.Duration // What a commit takes with no queue, on these disks and at this distance.
	bestAt  time.Time
	sized   int
	sizedAt time.Time
}

// NewShard returns one that has heard of no delay.
func NewShard() *Shard {
	return &Shard{limit: Limit{Floor: 8, Least: 2, Span: time.Second, Target: 40 * time.Millisecond}}
}

func commits(ops int) int { return 1 + ops/opsEach }

// size is asked for each key in a line.
func (s *Shard) size(now time.Time) int {
	if !now.Equal(s.sizedAt) {
		s.sized, s.sizedAt = s.limit.Size(now), now
	}
	return s.sized
}

// sufferers tells a delay that several keys have from one key's own queue, which is how it keeps a shard at work.
type sufferers struct {
	last             *share
	lastAt, sharedAt time.Time
}

// Commit is Leave for a commit that took so long to be stored and proposed.
func (l *Line[K]) Commit(now time.Time, t *Ticket, took time.Duration) {
	s, late := t.Shard, &l.sufferers
	s.best, s.bestAt = min(took, s.best+min(now.Sub(s.bestAt)/drift, slowestBest), slowestBest), now
	isLate := took-s.best > s.limit.Target
	if isLate {
		if t.share != late.last {
			late.sharedAt = late.lastAt
		}
		late.last, late.lastAt = t.share, now
	}
	if s.limit.Finish(now, commits(t.Ops)); !isLate {
		s.limit.Steer(now, commits(t.Ops), took-s.best)
	} else if now.Sub(late.sharedAt) < s.limit.Span {
		s.limit.Steer(now, max(commits(t.Ops), s.limit.Size(now)/fewestSteps), took-s.best)
	}
	l.Leave(now, t)
}

// fitsShard keeps more room for keys that hold nothing, while it is only a few busy ones that have filled it.
func (l *Line[K]) fitsShard(now time.Time, t *Ticket) bool {
	room := t.Shard.size(now)
	if t.share.held == 0 && len(l.queued) <= fewKeys {
		room += t.Shard.limit.Floor
	}
	return t.Shard.held < room
}
