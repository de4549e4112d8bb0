package swarm

import (
	"cmp"
	"slices"
	"time"

	"vouch/internal/wire"
)

const (
	// DeviceGifts is how many blocks a device gives at once. More would only make each later, and so its passing on.
	DeviceGifts = 4
	// CacheGifts is the same for an office cache.
	CacheGifts = 128
	// A gift stops counting once it has taken slowGift times the usual, since its taker must be slow. There may be as many such again.
	slowGift = 3
	// longestGift is when a taker that never says it is done loses its place.
	longestGift = 30 * time.Second
)

// Giver bounds the blocks that a source has on their way.
type Giver[Taker comparable] struct {
	AtOnce int

	gifts []gift[Taker]
	times samples
}

type gift[Taker comparable] struct {
	to    Taker
	key   wire.BlockKey
	began time.Time
}

// Begin reports whether a block may be given now.
func (g *Giver[Taker]) Begin(now time.Time, to Taker, key wire.BlockKey) bool {
	g.gifts = slices.DeleteFunc(g.gifts, func(f gift[Taker]) bool { return now.Sub(f.began) > longestGift })
	counted := 0
	for _, f := range g.gifts {
		if now.Sub(f.began) < cmp.Or(slowGift*g.times.median, firstOverdue) {
			counted++
		}
	}
	if counted >= g.AtOnce || len(g.gifts) >= 2*g.AtOnce {
		return false
	}
	g.gifts = append(g.gifts, gift[Taker]{to, key, now})
	return true
}

// End says that a taker is done with a block. It returns when that gift began, if there was one.
func (g *Giver[Taker]) End(now time.Time, to Taker, key wire.BlockKey) (began time.Time, given bool) {
	i := slices.IndexFunc(g.gifts, func(f gift[Taker]) bool { return f.to == to && f.key == key })
	if i < 0 {
		return began, false
	}
	began = g.gifts[i].began
	g.times.add(now.Sub(began))
	g.gifts = slices.Delete(g.gifts, i, i+1)
	return began, true
}

// Leave ends all that a taker was being given.
func (g *Giver[Taker]) Leave(to Taker) {
	g.gifts = slices.DeleteFunc(g.gifts, func(f gift[Taker]) bool { return f.to == to })
}
