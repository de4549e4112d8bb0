// Package series keeps in order the commits that a device has out in one folder.
//
// They are stored side by side, but each is proposed only together with the one before it, or once
// the shard has taken that one. Nothing else need know of the order: a gateway that has not itself
// seen a commit taken refuses all that follow it, and the device sends them again.
package series

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"vouch/internal/wire"
)

// gapPatience is how long a commit waits for an earlier one that it overtook on the way here.
const gapPatience = 2 * time.Second

// ErrOutOfTurn means that a commit has to be sent again, since this gateway has not seen an earlier one taken.
var ErrOutOfTurn = errors.New("an earlier commit has to be sent again")

// Table is one device's latest series in each folder. The zero value is ready.
type Table struct {
	mu     sync.Mutex
	latest map[uint64]*series
}

type series struct {
	id uint64

	mu      sync.Mutex
	members []*Member // From number next on. Nil for one that has yet to arrive.
	next    int       // All before it are taken.
	offered int       // All before it have been in a proposal, whose reply moves next past whoever has their places.
	failed  int       // The first that left without being taken.
	// resumable says that it failed only for lack of a block, so the content of later ones will be wanted soon.
	resumable bool
}

// Member is a commit's place in its series. Only the commit's own goroutine may use it.
type Member struct {
	series  *series
	number  int
	carries []*wire.Block

	// These are under series.mu.
	carriers                       []*Member // Of the blocks that it needs.
	hasRoom, stored, lacking, left bool
	commit                         *wire.ShardCommit      // Set once it may be proposed with an earlier one.
	reply                          *wire.ShardCommitReply // Set once it is taken.
	until                          func() bool            // What it is waiting for.
	wake                           chan struct{}
}

// Join places a commit, which must then Leave.
func (t *Table) Join(request *wire.CommitRequest) (*Member, error) {
	m := &Member{number: int(request.Number), carries: request.Blocks}
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := t.latest[request.Folder]; s != nil && s.id == request.Series {
		if s.admit(m) {
			return m, nil
		} else if m.number > 0 { // Only the first is ever sent twice.
			return nil, ErrOutOfTurn
		}
	}
	s := &series{id: request.Series, failed: math.MaxInt}
	if !s.admit(m) {
		return nil, ErrOutOfTurn
	}
	if s.id != 0 {
		if t.latest == nil {
			t.latest = map[uint64]*series{}
		}
		t.latest[request.Folder] = s
	}
	return m, nil
}

func (s *series) admit(m *Member) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := m.number - s.next
	if m.number < s.offered || at >= wire.MaxCommitsOut || m.number == s.failed {
		return false
	}
	for len(s.members) <= at {
		s.members = append(s.members, nil)
	}
	if s.members[at] != nil {
		return false
	}
	s.members[at], m.series = m, s
	s.notify()
	return true
}

// Leave fails the rest of the series, unless the commit was taken.
func (m *Member) Leave() {
	s := m.series
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.left = true; m.reply != nil {
		return
	}
	if s.members[m.number-s.next] = nil; m.number < s.failed {
		s.failed, s.resumable = m.number, m.lacking
	}
	s.notify()
}

// earlier returns the commits before m that are not yet taken.
func (m *Member) earlier() []*Member { return m.series.members[:m.number-m.series.next] }

func (m *Member) doomed() bool { return m.series.failed < m.number }

func (s *series) notify() {
	for _, m := range s.members {
		if m != nil && m.until != nil && m.until() {
			m.until = nil
			close(m.wake)
		}
	}
}

// await needs the series locked, and unlocks it meanwhile.
func (m *Member) await(ctx context.Context, until func() bool) error {
	if until() {
		return nil
	}
	m.until, m.wake = until, make(chan struct{})
	m.series.mu.Unlock()
	select {
	case <-m.wake:
	case <-ctx.Done():
	}
	m.series.mu.Lock()
	m.until = nil
	return context.Cause(ctx)
}
