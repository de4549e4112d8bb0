package blockclient

import (
	"cmp"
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
	unasked, waiting  []*peer
	lastResorts       []*peer // Asked only for the sake of a second zone.
	good, bad, absent int
	first             *peer // With a good copy.
	apart             bool  // A good copy is outside its zone.
	noRoom            bool  // A server's reserve turned it away.
	twoDo             bool  // No third zone can take a copy, so repair makes that one.
	weight            int
}

// poll asks three servers about each block, and another for each one that
// disappoints, until the block is decided or no server is left. It does no I/O.
type poll struct {
	ballots []ballot
	// zoned makes a quorum need two zones.
	zoned bool
	// hopeless, if set, decides a ballot that has no quorum.
	hopeless func(*ballot) bool
	// spares, if set, picks the servers that are asked only if the quorum needs them.
	spares func(*peer) bool
	// thrifty is for a link between zones that crawls, and which each further copy would slow for all.
	thrifty bool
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

func (p *poll) confirmed(b *ballot) bool { return b.good >= placement.Quorum && (b.apart || !p.zoned) }

func (b *ballot) answers() int { return b.good + b.bad + b.absent }

func (p *poll) decided(b *ballot) bool {
	return p.confirmed(b) || p.hopeless != nil && p.hopeless(b) || len(b.waiting) == 0 && p.choose(b) == nil
}

// isOverdue tells a slow server from a slow network, which would have delayed the last answer as much.
// That came after lastAnswer, or has not come if that is zero.
func isOverdue(waited, lastAnswer time.Duration) bool {
	return waited >= longestWait || lastAnswer > 0 && waited >= 3*lastAnswer
}

// choose returns the server to ask now, if any. It keeps three that may still say yes.
func (p *poll) choose(b *ballot) *peer {
	hopes, hedge := b.good+len(b.waiting), 0
	if p.overdue {
		hedge = 1
	}
	if p.zoned && hopes > 0 {
		if to := b.forSecondZone(hedge); to != nil {
			return to
		}
	}
	if hopes >= placement.Copies+hedge || len(b.unasked) == 0 ||
		hopes >= placement.Quorum && !p.overdue && (b.twoDo || p.spares != nil && p.spares(b.unasked[0])) {
		return nil
	}
	return b.unasked[0]
}

// forSecondZone keeps a question open outside the zone of the first copy. A hedge
// makes that two, and in different zones, since a whole zone may be what is silent.
func (b *ballot) forSecondZone(hedge int) *peer {
	near := b.first
	if near == nil {
		near = b.waiting[0]
	}
	zones, far := append(make([]placement.Zone, 0, placement.Copies), near.at.zone), 0
	for _, to := range b.waiting {
		if to.at.zone != near.at.zone {
			far++
		}
		if !slices.Contains(zones, to.at.zone) {
			zones = append(zones, to.at.zone)
		}
	}
	if far <= hedge {
		zones = zones[:1]
	} else if len(zones) >= placement.Quorum+hedge {
		return nil
	}
	for _, servers := range [][]*peer{b.unasked, b.lastResorts} {
		if i := slices.IndexFunc(servers, func(to *peer) bool { return !slices.Contains(zones, to.at.zone) }); i >= 0 {
			return servers[i]
		}
	}
	return nil
}

// without does not change servers.
func without(servers []*peer, server *peer) []*peer {
	switch i := slices.Index(servers, server); i {
	case -1:
		return servers
	case 0:
		return servers[1:]
	default:
		return slices.Concat(servers[:i], servers[i+1:])
	}
}

// next returns the questions that the open ballots call for.
func (p *poll) next() (questions []*question, open bool) {
	filling := map[*peer]*question{}
	for i := range p.ballots {
		b := &p.ballots[i]
		if p.decided(b) {
			continue
		}
		open, b.waiting = true, slices.Grow(b.waiting, max(0, placement.Copies-len(b.waiting)))
		for to := p.choose(b); to != nil; to = p.choose(b) {
			q := filling[to]
			if q == nil || q.weight+int64(b.weight) > smallBatchBytes {
				q = &question{to: to}
				filling[to], questions = q, append(questions, q)
			}
			q.ballots, q.weight = append(q.ballots, i), q.weight+int64(b.weight)
			b.unasked, b.lastResorts, b.waiting = without(b.unasked, to), without(b.lastResorts, to), append(b.waiting, to)
		}
	}
	return questions, open
}

// count takes in an answer, and reports whether next has anything new to say.
func (p *poll) count(q *question) (news bool) {
	for n, i := range q.ballots {
		b := &p.ballots[i]
		b.waiting = slices.DeleteFunc(b.waiting, func(to *peer) bool { return to == q.to })
		switch {
		case q.err != nil:
			p.failure = q.err
		case q.states[n] == wire.CopyState_GOOD:
			b.good, b.first = b.good+1, cmp.Or(b.first, q.to)
			b.apart = b.apart || q.to.at.zone != b.first.at.zone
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
