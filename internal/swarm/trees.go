package swarm

import (
	"maps"
	"math"
	"slices"
	"time"

	"vouch/internal/wire"
)

const (
	// stripes is how many trees carry a block, and how many branches each fork has.
	stripes = 2
	// Trees are laid out again after treesTime, among those who have asked for a block since the last time, if that was within crewMemory.
	treesTime, crewMemory = 500 * time.Millisecond, 10 * time.Second
	// One that has failed another is left out for failedTime. That costs it little, so one member's word is enough.
	failedTime = 10 * time.Second
)

// trees is an order of members. The first brings a block in, and deals its pieces in turn to a few trees of all the rest. A different
// part of them are the forks of each. So each passes on as much as it gets, and nobody asks or waits. Trading makes up for whatever fails.
type trees struct {
	members []*wire.Source
	laidOut time.Time
}

// root returns who is to bring the block in, if anyone is.
func (t *trees) root() string {
	if t == nil || len(t.members) == 0 {
		return ""
	}
	return t.members[0].Name
}

// feeders returns those that are to pass a member its stripes.
func (t *trees) feeders(name string) (feeders []*wire.Source) {
	if t.root() == "" {
		return nil
	}
	rest := t.members[1:]
	own := slices.IndexFunc(rest, func(s *wire.Source) bool { return s.Name == name })
	for tree := 0; own >= 0 && tree < stripes; tree++ {
		top, feeder := tree*len(rest)/stripes, t.members[0]
		if place := (own - top + len(rest)) % len(rest); place > 0 {
			feeder = rest[(top+(place-1)/stripes)%len(rest)]
		}
		feeder = feeder.CloneVT()
		feeders, feeder.Stripe = append(feeders, feeder), math.MaxUint64/(1<<stripes-1)<<tree
	}
	return feeders
}

type siteFolder struct {
	site   string
	folder uint64
}

// crew is what a Ledger has lately heard of a folder's members in a site.
type crew struct {
	fit, unfit, failed map[string]time.Time // When each last was.
	trees              *trees
	used               time.Time
}

func (l *Ledger) crewOf(now time.Time, request *wire.SeekRequest) *crew {
	key, name := siteFolder{request.Asker.Site, request.Folder}, request.Asker.Name
	if l.crews == nil {
		l.crews = map[siteFolder]*crew{}
	}
	c := l.crews[key]
	if c == nil || now.Sub(c.used) > crewMemory {
		c = &crew{fit: map[string]time.Time{}, unfit: map[string]time.Time{}, failed: map[string]time.Time{}}
	}
	if l.crews[key], c.used = c, now; request.Unfit {
		c.unfit[name] = now
	} else {
		c.fit[name] = now
	}
	for _, other := range request.Failed {
		if _, known := c.fit[other]; known {
			c.failed[other] = now
		}
	}
	return c
}

// layOut returns empty trees if so many are unfit that the forks could not serve them too.
func (c *crew) layOut(now time.Time, members []*wire.Source) *trees {
	if c.trees != nil && now.Sub(c.trees.laidOut) < treesTime && !c.failed[c.trees.root()].After(c.trees.laidOut) {
		return c.trees
	}
	var since time.Time
	if c.trees != nil && now.Sub(c.trees.laidOut) < crewMemory {
		since = c.trees.laidOut
	}
	for _, times := range []map[string]time.Time{c.fit, c.unfit, c.failed} {
		maps.DeleteFunc(times, func(_ string, at time.Time) bool { return now.Sub(at) > failedTime })
	}
	unfit := 0
	members = slices.DeleteFunc(Nearest("", members, len(members)), func(s *wire.Source) bool {
		if c.unfit[s.Name].After(c.fit[s.Name]) || !c.failed[s.Name].IsZero() {
			unfit++
			return true
		}
		return c.fit[s.Name].Before(since)
	})
	if c.trees = (&trees{members, now}); unfit > 1+len(members)/8 {
		c.trees.members = nil
	}
	return c.trees
}
