package admission

import (
	"container/list"
	"maps"
	"math"
	"slices"
	"time"

	"vouch/internal/clock"
)

const (
	// A key is let in while it holds under half of the limit. Against small work it counts for at most a quarter,
	// so work of any size passes whole, and a few heavy keys cannot shut the others out.
	mostHeld, mostCounted, smallWork = 2, 4, 8
	// Those that are catching up hold a third at most, together.
	mostCatchingUp = 3

	// memory is about how long what a key has taken counts against it.
	memory = 3 * time.Second
	// A key is busy for busyFor after its work has waited for busyAfter, or until a commit has waited less.
	busyAfter, busyFor = 100 * time.Millisecond, time.Second
)

// Rank says how urgent work is.
type Rank uint8

const (
	Offered    Rank = iota // Nothing is promised of it yet.
	Promised               // It goes ahead of all that is not.
	CatchingUp             // It gets only a part of the limit.
)

// Work is what asks for a place.
type Work struct {
	Bytes int
	Rank  Rank
	// A commit that this gateway will propose needs room in its shard too, and with each peer that it is relayed to.
	Shard   *Shard
	Relays  []Relay
	Ops     int
	Follows bool // It is not the first of its series.
}

// Line shares a Limit among keys. A turn costs the logarithm of those that wait. Set the Limit before use.
type Line[K comparable] struct {
	Limit

	held, catchingUp int
	shares           map[K]*share // Those that hold or wait, or did lately.
	heavy            []*share     // Those that may hold more than they count for.
	keys             int          // Those that wait.
	committing       int          // Those of them that have a commit waiting.
	arrivals         uint64
	waiting          list.List // Every ticket that does, oldest first.
	ranks            [ownCommit]rota
	shards           []*Shard // Each has a rota of its own.
	peers            []*Peer  // Those that commits wait for.
	epoch, swept     time.Time
	receivers
}

type share struct {
	held    int
	queues  [ownCommit + 1]waiters // By kind.
	waiting int
	number  uint64 // Of its arrival in the line.
	last    Rank   // The kind that had the last turn.
	taken   clock.Recent
	// lightAt orders shares by what they have taken without reading a clock: it is when that will have faded to one byte.
	lightAt  time.Duration
	waitedAt time.Time
}

// Ticket is work that waits in a line, holds a place in it, or has left.
type Ticket struct {
	Work
	// OnTurn, if set, is called once it is let in, from within whichever call made room.
	OnTurn func()

	share           *share
	since           time.Time     // When it began to wait, or to hold.
	inQueue, inLine *list.Element // Nil unless it waits.
	holds           bool
	debts           []*Debt // For its relays, while it holds.
}

// Holds reports whether it has been let in, and has not left.
func (t *Ticket) Holds() bool { return t.holds }

// Join adds a ticket to the line, and lets it in at once if it is its turn.
func (l *Line[K]) Join(now time.Time, key K, t *Ticket) {
	s := l.share(now, key)
	t.share, t.since, t.Bytes = s, now, max(t.Bytes, 1)
	t.inQueue, t.inLine = s.queues[t.kind()].tickets.PushBack(t), l.waiting.PushBack(t)
	if t.Shard != nil && t.inQueue.Prev() == nil {
		l.committing++
	}
	if s.waiting++; s.waiting == 1 {
		l.keys, l.arrivals, s.number = l.keys+1, l.arrivals+1, l.arrivals
	}
	l.sort(s)
	l.letIn(now)
}

// Force gives a place to work that is on its way already, whether it fits or not.
func (l *Line[K]) Force(now time.Time, key K, t *Ticket) {
	t.share, t.since, t.Bytes = l.share(now, key), now, max(t.Bytes, 1)
	l.count(t, 1)
}

// Leave gives up a ticket's place or its turn. It may be repeated.
func (l *Line[K]) Leave(now time.Time, t *Ticket) {
	switch {
	case t.holds:
		l.count(t, -1)
		for _, d := range t.debts {
			d.cancel()
		}
	case t.inLine != nil:
		l.dequeue(t)
	default:
		return
	}
	l.letIn(now)
}

// Busy reports whether a key's next commit is likely to wait, and so should do that without its content.
// Any is, once many keys have commits waiting.
func (l *Line[K]) Busy(now time.Time, key K) bool {
	s := l.shares[key]
	return l.committing > fewKeys || s != nil && (now.Sub(s.waitedAt) < busyFor || s.waited(now) > busyAfter)
}

// State is a line at one moment.
type State struct {
	Held    int
	Waiting int
	Waited  time.Duration // The longest.
	Full    bool          // Otherwise work waits for its own key, or for a shard.
	Shards  int           // Those that commits are waiting for.
}

// State says how it stands.
func (l *Line[K]) State(now time.Time) State {
	state := State{Held: l.held, Waiting: l.waiting.Len(), Waited: waited(now, &l.waiting), Full: l.counted(l.Ceiling(now)/mostCounted) >= l.Size(now)}
	for _, s := range l.shards {
		if len(s.waiting) > 0 && s.held >= s.size(now) {
			state.Shards++
		}
	}
	return state
}

// counted is what is held, with at most so much for each key.
func (l *Line[K]) counted(most int) int {
	counted := l.held
	for _, s := range l.heavy {
		counted -= max(s.held-most, 0)
	}
	return counted
}

