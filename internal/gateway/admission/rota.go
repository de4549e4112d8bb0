package admission

import (
	"container/heap"
	"container/list"
)

// ownCommit follows the ranks as a kind of work: a commit that this gateway will propose.
const ownCommit = CatchingUp + 1

func (t *Ticket) kind() Rank {
	if t.Shard != nil {
		return ownCommit
	}
	return t.Rank
}

// waiters is one key's waiting work of one kind, oldest first.
type waiters struct {
	share   *share
	tickets list.List
	rota    *rota // Nil while it is empty.
	at      int
}

func (q *waiters) first() *Ticket { return q.tickets.Front().Value.(*Ticket) }

// before prefers the key that has lately taken least. Within a key, commits and other work take turns.
func (t *Ticket) before(other *Ticket) bool {
	if t.share == other.share {
		return t.kind() != t.share.last
	}
	return t.share.before(other.share)
}

// before takes keys that have had no turn in the order in which they came.
func (s *share) before(other *share) bool {
	return s.lightAt < other.lightAt || s.lightAt == other.lightAt && s.number < other.number
}

// enter moves the queue to a rota or to none, or after a change, to its new place in the same one.
func (q *waiters) enter(r *rota) {
	switch {
	case q.rota == r && r != nil:
		heap.Fix(r, q.at)
	case q.rota != nil:
		heap.Remove(q.rota, q.at)
		fallthrough
	default:
		if q.rota = r; r != nil {
			heap.Push(r, q)
		}
	}
}

// rota is a heap of the queues that wait for the same room, so that one test passes over them all.
type rota []*waiters

// pick returns the first work at or under a place that fits, unless best comes before that.
// It costs a step for each that does not fit.
func (r rota) pick(at int, best *Ticket, fits func(*Ticket) bool) *Ticket {
	if at >= len(r) {
		return best
	}
	if t := r[at].first(); best != nil && !t.before(best) {
		return best
	} else if fits(t) {
		return t
	}
	return r.pick(2*at+2, r.pick(2*at+1, best, fits), fits)
}

func (r rota) Len() int           { return len(r) }
func (r rota) Less(i, j int) bool { return r[i].share.before(r[j].share) }

func (r rota) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].at, r[j].at = i, j
}

func (r *rota) Push(q any) {
	q.(*waiters).at, *r = len(*r), append(*r, q.(*waiters))
}

func (r *rota) Pop() any {
	last := len(*r) - 1
	q := (*r)[last]
	(*r)[last], *r = nil, (*r)[:last]
	return q
}
