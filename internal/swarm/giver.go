package swarm

import (
	"cmp"
	"slices"
	"time"
)

// DeviceGifts is how many gifts a device has on their way. More would only lengthen its link's queue.
const DeviceGifts = 3

const (
	// CacheGifts is the same for an office cache.
	CacheGifts = 32
	// longestGift is when a taker that never says it is done loses its place.
	longestGift = 30 * time.Second
)

// Giver has a source's gifts leave a few at a time, in the order asked.
type Giver[Taker comparable] struct {
	AtOnce int

	waiting, begun []*Gift[Taker]
	times          samples
}

// Gift is the answer to one take.
type Gift[Taker comparable] struct {
	To    Taker
	Begin func()
	began time.Time
}

// Load counts the gifts that a new one would share the link with.
func (g *Giver[Taker]) Load(now time.Time) int { return len(g.waiting) + g.counted(now) }

// counted leaves out gifts that have taken lagging times the usual, since their takers must be slow.
func (g *Giver[Taker]) counted(now time.Time) (count int) {
	for _, f := range g.begun {
		if now.Sub(f.began) < cmp.Or(lagging*g.times.median, firstOverdue) {
			count++
		}
	}
	return count
}

// Add queues a gift.
func (g *Giver[Taker]) Add(gift *Gift[Taker]) { g.waiting = append(g.waiting, gift) }

// Next begins those that have room beside so many streams. Call it after any other call, and every Tick while it reports that some are waiting.
func (g *Giver[Taker]) Next(now time.Time, feeds int) (waiting bool) {
	g.begun = slices.DeleteFunc(g.begun, func(f *Gift[Taker]) bool { return now.Sub(f.began) > longestGift })
	for len(g.waiting) > 0 && g.counted(now) < max(g.AtOnce-feeds, 1) && len(g.begun) < 4*g.AtOnce {
		gift := g.waiting[0]
		g.waiting, g.begun, gift.began = slices.Delete(g.waiting, 0, 1), append(g.begun, gift), now
		gift.Begin()
	}
	return len(g.waiting) > 0
}

// End says that a taker has had a gift. It returns when that began, if there was one.
func (g *Giver[Taker]) End(now time.Time, to Taker) (began time.Time, given bool) {
	i := slices.IndexFunc(g.begun, func(f *Gift[Taker]) bool { return f.To == to })
	if i < 0 {
		return began, false
	}
	began = g.begun[i].began
	g.times.add(now.Sub(began))
	g.begun = slices.Delete(g.begun, i, i+1)
	return began, true
}

// Leave ends all of a taker's gifts.
func (g *Giver[Taker]) Leave(to Taker) {
	its := func(f *Gift[Taker]) bool { return f.To == to }
	g.waiting, g.begun = slices.DeleteFunc(g.waiting, its), slices.DeleteFunc(g.begun, its)
}