// letIn admits work for as long as there is room for the next.
func (l *Line[K]) letIn(now time.Time) {
	if l.keys == 0 {
		return
	}
	ceiling := l.Ceiling(now)
	for size := l.Size(now); l.counted(size/mostCounted) < size; {
		t, most := l.next(now, size), ceiling
		if t != nil && t.Bytes <= size/smallWork {
			most = size
		}
		if t == nil || l.counted(most/mostCounted) >= size {
			return
		}
		s := t.share
		s.taken.Add(now, t.Bytes+min(t.Ops, 1)*commitBytes)
		s.last = t.kind()
		s.lightAt = now.Sub(l.epoch) + time.Duration(math.Log(float64(s.taken.Sum(now)))*float64(memory))
		l.dequeue(t)
		l.count(t, 1)
		for _, r := range t.Relays {
			t.debts = append(t.debts, r.To.lend(now, s, r.Bytes))
		}
		if now.Sub(t.since) > busyAfter {
			s.waitedAt = now
		} else if t.kind() == ownCommit {
			s.waitedAt = time.Time{}
		}
		if t.since = now; t.OnTurn != nil {
			t.OnTurn()
		}
	}
}

// commitBytes stands for the work that any commit is, so that keys share the shards too.
const commitBytes = 64 << 10

// next returns work that all its limits have room for. A commit that meets a full one moves to that one's rota.
func (l *Line[K]) next(now time.Time, size int) *Ticket {
	for {
		t := l.lightest(now, size)
		if t == nil || t.Shard == nil {
			return t
		}
		q, due := &t.share.queues[ownCommit], l.rotaOf(now, t)
		if q.rota == due {
			return t
		}
		q.enter(due)
	}
}

// lightest returns the work of the key that has lately taken least, among those with promised work if there are any.
// A quiet key therefore hardly waits, whatever it asks for, and busy ones get equal bytes.
func (l *Line[K]) lightest(now time.Time, size int) (best *Ticket) {
	fits := func(t *Ticket) bool { return t.share.held < size/mostHeld } // Few do not, or there would be no room.
	if best = l.ranks[Promised].pick(0, nil, fits); best != nil {
		return best
	}
	if best = l.ranks[Offered].pick(0, nil, fits); l.catchingUp < size/mostCatchingUp {
		best = l.ranks[CatchingUp].pick(0, best, fits)
	}
	for _, s := range l.shards {
		// A shard keeps more room for keys that hold nothing, while it is only a few busy ones that have filled it.
		switch {
		case len(s.waiting) == 0:
		case s.held < s.size(now):
			best = s.waiting.pick(0, best, fits)
		case s.held < s.size(now)+s.limit.Floor && l.keys <= fewKeys:
			best = s.waiting.pick(0, best, func(t *Ticket) bool { return t.share.held == 0 })
		}
	}
	l.peers = slices.DeleteFunc(l.peers, func(p *Peer) bool { p.listed = len(p.waiting) > 0; return !p.listed })
	for _, p := range l.peers {
		best = l.pickForPeer(now, p, best, fits)
	}
	return best
}

func waited(now time.Time, tickets *list.List) time.Duration {
	if tickets.Len() == 0 {
		return 0
	}
	return now.Sub(tickets.Front().Value.(*Ticket).since)
}

func (s *share) waited(now time.Time) (longest time.Duration) {
	for i := range s.queues {
		longest = max(longest, waited(now, &s.queues[i].tickets))
	}
	return longest
}

func (l *Line[K]) dequeue(t *Ticket) {
	s := t.share
	s.queues[t.kind()].tickets.Remove(t.inQueue)
	l.waiting.Remove(t.inLine)
	if t.Shard != nil && s.queues[ownCommit].tickets.Len() == 0 {
		l.committing--
	}
	if t.inQueue, t.inLine, s.waiting = nil, nil, s.waiting-1; s.waiting == 0 {
		l.keys--
	}
	l.sort(s)
}

// sort puts each of a key's queues where it now belongs.
func (l *Line[K]) sort(s *share) {
	for kind := range ownCommit + 1 {
		switch q := &s.queues[kind]; {
		case q.tickets.Len() == 0:
			q.enter(nil)
		case kind != ownCommit:
			q.enter(&l.ranks[kind])
		default:
			shard := q.first().Shard
			if q.enter(&shard.waiting); !shard.listed {
				shard.listed, l.shards = true, append(l.shards, shard)
			}
		}
	}
}

// share also forgets idle keys, now and then.
func (l *Line[K]) share(now time.Time, key K) *share {
	if s := l.shares[key]; s != nil {
		return s
	} else if l.shares == nil {
		l.shares, l.epoch = map[K]*share{}, now
	}
	if now.Sub(l.swept) > memory {
		l.swept = now
		maps.DeleteFunc(l.shares, func(_ K, s *share) bool {
			return s.held+s.waiting == 0 && now.Sub(l.epoch) > s.lightAt
		})
	}
	s := &share{taken: clock.Recent{Span: memory}, last: ownCommit}
	for i := range s.queues {
		s.queues[i].share = s
	}
	l.shares[key] = s
	return s
}

// count takes a ticket's place with a sign of 1, and gives it back with -1.
func (l *Line[K]) count(t *Ticket, sign int) {
	s, light := t.share, l.Floor/(smallWork*mostCounted)
	wasHeavy := s.held > light
	t.holds, s.held, l.held = sign > 0, s.held+sign*t.Bytes, l.held+sign*t.Bytes
	if t.Rank == CatchingUp {
		l.catchingUp += sign * t.Bytes
	}
	if t.Shard != nil {
		t.Shard.held += sign * t.shardOps()
	}
	if heavy := s.held > light; heavy && !wasHeavy {
		l.heavy = append(l.heavy, s)
	} else if wasHeavy && !heavy {
		l.heavy = without(l.heavy, s)
	}
}

func without[T comparable](list []T, item T) []T {
	i := slices.Index(list, item)
	return slices.Delete(list, i, i+1)
}
