package swarm

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A site brings in leastTurns shares at once, or as many as came in about the last turnsTime.
	leastTurns, turnsTime = shares, time.Second
	// A turn stops counting after twice the usual, since its holder must be slow or gone. It is forgotten after longestTurn.
	firstTurn, longestTurn = 2500 * time.Millisecond, time.Minute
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
	claimID
	urgent bool
	until  time.Time
}

type turn struct {
	claimID
	began time.Time
}

// enter begins a turn, or else says when to ask again.
func (in *inlet) enter(now time.Time, id claimID, urgent bool) (wait time.Duration) {
	in.queue = slices.DeleteFunc(in.queue, func(q queued) bool { return now.After(q.until) || q.claimID == id && urgent && !q.urgent })
	in.turns = slices.DeleteFunc(in.turns, func(t turn) bool { return now.Sub(t.began) > longestTurn || t.claimID == id })
	place := slices.IndexFunc(in.queue, func(q queued) bool { return q.claimID == id })
	if place < 0 {
		if len(in.queue)+len(in.turns) >= mostTurns {
			return longestWait
		}
		for place = len(in.queue); urgent && place > 0 && !in.queue[place-1].urgent; {
			place--
		}
		in.queue = slices.Insert(in.queue, place, queued{claimID: id, urgent: urgent})
	}
	if ahead := place + len(in.turns) - in.overdue(now) - max(leastTurns, int(in.ended.at(now))); ahead >= 0 {
		wait = min(time.Duration(ahead+1)*placeTime, longestWait)
		in.queue[place].until = now.Add(wait + absentTime)
		return wait
	}
	in.queue, in.turns = slices.Delete(in.queue, place, place+1), append(in.turns, turn{id, now})
	return 0
}

// overdue counts the oldest turns that are. Many mean a link that is slower than was thought.
func (in *inlet) overdue(now time.Time) (count int) {
	patience := max(cmp.Or(2*in.times.median, firstTurn), leastLate)
	for count < len(in.turns) && now.Sub(in.turns[count].began) > patience*time.Duration(1+count/leastTurns) {
		count++
	}
	return count
}

// leave ends a turn, or the wait for one.
func (in *inlet) leave(now time.Time, id claimID, ended bool) {
	if i := slices.IndexFunc(in.turns, func(t turn) bool { return t.claimID == id }); i >= 0 {
		if ended {
			in.times.add(now.Sub(in.turns[i].began))
			in.ended.add(now)
		}
		in.turns = slices.Delete(in.turns, i, i+1)
		for i, t := range in.turns {
			if ended && t.holder == id.holder { // It brings them one after another.
				in.turns[i].began = now
			}
		}
		slices.SortStableFunc(in.turns, func(a, b turn) int { return a.began.Compare(b.began) })
	}
	in.queue = slices.DeleteFunc(in.queue, func(q queued) bool { return q.claimID == id })
}

// holds reports whether a claim waits for its turn, and whether it has one that is not overdue.
func (in *inlet) holds(now time.Time, id claimID) (waits, runs bool) {
	return slices.ContainsFunc(in.queue, func(q queued) bool { return q.claimID == id && !now.After(q.until) }),
		slices.ContainsFunc(in.turns[in.overdue(now):], func(t turn) bool { return t.claimID == id })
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
