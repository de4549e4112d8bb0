package swarm

import (
	"cmp"
	"slices"
	"time"
)

// Limits are multiples of what the member has lately seen, so they fit any network.
const (
	// A member asks for what its link carries in about queueTime, so its link is full and a small save waits little.
	queueTime, takeTime     = 75 * time.Millisecond, 10 * time.Millisecond
	leastTakes, takesAtOnce = 2, 4
	// A take is overdue, and its source lags, at lagging times the usual. Its pieces are then taken from another.
	lagging, leastOverdue, firstOverdue = 3, 100 * time.Millisecond, time.Second
	// A source whose gifts queue is asked for any of the first mixedBlocks. In order, all its takers would ask it for the same pieces.
	// With fewer than leastMixed to choose from, that would only delay the first.
	leastMixed, mixedBlocks = 5, 8
	// A source is tried again once it has rested for so many times its last delay.
	restFactor = 10
	// One of fewSources is left for the servers if, for leastLate, its pieces take over slowPace and hopeless times theirs.
	// With more sources, the slow link must be the member's own.
	fewSources, slowPace, hopeless = 2, 2 * time.Second / BlockPieces, 4
	shunSlow                       = 30 * time.Second
)

type take struct {
	Step
	from      *peer
	began     time.Time
	delivered int // The member's count then.
	overdue   bool
}

// record is how a peer has given.
type record struct {
	takes     int
	delay     time.Duration // Of its last few takes.
	gave      time.Time
	slowSince time.Time // Zero unless it is worse than the servers may be.
}

func (r *record) delayAt(now time.Time) time.Duration {
	if now.Sub(r.gave) > restFactor*r.delay && r.takes == 0 {
		return 0
	}
	return r.delay
}

func (p *peer) busyness() int { return p.load + 2*p.takes }

func (p *peer) crowded() bool { return !p.cache && p.load-p.takes >= DeviceGifts }

func (l *link) useful(b *block) Pieces {
	if l.failed {
		return 0
	}
	return l.has & b.lacking
}

// Queue returns about how long a question and its answer wait at the member's own link.
func (m *Member) Queue() time.Duration {
	if m.Load+len(m.takes) < leastTakes {
		return 0
	}
	return min(cmp.Or(m.times.median, queueTime), queueTime) / 3
}

// pace is about what the member's own link takes for a piece, or zero.
func (m *Member) pace(now time.Time) time.Duration {
	if m.paces.count == 0 && len(m.takes) > 0 && m.takes[0].overdue {
		return now.Sub(m.takes[0].began) / time.Duration(1+m.delivered-m.takes[0].delivered)
	}
	return m.paces.median
}

func (m *Member) takeMore(now time.Time) {
	room := min(max(int(queueTime/(m.paces.least+1)), leastTakes), takesAtOnce)
	for _, k := range m.takes {
		age := now.Sub(k.began)
		if k.overdue = age > max(cmp.Or(lagging*m.times.median, firstOverdue), leastOverdue); !k.overdue {
			room--
			continue
		}
		k.from.delay = max(k.from.delay, age)
		m.judge(now, k, age/time.Duration(k.Pieces.Count()+m.delivered-k.delivered))
	}
	mixes := len(m.wants) >= leastMixed
	take := func(b *block, fromCrowded bool) {
		for room > 0 && len(m.takes) < 2*takesAtOnce && !b.Alone && m.takeSome(now, b, fromCrowded) {
			room--
		}
	}
	for _, b := range m.wants {
		if take(b, b.urgent() || !mixes); b.urgent() && b.offered[len(b.offered)-1]&b.offered[0]&b.lacking&^b.coming != 0 && len(m.takes) > 0 {
			return // Its file has yet to open, and needs all of the link.
		}
	}
	if room > 0 && mixes {
		first := int(m.Random.Uint64() % uint64(min(len(m.wants), mixedBlocks)))
		for i := range m.wants {
			take(m.wants[(first+i)%len(m.wants)], true)
		}
	}
}

