package admission

import "time"

const (
	// opsEach is about how many more ops cost a shard as much as another commit.
	opsEach = 16
	// A shard's best time is forgotten at one part in drift, and is never taken for more than slowestBest.
	drift, slowestBest = 400, 500 * time.Millisecond
	// fewestSteps is in how many commits a limit can lose its gain, since one gateway sends a shard few.
	fewestSteps = 4
	fewKeys     = 32
	// standing is how many commits in a row must be late. A queue delays every one, while a slow disk or a large block delays a few.
	standing = 8
	// veryLate counts by itself, since a gateway that is short of processor time cannot wait for so many on each shard.
	veryLate = 200 * time.Millisecond
)

// Shard limits the commits that one gateway has on their way through the block servers to one shard.
// It belongs to the Line whose work names it.
type Shard struct {
	limit              Limit
	held               int
	storing, proposing step
	lateInRow          int
	sized              int
	sizedAt            time.Time
}

// step knows what a part of a commit takes with no queue, on these disks and at this distance.
type step struct {
	best   time.Duration
	bestAt time.Time
}

// delay allows for waiting out one batch. A step that took no time was skipped.
// The best is not forgotten while the limit itself keeps a queue, or the two would grow together.
func (s *step) delay(now time.Time, took time.Duration, ownQueue bool) time.Duration {
	if ownQueue && s.best > 0 {
		s.bestAt = now
	}
	if took > 0 {
		s.best, s.bestAt = min(took, s.best+min(now.Sub(s.bestAt)/drift, slowestBest), slowestBest), now
	}
	return max(took-2*s.best, 0)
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

// Commit is Leave for a commit that took so long to be stored, and to be proposed.
func (l *Line[K]) Commit(now time.Time, t *Ticket, stored, proposed time.Duration) {
	s, late := t.Shard, &l.sufferers
	s.limit.Finish(now, commits(t.Ops))
	ownQueue := s.held >= s.size(now) && s.size(now) > s.limit.Least
	if delay := s.storing.delay(now, stored, ownQueue) + s.proposing.delay(now, proposed, ownQueue); delay <= s.limit.Target {
		s.lateInRow = 0
		s.limit.Steer(now, commits(t.Ops), delay)
	} else {
		if t.share != late.last {
			late.sharedAt = late.lastAt
		}
		late.last, late.lastAt = t.share, now
		if s.lateInRow++; (s.lateInRow >= standing || delay > veryLate) && now.Sub(late.sharedAt) < s.limit.Span {
			s.limit.Steer(now, max(commits(t.Ops), s.limit.Size(now)/fewestSteps), delay)
		}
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
