package blockclient

import (
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

const (
	// A poll that is still open is looked at this often.
	pollCheck = 500 * time.Millisecond
	// longestWait is what silent servers can cost a poll.
	longestWait = 3 * time.Second
)

// ballot is the state of one block in a poll.
type ballot struct {
	unasked                    []*peer
	waiting, good, bad, absent int
	noRoom                     bool // A server's reserve turned it away.
	weight                     int
}

// poll asks three servers about each block, and another for each one that
// disappoints, until the block is decided or no server is left. It does no I/O.
type poll struct {
	ballots []ballot
	// hopeless, if set, decides a ballot that has no quorum.
	hopeless func(*ballot) bool
	// spares, if set, picks the servers that are asked only if the quorum needs them.
	spares func(*peer) bool
	// failure is the last error from a server.
	failure error
	// overdue brings in one more server. No more: when all are slow, asking more makes it worse.
	overdue bool
}

// question is one request to one server.
type question struct {
	to      *peer
	ballots []int
	weight  int64
	states  []wire.CopyState
	err     error

	link     *link
	answered atomic.Bool
	left     bool   // It is among its server's stragglers.
	withdraw func() // Set if it could not be sent at once.
}

func (b *ballot) confirmed() bool { return b.good >= placement.Quorum }

func (b *ballot) answers() int { return b.good + b.bad + b.absent }

func (p *poll) decided(b *ballot) bool {
	return b.confirmed() || p.hopeless != nil && p.hopeless(b) || b.waiting == 0 && len(b.unasked) == 0
}

// isOverdue tells a slow server from a slow network, which would have delayed the last answer as much.
// That came after lastAnswer, or has not come if that is zero.
func isOverdue(waited, lastAnswer time.Duration) bool {
	return waited >= longestWait || lastAnswer > 0 && waited >= 3*lastAnswer
}

// next tops each open ballot up to three servers that may still say yes.
func (p *poll) next() (questions []*question, open bool) {
	width := placement.Copies
	if p.overdue {
		width++
	}
	filling := map[*peer]*question{}
	for i := range p.ballots {
		b := &p.ballots[i]
		if p.decided(b) {
			continue
		}
		open = true
		for ; b.good+b.waiting < width && len(b.unasked) > 0; b.unasked = b.unasked[1:] {
			to := b.unasked[0]
			if b.good+b.waiting >= placement.Quorum && !p.overdue && p.spares != nil && p.spares(to) {
				break
			}
			q := filling[to]
			if q == nil || q.weight+int64(b.weight) > smallBatchBytes {
				q = &question{to: to}
				filling[to], questions = q, append(questions, q)
			}
			q.ballots, q.weight = append(q.ballots, i), q.weight+int64(b.weight)
			b.waiting++
		}
	}
	return questions, open
}

// count takes in an answer, and reports whether next has anything new to say.
func (p *poll) count(q *question) (news bool) {
	for n, i := range q.ballots {
		b := &p.ballots[i]
		b.waiting--
		switch {
		case q.err != nil:
			p.failure = q.err
		case q.states[n] == wire.CopyState_GOOD:
			b.good++
		case q.states[n] == wire.CopyState_BAD:
			b.bad++
		default:
			b.absent++
			b.noRoom = b.noRoom || q.states[n] == wire.CopyState_NO_ROOM
		}
		news = news || p.decided(b)
	}
	return news || q.err != nil || slices.ContainsFunc(q.states, func(s wire.CopyState) bool { return s != wire.CopyState_GOOD })
}
