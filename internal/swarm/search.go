package swarm

import (
	"time"

	"vouch/internal/wire"
)

const (
	// answerTime is given to neighbours that may have an old block, before it is sought.
	answerTime = time.Second
	// A poor source seeks a block reluctance later, so that others bring it in.
	reluctance = 150 * time.Millisecond
	// A block is late once nothing of it has been offered for leastLate. Only the first mostLate say so, since the rest wait behind them.
	leastLate, mostLate = time.Second, 2
	// firstLate is the patience where nothing is known.
	firstLate = 5 * time.Second
	// The servers are asked, whatever the Ledger says, after mostSeeks that led nowhere, or once a program has waited for mostAwaited with nothing coming.
	mostSeeks, mostAwaited = 4, 2 * time.Second
	// A turn ends when so many of its pieces are left, so that the next begins as it finishes.
	handover = 2
)

// search is a want's dealings with the Ledger and the servers.
type search struct {
	due       time.Time // When to seek next, whatever else happens. Zero is never.
	sought    time.Time
	seeking   bool
	entered   bool // The Ledger may hold a place or a turn for it.
	fruitless int
	began     time.Time // To bring in.
	count     int       // Pieces, then.
}

// modesty returns how long others may offer to bring a block in first.
func (m *Member) modesty(now time.Time, need Need, sources int) time.Duration {
	if need.Share && !m.unfit(now) || sources <= 1 && !m.Reluctant {
		return 0
	}
	delay := time.Duration(m.Random.Uint64()%2) * Tick // Or those who hear of blocks first would bring them all.
	if m.Reluctant {
		delay += reluctance
	}
	for _, b := range m.wants {
		if b.entered {
			delay += Tick
		}
	}
	return min(delay+m.pace(now), leastLate)
}

// useless allows one that is relied on for a new block the time to hear of it.
func (b *block) useless(now time.Time, l *link) bool {
	return l.failed || l.state == wire.SiteNote_DECLINES ||
		l.reliedOn && l.heard && l.state == wire.SiteNote_LACKS && (!b.Fresh || now.Sub(l.asked) > staleTime)
}

// prospects is what a block's sources promise.
type prospects struct {
	offered                                     Pieces
	holders                                     int
	expected, cached, unanswered, patched, lost bool
}

func (b *block) prospects(now time.Time) (p prospects) {
	for _, l := range b.links {
		if b.useless(now, l) {
			p.lost = p.lost || !l.reported
			continue
		}
		silent := !l.heard && now.Sub(l.asked) < firstLate
		coming := l.state == wire.SiteNote_WANTS || l.reliedOn && silent
		if p.offered |= l.useful(b); l.useful(b) != 0 {
			p.holders++
		}
		p.expected, p.cached = p.expected || coming, p.cached || coming && l.cache
		p.unanswered, p.patched = p.unanswered || silent, p.patched || l.state == wire.SiteNote_PATCHED
	}
	return p
}

// starves reports a block that is long in coming from the few sources that are left.
func (b *block) starves(now time.Time, p prospects) bool {
	return p.holders <= fewSources && !b.entered && b.offered[1]&b.lacking&^b.coming != 0 && now.Sub(b.sought) > leastLate
}

// drags reports a block that has been entering the site for so long that a bringer may be to blame. One that has done its share asks sooner.
func (b *block) drags(now time.Time) bool {
	return b.count > 0 && now.Sub(b.sought) > staleTime ||
		b.offered[len(b.offered)-1] != 0 && (b.offered[0]&^b.offered[2]).Count() < leastAsRoot && now.Sub(b.sought) > leastLate
}

// callCacheAgain is for a block that waits for a turn at the link. Its cache may have been restarting, and each member would bring in a copy.
func (m *Member) callCacheAgain(now time.Time, b *block) {
	for _, l := range b.links {
		if l.cache && b.useless(now, l) && b.entered && b.sought.After(l.asked) && now.Sub(l.asked) > leastLate && now.After(l.shunned) {
			*l, b.since = link{peer: l.peer, asked: now, reliedOn: true}, now
			m.note(b, l, wire.SiteNote_WANTS)
		}
	}
}

