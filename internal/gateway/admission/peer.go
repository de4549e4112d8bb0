package admission

import (
	"math"
	"time"
)

// quietBytes is the most that a quiet key has lately taken.
const quietBytes = 1 << 20

// RelayHold is how long a peer keeps the room that it has found. That is about a proposal, after which the update counts instead.
const RelayHold = 50 * time.Millisecond

// Peer limits what this gateway may commit for another's devices before that one has had room for it.
// It belongs to the Line whose work names it.
//
// A commit takes its part at its turn, and then waits for nothing. So a peer that is slow holds back nobody,
// and one that is past its capacity holds back what has yet to be sent.
type Peer struct {
	gate
	accounts map[*share]account // Of the keys that have debts.
}

// account is a key's debts, or one of them. Against other keys they count for only a part of the limit.
type account struct{ bytes, counted int }

// NewPeer returns one that is owed nothing.
func NewPeer() *Peer {
	limit := Limit{Floor: 2 << 20, Span: 500 * time.Millisecond}
	return &Peer{gate: gate{limit: limit}, accounts: map[*share]account{}}
}

// Relay is what a commit sends to the devices of one peer.
type Relay struct {
	To    *Peer
	Bytes int
}

// Debt is a Relay that its peer has yet to find room for.
type Debt struct {
	to    *Peer
	share *share
	account
}

func (p *Peer) lend(now time.Time, s *share, bytes int) *Debt {
	a, bytes := p.accounts[s], max(bytes, 1)
	d := &Debt{p, s, account{bytes, max(min(bytes, p.size(now)/mostCounted-a.counted), 0)}}
	p.accounts[s], p.held = account{a.bytes + d.bytes, a.counted + d.counted}, p.held+d.counted
	return d
}

// cancel may be repeated.
func (d *Debt) cancel() {
	p, a := d.to, d.to.accounts[d.share]
	if p.accounts[d.share] = (account{a.bytes - d.bytes, a.counted - d.counted}); a.bytes == d.bytes {
		delete(p.accounts, d.share)
	}
	p.held, d.account = p.held-d.counted, account{}
}

// Owe replaces what a ticket took of a peer's limit with what it has sent there, which outlasts the ticket.
func (l *Line[K]) Owe(now time.Time, t *Ticket, r Relay) *Debt {
	for _, d := range t.debts {
		if d.to == r.To {
			d.cancel()
		}
	}
	return r.To.lend(now, t.share, r.Bytes)
}

// Settle ends a debt, and may be repeated. The limit grows with what the peer has had room for.
func (l *Line[K]) Settle(now time.Time, d *Debt, hadRoom bool) {
	if hadRoom {
		d.to.limit.Finish(now, d.bytes)
	}
	d.cancel()
	l.letIn(now)
}

// quietBar comes after every ticket of a quiet key, and before all others.
func (l *Line[K]) quietBar(now time.Time) *Ticket {
	return &Ticket{share: &share{lightAt: now.Sub(l.epoch) + time.Duration(math.Log(quietBytes)*float64(memory))}}
}

// spare is room past the limit, for quiet keys that owe nothing. The peer's own line lets those in first.
func (p *Peer) spare() int { return 2 * p.limit.Floor }

func (l *Line[K]) fitsPeer(now time.Time, p *Peer, t *Ticket) bool {
	size, owed := p.size(now), p.accounts[t.share].bytes
	return p.held < size && owed < size/mostHeld || owed == 0 && p.held < size+p.spare() && t.before(l.quietBar(now))
}

// pickForPeer is rota.pick among the commits that wait for a peer.
func (l *Line[K]) pickForPeer(now time.Time, p *Peer, best *Ticket, fits func(*Ticket) bool) *Ticket {
	fitsBoth := func(t *Ticket) bool { return fits(t) && l.fitsPeer(now, p, t) }
	if size := p.size(now); p.held < size {
		return p.waiting.pick(0, best, fitsBoth)
	} else if bar := l.quietBar(now); p.held < size+p.spare() {
		if t := p.waiting.pick(0, bar, fitsBoth); t != bar && (best == nil || t.before(best)) {
			return t
		}
	}
	return best
}

// rotaOf returns where a commit has to wait: for the first peer that has no room for it, or else for its shard.
func (l *Line[K]) rotaOf(now time.Time, t *Ticket) *rota {
	for _, r := range t.Relays {
		if p := r.To; !l.fitsPeer(now, p, t) {
			if !p.listed {
				p.listed, l.peers = true, append(l.peers, p)
			}
			return &p.waiting
		}
	}
	return &t.Shard.waiting
}
