package swarm

import (
	"cmp"
	"math"
	"slices"
	"time"

	"vouch/internal/wire"
)

const (
	// A site brings in leastTurns blocks at once, or as many as came in about the last turnsTime.
	leastTurns, turnsTime = 2, time.Second
	// A turn stops counting after lagging times the usual, since its holder must be slow or gone. It is forgotten after longestTurn.
	longestTurn = time.Minute
	// A member asks again after placeTime for each block ahead of its own, or after longestWait. It loses its place if it is absentTime late.
	placeTime, longestWait, absentTime = 20 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second
	// mostTurns bounds an inlet's memory. Further blocks wait without a place.
	mostTurns = 1024
)

// inlet gives out turns at a site's link. Blocks that shared it would all come at the end, and meanwhile look lost.
type inlet struct {
	queue []queued // The urgent come first, and then the oldest.
	turns []turn
	times samples
	ended fading
	used  time.Time
}

type queued struct {
	key    wire.BlockKey
	urgent bool
	until  time.Time
}

type turn struct {
	key          wire.BlockKey
	holder       string
	began, until time.Time
}

// enter begins a turn, or else says when to ask again.
func (in *inlet) enter(now time.Time, key wire.BlockKey, holder string, urgent bool) (wait time.Duration) {
	in.queue = slices.DeleteFunc(in.queue, func(q queued) bool { return now.After(q.until) || q.key == key && urgent && !q.urgent })
	in.turns = slices.DeleteFunc(in.turns, func(t turn) bool { return now.Sub(t.began) > longestTurn || t.key == key && t.holder == holder })
	place := slices.IndexFunc(in.queue, func(q queued) bool { return q.key == key })
	if place < 0 {
		if len(in.queue)+len(in.turns) >= mostTurns {
			return longestWait
		}
		for place = len(in.queue); urgent && place > 0 && !in.queue[place-1].urgent; {
			place--
		}
		in.queue = slices.Insert(in.queue, place, queued{key: key, urgent: urgent})
	}
	overdue := 0
	for _, t := range in.turns {
		if now.After(t.until) {
			overdue++
		}
	}
	if ahead := place + len(in.turns) - overdue - max(leastTurns, int(in.ended.at(now))); ahead >= 0 {
		wait = min(time.Duration(ahead+1)*placeTime, longestWait)
		in.queue[place].until = now.Add(wait + absentTime)
		return wait
	}
	// Many that are overdue mean a link that is slower than was thought.
	patience := max(cmp.Or(lagging*in.times.median, firstLate), leastLate) * time.Duration(1+overdue/leastTurns)
	in.queue, in.turns = slices.Delete(in.queue, place, place+1), append(in.turns, turn{key, holder, now, now.Add(patience)})
	return 0
}

// leave ends a turn, or the wait for one.
func (in *inlet) leave(now time.Time, key wire.BlockKey, holder string) {
	if i := slices.IndexFunc(in.turns, func(t turn) bool { return t.key == key && t.holder == holder }); i >= 0 {
		in.times.add(now.Sub(in.turns[i].began))
		in.ended.add(now)
		in.turns = slices.Delete(in.turns, i, i+1)
	}
	in.queue = slices.DeleteFunc(in.queue, func(q queued) bool { return q.key == key })
}

// coming reports whether a block is on its way in, and not overdue.
func (in *inlet) coming(now time.Time, key wire.BlockKey) bool {
	return slices.ContainsFunc(in.turns, func(t turn) bool { return t.key == key && !now.After(t.until) })
}

// fading counts the turns that ended in about the last turnsTime.
type fading struct {
	count float64
	last  time.Time
}

func (f *fading) at(now time.Time) float64 {
	return f.count * math.Exp(-float64(now.Sub(f.last))/float64(turnsTime))
}

func (f *fading) add(now time.Time) { f.count, f.last = f.at(now)+1, now }