// lookFurther sees to the pieces that no source offers.
func (m *Member) lookFurther(now time.Time) {
	stalled, idle := 0, len(m.takes) < leastTakes
	for _, b := range m.wants {
		if b.lacking == 0 || b.bringing != 0 {
			continue
		}
		m.callCacheAgain(now, b)
		p := b.prospects(now)
		if p.offered != 0 {
			b.moved = now
		} else {
			stalled++
		}
		missing, late := b.lacking&^p.offered, stalled <= mostLate && now.Sub(b.moved) > leastLate || b.drags(now)
		switch {
		case b.Alone, p.patched, !b.awaited.IsZero() && min(now.Sub(b.awaited), now.Sub(b.fed)) > mostAwaited:
			m.bring(now, b, b.lacking)
		case b.seeking:
		case missing == 0 && b == m.wants[0] && b.starves(now, p):
			m.seek(now, b, 0, true)
		case missing == 0:
			m.yield(b)
		case now.Before(b.due), b.due.IsZero() && !late && !p.lost:
		case p.cached && min(now.Sub(b.since), now.Sub(m.fed)) < firstLate:
		case p.unanswered && !b.Fresh && now.Sub(b.since) < answerTime && !b.entered:
		case b.fruitless == mostSeeks:
			m.bring(now, b, missing)
		default:
			if !p.expected && !b.entered {
				b.fruitless++
			}
			m.seek(now, b, missing, late && (idle || b.urgent())) // Otherwise its pieces may only be behind others.
		}
	}
}

func (m *Member) seek(now time.Time, b *block, missing Pieces, late bool) {
	request := b.request(wire.SeekRequest_IN_ORDER)
	if request.Lacking, request.Late, request.Share = uint64(missing), late, b.Share; b.Size <= wire.MaxInlineBlockBytes {
		request.Turn = wire.SeekRequest_NONE // A small save waits behind no large one.
	} else if b.urgent() {
		request.Turn = wire.SeekRequest_URGENT
	}
	request.Unfit, request.PaceNs = m.unfit(now), int64(m.pace(now))
	for _, l := range b.links {
		if l.reported = b.useless(now, l); l.reported && len(request.Failed) < wire.MaxFaultySources {
			request.Failed = append(request.Failed, l.Name)
		}
	}
	for _, p := range m.peers {
		if (b.linkOf(p) != nil || !late && !p.spoke.IsZero()) && len(request.Known) < wire.MaxFaultySources {
			request.Known = append(request.Known, p.Name)
		}
	}
	b.seeking, m.steps = true, append(m.steps, Step{Verb: Seek, Need: b.Need, Request: request})
}

func (b *block) request(turn wire.SeekRequest_Turn) *wire.SeekRequest {
	return &wire.SeekRequest{Folder: b.Key.Folder, Hash: new(b.Key.Hash)[:], Turn: turn}
}

// Sought takes the Ledger's answer, which is nil if it gave none.
func (m *Member) Sought(now time.Time, step Step, answer *wire.Sources) {
	b, entered := m.wanted(step.Key), step.Request.Turn != wire.SeekRequest_NONE && answer.GetBring()|uint64(answer.GetWaitMs()) != 0
	if b == nil {
		m.yield(&block{Need: step.Need, want: &want{search: search{entered: entered}}})
		return
	}
	m.checked = time.Time{}
	b.seeking, b.entered, b.moved, b.sought, b.due = false, entered, now, now, time.Time{}
	for _, s := range answer.GetAll() {
		m.ask(now, b, s).reliedOn = true
		for _, other := range m.wants {
			if step.Request.Lacking == 0 { // What starves one block starves them all.
				m.ask(now, other, s)
			}
		}
	}
	switch pieces := Pieces(answer.GetBring()) & b.lacking; {
	case b.bringing != 0, b.lacking == 0:
	case answer == nil:
		m.bring(now, b, b.lacking)
	case pieces != 0:
		m.bring(now, b, pieces)
	case answer.WaitMs > 0:
		b.due = now.Add(time.Duration(answer.WaitMs) * time.Millisecond)
	default:
		m.yield(b)
	}
}

func (m *Member) bring(now time.Time, b *block, pieces Pieces) {
	b.bringing, b.began, b.count = pieces, now, pieces.Count()
	m.steps = append(m.steps, Step{Verb: Bring, Need: b.Need, Pieces: pieces})
}

func (m *Member) brought(now time.Time, b *block, pieces Pieces) {
	if b.bringing == 0 {
		return
	}
	m.lately[0] += (b.bringing & pieces).Count()
	if b.bringing &^= pieces; b.bringing.Count() <= handover {
		m.yield(b)
	}
	if b.bringing == 0 {
		b.due, b.sought, m.servers = now.Add(Tick), now, now.Sub(b.began)/time.Duration(b.count) // Nobody may have claimed the rest.
	}
}

// yield tells the Ledger that a turn, or the wait for one, is over.
func (m *Member) yield(b *block) {
	if b.entered {
		request := b.request(wire.SeekRequest_OVER)
		request.Unfit = b.bringing.Count() > handover && b.lacking != 0
		b.entered, m.steps = false, append(m.steps, Step{Verb: Seek, Need: b.Need, Request: request})
	}
}
