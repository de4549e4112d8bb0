package swarm

import (
	"cmp"
	"math"
	"slices"
	"time"

	"vouch/internal/wire"
)

// Limits are multiples of what the member has lately seen, so they fit any network. journal/neighbours.md has the trials.
const (
	// takesAtOnce keeps a member's link full. One source may have two of them if there are only fewSources.
	takesAtOnce, fewSources = 4, 2
	// A take has as many pieces as its source gives in takeTime, so a slow one holds up little.
	takeTime = 100 * time.Millisecond
	// A take is overdue, and its source lags, at lagging times the usual pace. The block is then taken from another.
	lagging, leastOverdue, firstOverdue = 3, 300 * time.Millisecond, 2 * time.Second
	// A source is passed over if it needs more than slowPace for a block, and hopeless times what the servers do.
	slowPace, hopeless = time.Second, 12
	paceMemory         = 30 * time.Second

	// Only leastSought blocks are sought at once, and two more for each that came in about the last soughtTime.
	// So they enter an office in order, however thin its link.
	leastSought, soughtTime = 16, 2 * time.Second
	// answerTime is given to neighbours that may have an old block, before it is sought.
	answerTime = time.Second
	// A member seeks a block turnTime later for each that it is bringing in, so that the bringing is shared.
	turnTime, reluctance = 10 * time.Millisecond, 100 * time.Millisecond
	// A block is late after lateness times the usual wait.
	lateness, leastLate, firstLate = 3, 1500 * time.Millisecond, 5 * time.Second
	// The servers are asked, whatever the Ledger says, after mostSeeks or once a program has waited for mostAwaited with nothing coming.
	mostSeeks, mostAwaited = 4, 2 * time.Second
)

// Next returns what to do now.
func (t *Taker) Next(now time.Time) []Step {
	running := 0
	for i, k := range t.takes {
		usual := t.paces.median * time.Duration(k.pieces.Count()) / BlockPieces
		if t.takes[i].overdue = now.Sub(k.began) > max(cmp.Or(lagging*usual, firstOverdue), leastOverdue); !t.takes[i].overdue {
			running++
		}
	}
	room, turn, window := t.room(now), t.turn(now), leastSought+int(2*t.lately(now))
	for i, w := range t.wants {
		if w.doing == Bring || w.lacking == 0 {
			continue
		}
		for running < room && len(t.takes) < 2*takesAtOnce && t.takeSome(now, w) {
			running++
		}
		if t.waitsItsTurn(now, w, running >= room) {
			w.moved = now
		}
		if i >= window && w.again.IsZero() {
			w.since = now
		} else if t.escalate(now, w, turn) {
			turn += turnTime
		}
	}
	if running >= min(room, fewSources+1) && (room != fewSources || t.takes[0].from != t.takes[1].from) {
		t.crowded = now
	}
	steps := t.steps
	t.steps = nil
	return steps
}

func (t *Taker) lately(now time.Time) float64 {
	return t.recent * math.Exp(-float64(now.Sub(t.came))/float64(soughtTime))
}

// late reports a block that has waited too long. While nothing comes, the office's link may only be slow, and a second
// copy of every block would make that worse. So only the oldest is late then.
func (t *Taker) late(now time.Time, w *want) bool {
	if w == t.wants[0] && now.Sub(w.sought) > leastLate && t.trickles(now, w) {
		return true
	}
	patience := max(cmp.Or(lateness*t.waits.median, firstLate), leastLate)
	if w == t.wants[0] && w.overtaken > 0 && !slices.ContainsFunc(w.offers, t.holds) { // It holds up a stream, and the link is not why.
		return now.Sub(w.moved) > leastLate
	}
	if slices.ContainsFunc(w.offers, func(o offer) bool { return t.holds(o) && o.busy.After(o.heard) }) {
		patience *= lateness // It is here, and spreading.
	}
	return now.Sub(w.moved) > patience && (w.overtaken >= leastSought/2 || w == t.wants[0] && now.Sub(t.came) > leastLate)
}

// room returns how many takes may run. The whole office waits for a block that the member is bringing in, and
// TCP gives a far server little of a link that near sources fill. So that block has the link for as long as it needs it.
func (t *Taker) room(now time.Time) int {
	alone := 2 * cmp.Or(t.paces.least, slowPace)
	switch {
	case slices.ContainsFunc(t.wants, func(w *want) bool { return w.doing == Bring && w.Fresh && now.Sub(w.brought) < alone }):
		return 0
	case t.paces.least > slowPace/2: // More would overflow so thin a link's queue.
		return fewSources
	}
	return takesAtOnce
}

// turn returns how long others may offer to bring a block in first. The slower and busier a member, the longer.
func (t *Taker) turn(now time.Time) (delay time.Duration) {
	if delay = max(min(t.paces.least, cmp.Or(t.servers, t.paces.least))-2*slowPace, 0) / lagging; t.Reluctant {
		delay += reluctance
	}
	var longest time.Duration
	for _, w := range t.wants {
		if w.doing != 0 || !w.again.IsZero() || len(w.offers) > 1 && w.offers[len(w.offers)-1].cache {
			delay += turnTime
		}
		if w.doing == Bring && w.Fresh {
			longest = max(longest, now.Sub(w.brought))
		}
	}
	return min(delay+longest/lagging, leastLate)
}

func (t *Taker) tooSlow(s *source) bool {
	return min(s.pace, s.spent) > slowPace && t.servers != 0 && s.pace > hopeless*t.servers
}