// takeSome begins a take from the least busy source, if any has something to give. It prefers the pieces that no other has.
// One that lags is asked only for those, and for one at a time.
func (m *Member) takeSome(now time.Time, b *block, fromCrowded bool) bool {
	lags := func(l *link) bool { return l.delayAt(now) > max(lagging*m.times.median, leastOverdue) }
	var once, twice, promptly Pieces
	for _, l := range b.links {
		if once, twice = once|l.useful(b), twice|once&l.useful(b); l.useful(b) != 0 && !lags(l) {
			promptly |= l.useful(b)
		}
	}
	unasked, askedLate := once&^b.coming, Pieces(0)
	if unasked == 0 {
		return false
	}
	for _, k := range m.takes {
		if k.Key == b.Key {
			if askedLate |= k.Pieces; !k.overdue {
				unasked &^= k.Pieces
			}
		}
	}
	var best *link
	var pieces Pieces
	for _, l := range b.links {
		offered := l.useful(b) & unasked
		if offered != 0 && lags(l) {
			if offered &^= promptly | askedLate; l.takes > 0 {
				continue
			}
		}
		if l.takes > 0 && !l.cache && len(b.links) > fewSources && (b.Fresh || l.load > l.takes) { // It has others to give to.
			continue
		}
		if l.crowded() && !fromCrowded {
			continue
		}
		if offered != 0 && (best == nil || cmp.Or(l.busyness()-best.busyness(), cmp.Compare(l.delayAt(now), best.delayAt(now))) < 0) {
			best, pieces = l, offered
		}
	}
	if best == nil {
		return false
	}
	length := 1
	if m.paces.median != 0 && !lags(best) {
		length = min(max(int(takeTime/m.paces.median), 1), BlockPieces)
	}
	step := Step{Verb: Take, Need: b.Need, Peer: best.ID, Pieces: cmp.Or(pieces&^twice, pieces).run(length, int(m.Random.Uint64()%BlockPieces))}
	m.takes, m.steps = append(m.takes, &take{Step: step, from: best.peer, began: now, delivered: m.delivered}), append(m.steps, step)
	best.takes++
	return true
}

// Took ends a Take. Got comes first, if its pieces came. answered says that the source counts it as a gift.
func (m *Member) Took(now time.Time, step Step, came, answered bool) {
	i := slices.IndexFunc(m.takes, func(k *take) bool { return k.Step == step })
	k, p := m.takes[i], m.takes[i].from
	if m.takes, p.takes = slices.Delete(m.takes, i, i+1), p.takes-1; answered {
		m.newsFor(p).Taken++
	}
	if !came {
		if l := m.wanted(k.Key).linkOf(p); l != nil {
			l.failed, m.checked = true, time.Time{}
		}
		return
	}
	m.delivered += k.Pieces.Count()
	took := now.Sub(k.began)
	pace := took / time.Duration(m.delivered-k.delivered)
	m.times.add(took)
	m.paces.add(pace)
	m.judge(now, k, pace)
	p.delay, p.gave = (cmp.Or(p.delayAt(now), took)+took)/2, now
}

// judge gives up on a source if the servers would probably do far better. A cache is slow when many use it, and the link would be slower.
func (m *Member) judge(now time.Time, k *take, pace time.Duration) {
	p, sources := k.from, 0
	if pace <= max(slowPace, hopeless*m.servers) || p.cache && pace < leastLate || m.Reluctant || now.Before(p.shunned) {
		p.slowSince = time.Time{}
		return
	} else if p.slowSince.IsZero() || k.began.Sub(p.gave) > leastLate {
		p.slowSince = k.began
	}
	for _, other := range m.peers {
		if other.takes > 0 || now.Sub(other.gave) < firstLate {
			sources++
		}
	}
	if sources <= fewSources && now.Sub(p.slowSince) > 2*leastLate {
		m.Shun(now, p.ID, shunSlow)
		m.steps = append(m.steps, Step{Verb: Blame, Peer: p.ID})
	}
}