func (t *Taker) holds(o offer) bool { return o.useful != 0 && !t.tooSlow(o.source) }

// takeSome begins a take, if a source can give anything now. It prefers the pieces that no other has.
func (t *Taker) takeSome(now time.Time, w *want) bool {
	best, pieces := t.bestHolder(now, w)
	if best == nil {
		return false
	}
	rare, count := pieces, 1
	for _, o := range w.offers {
		if o.source != best {
			rare &^= o.useful
		}
	}
	if best.pace != 0 {
		count = max(int(takeTime*BlockPieces/best.pace), 1)
	}
	t.Seed++
	chosen := rare.some(count, t.Seed)
	chosen |= (pieces &^ chosen).some(count-chosen.Count(), t.Seed)
	best.takes++
	t.takes = append(t.takes, take{Need: w.Need, pieces: chosen, from: best, began: now})
	t.steps = append(t.steps, Step{Verb: Take, Key: w.Key, Size: w.Size, Source: best.name, Pieces: chosen})
	return true
}

// bestHolder returns the quickest source with pieces to ask for. One that lags is left alone if a better one is only busy.
func (t *Taker) bestHolder(now time.Time, w *want) (best *source, pieces Pieces) {
	lags := func(s *source) bool { return s.pace > lagging*t.paces.median }
	var fromBetter Pieces
	for _, o := range w.offers {
		if !t.holds(o) {
			continue
		}
		unasked := o.useful
		for _, k := range t.takes {
			if (!k.overdue || k.from == o.source) && k.Key == w.Key {
				unasked &^= k.pieces
			}
		}
		switch {
		case unasked == 0:
		case now.Before(o.busy), o.takes > 1, o.takes > 0 && (o.pace == 0 || o.pace < slowPace && len(w.offers) > fewSources && (w.Fresh || t.holders(w) > fewSources)):
			if o.pace != 0 && !lags(o.source) {
				fromBetter |= unasked
			}
		case best == nil || o.pace < best.pace:
			best, pieces = o.source, unasked
		}
	}
	if best != nil && lags(best) {
		pieces &^= fromBetter
	}
	if pieces == 0 {
		return nil, 0
	}
	return best, pieces
}

func (t *Taker) holders(w *want) (count int) {
	for _, o := range w.offers {
		if t.holds(o) {
			count++
		}
	}
	return count
}

// waitsItsTurn reports a block that is only behind the member's others.
func (t *Taker) waitsItsTurn(now time.Time, w *want, full bool) bool {
	return slices.ContainsFunc(w.offers, func(o offer) bool {
		return t.holds(o) && (full || o.takes > 0 && now.Sub(o.paced) < leastLate)
	})
}

// trickles reports that the member lives on slow pieces one at a time, where the servers may do better.
func (t *Taker) trickles(now time.Time, w *want) bool {
	got, limit := PiecesOf(w.Size)&^w.lacking, slowPace
	if w.Fresh && len(w.offers) > fewSources { // Its first pieces are shared among many, and the slow link may be its own.
		limit = max(limit*time.Duration(Degree), hopeless*t.paces.least/2)
	}
	return (t.servers == 0 || w.overtaken > 0) && got != 0 && now.Sub(w.firstFed) > leastLate && now.Sub(t.crowded) > leastLate && paceOf(now.Sub(w.firstFed), got) > limit &&
		!slices.ContainsFunc(w.offers, func(o offer) bool { return o.cache })
}

// escalate looks further for a block that no source is giving, once that is due. It reports whether it did.
func (t *Taker) escalate(now time.Time, w *want, turn time.Duration) bool {
	var expected, unanswered, patched bool
	for _, o := range w.offers {
		open := o.state == wire.SiteNews_LACKS && (!o.spoke.Before(o.asked) || now.Sub(o.asked) < firstLate || o.takes > 0)
		expected = expected || t.holds(o) || open && o.reliedOn && !t.tooSlow(o.source)
		unanswered = unanswered || open && o.heard.IsZero()
		patched = patched || o.state == wire.SiteNews_PATCHED
	}
	queued := !w.again.IsZero()
	if queued && w.fed.After(w.sought) { // It is coming after all.
		queued, w.again = false, time.Time{}
		t.steps, w.entered = append(t.steps, Step{Verb: Yield, Key: w.Key}), false
	}
	switch waited := now.Sub(w.since); {
	case patched, !w.awaited.IsZero() && min(now.Sub(w.awaited), now.Sub(w.fed)) > mostAwaited:
		t.bring(now, w)
	case w.doing == Seek,
		now.Before(w.again),
		!queued && expected && !t.late(now, w),
		!queued && w.seeks == 0 && !expected && (waited < turn+w.turn && w.awaited.IsZero() || unanswered && !w.Fresh && waited < answerTime):
		return false
	case !queued && w.seeks == mostSeeks && !expected:
		t.bring(now, w)
	default:
		step := Step{Verb: Seek, Key: w.Key, Size: w.Size, Late: expected && !queued, Turn: w.needs()}
		for _, o := range w.offers {
			if o.state == wire.SiteNews_DECLINES || t.tooSlow(o.source) || o.reliedOn && o.heard.IsZero() && !expected {
				step.Failed = append(step.Failed, o.name)
			}
		}
		if w.doing, t.steps = Seek, append(t.steps, step); !expected && !queued {
			w.seeks++
		}
	}
	return true
}
