package swarm

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"vouch/internal/wire"
)

const (
	// A block that many want is brought in by so many. No member's own link then has to pass all of it on, or holds it all up.
	shares = 4
	// mostReferred late askers are sent to one bringer.
	mostReferred = 4
	// A block that is late is brought in again, after secondTry and then after twice as long each time.
	secondTry, doublings = time.Second, 5
	// A Ledger forgets a block after one or two generations, each of which ends at either limit.
	generationTime, generationAskers = time.Minute, 1 << 18
	// mostAskers of a block are enough to share out the later ones.
	mostAskers = 512
)

// Ledger records who has asked for which block in each site, and whose turn it is to bring one in. The zero value is ready.
type Ledger struct {
	young, old map[siteBlock]*line
	inlets     map[string]*inlet // By site.
	crews      map[siteFolder]*crew
	askers     int
	began      time.Time
}

type siteBlock struct {
	site string
	key  wire.BlockKey
}

// line is a block's askers, in order, and what they bring in.
type line struct {
	askers     []*wire.Source
	claims     []*claim
	trees      *trees   // Nil unless it is passed down them.
	late       []string // Those that have been sent elsewhere since the last retry.
	retries    int
	quickAsked time.Time
	quickest   time.Duration // The best pace of any asker.
	moved      time.Time     // When a turn last began or ended.
}

type claimID struct {
	key    wire.BlockKey
	holder string
}

type claim struct {
	claimID
	source   *wire.Source
	pieces   Pieces
	begun    bool
	referred int
}

// Seek returns whom the asker is to trade with, and what it is to bring in or how long it must wait for that.
// members are the folder's that listen in the site. They are needed only for a block that is shared.
func (l *Ledger) Seek(now time.Time, request *wire.SeekRequest, members []*wire.Source) *wire.Sources {
	asker, key := request.Asker, wire.BlockKey{Folder: request.Folder, Hash: wire.Hash(request.Hash)}
	b, in, id := l.lineOf(now, siteBlock{asker.Site, key}), l.inletOf(now, asker.Site), claimID{key, asker.Name}
	if request.Turn == wire.SeekRequest_OVER {
		in.leave(now, id, !request.Unfit)
		b.claims, b.moved = slices.DeleteFunc(b.claims, func(c *claim) bool { return c.claimID == id && (!c.begun || request.Unfit) }), now
		return &wire.Sources{}
	}
	crew := l.crewOf(now, request)
	if request.Share && b.trees == nil {
		b.trees, b.moved = crew.layOut(now, members), now
	}
	answer := &wire.Sources{}
	if asker.Address != "" {
		l.askers++
		answer.All = b.join(now, in, request)
	}
	if feeders := b.trees.feeders(asker.Name); feeders != nil && !request.Unfit && !request.Late && len(request.Failed) == 0 {
		answer.All = feeders
	}
	if b.awaitsRoot(now, request) {
		if len(b.askers) <= shares { // It may not want the block.
			answer.WaitMs = uint32(staleTime.Milliseconds())
		}
		return answer
	}
	c := b.claimFor(now, id, request)
	if c == nil {
		return answer
	} else if request.Turn != wire.SeekRequest_NONE && c.pieces.Count() >= BlockPieces/shares {
		answer.WaitMs = uint32(in.enter(now, id, request.Turn == wire.SeekRequest_URGENT).Milliseconds())
	}
	if c.begun = answer.WaitMs == 0; c.begun {
		answer.Bring, b.moved = uint64(c.pieces), now
	}
	return answer
}

// awaitsRoot reports a new block that is left for now to the root of its trees.
func (b *line) awaitsRoot(now time.Time, request *wire.SeekRequest) bool {
	root := b.trees.root()
	return root != "" && now.Sub(b.moved) < staleTime && !slices.Contains(request.Failed, root) &&
		!slices.ContainsFunc(b.askers, func(s *wire.Source) bool { return s.Name == root }) && len(b.claims) == 0
}

// join returns a way to the block's other askers, and ends the claims that are of no use to this one.
func (b *line) join(now time.Time, in *inlet, request *wire.SeekRequest) []*wire.Source {
	name := request.Asker.Name
	place := slices.IndexFunc(b.askers, func(s *wire.Source) bool { return s.Name == name })
	if place < 0 {
		if place = len(b.askers); place < mostAskers {
			b.askers = append(b.askers, request.Asker)
		}
	}
	useless := func(s *wire.Source) bool { return s.Name == name || slices.Contains(request.Failed, s.Name) }
	known := func(s *wire.Source) bool { return slices.Contains(request.Known, s.Name) }
	if pace := time.Duration(request.PaceNs); pace > 0 {
		b.quickest = min(cmp.Or(b.quickest, pace), pace)
	}
	if time.Duration(request.PaceNs) <= hopeless*b.quickest {
		b.quickAsked = now
	}
	b.release(now, in, request, func(c *claim) bool {
		if waits, _ := in.holds(now, c.claimID); !c.begun {
			return c.holder != name && (!waits || useless(c.source))
		}
		return useless(c.source)
	})
	if request.Late {
		if further := b.further(now, in, request, func(s *wire.Source) bool { return useless(s) || known(s) }); further != nil {
			return further
		}
	}
	if b.trees.root() == name && len(b.claims) > 0 && b.claims[0].holder != name { // Its author, usually.
		return []*wire.Source{b.claims[0].source}
	}
	earlier := slices.DeleteFunc(slices.Clone(b.askers[:place]), useless)
	if i := slices.IndexFunc(earlier, known); i >= 0 {
		return earlier[i : i+1]
	}
	return Nearest(name, earlier, 1)
}

// further sends a late asker to a bringer, or else to a stranger. If that was of no help, what it lacks is brought in again.
func (b *line) further(now time.Time, in *inlet, request *wire.SeekRequest, tried func(*wire.Source) bool) []*wire.Source {
	name, over := request.Asker.Name, map[*claim]bool{}
	for _, c := range b.claims {
		switch waits, runs := in.holds(now, c.claimID); {
		case waits, c.pieces&Pieces(request.Lacking) == 0:
		case c.referred < mostReferred && !tried(c.source):
			c.referred++
			return []*wire.Source{c.source}
		case !runs:
			over[c] = true
		}
	}
	if len(over) == 0 && request.Lacking != 0 {
		return nil
	}
	strangers := slices.DeleteFunc(slices.Clone(b.askers), tried)
	if request.Lacking == 0 {
		return Nearest(name, strangers, fewSources)
	}
	if len(strangers) > 0 && !slices.Contains(b.late, name) && len(b.late) < mostAskers {
		b.late = append(b.late, name)
		return Nearest(name, strangers, 1)
	} else if now.Sub(b.moved) >= secondTry<<min(b.retries, doublings) && !b.outclasses(now, request) {
		b.retries, b.late = b.retries+1, nil
		b.release(now, in, request, func(c *claim) bool { return over[c] })
	}
	return nil
}

// outclasses reports that an asker is to leave the block to far quicker ones, who seem to be at work on it.
func (b *line) outclasses(now time.Time, request *wire.SeekRequest) bool {
	return time.Duration(request.PaceNs) > hopeless*b.quickest && now.Sub(b.quickAsked) < firstLate
}

// release ends some of the claims to what an asker lacks.
func (b *line) release(now time.Time, in *inlet, request *wire.SeekRequest, ends func(*claim) bool) {
	b.claims = slices.DeleteFunc(b.claims, func(c *claim) bool {
		if c.pieces&Pieces(request.Lacking) == 0 || b.outclasses(now, request) || !ends(c) {
			return false
		}
		in.leave(now, c.claimID, false)
		return true
	})
}

// claimFor returns nil if others bring all that the asker lacks. One that does not listen brings in only for itself.
func (b *line) claimFor(now time.Time, id claimID, request *wire.SeekRequest) *claim {
	free := &claim{claimID: id, source: request.Asker, pieces: Pieces(request.Lacking)}
	if request.Asker.Address == "" {
		return free
	}
	for _, c := range b.claims {
		if free.pieces &^= c.pieces; c.claimID == id && !c.begun {
			return c
		}
	}
	switch {
	case free.pieces == 0, b.outclasses(now, request):
		return nil
	case b.trees.root() == id.holder && !request.Unfit, !request.Share:
	default: // From the far end, in case one that was given up is still at work.
		free.pieces = free.pieces.last(BlockPieces / shares)
	}
	b.claims = append(b.claims, free)
	return free
}

func (l *Ledger) inletOf(now time.Time, site string) *inlet {
	if l.inlets == nil {
		l.inlets = map[string]*inlet{}
	}
	if l.inlets[site] == nil {
		l.inlets[site] = &inlet{}
	}
	l.inlets[site].used = now
	return l.inlets[site]
}

func (l *Ledger) lineOf(now time.Time, block siteBlock) *line {
	if age := now.Sub(l.began); age > generationTime || l.askers+len(l.young) > generationAskers {
		if l.old = l.young; age > 2*generationTime {
			l.old = nil
		}
		l.young, l.askers, l.began = map[siteBlock]*line{}, 0, now
		maps.DeleteFunc(l.inlets, func(_ string, in *inlet) bool { return now.Sub(in.used) > longestTurn })
		maps.DeleteFunc(l.crews, func(_ siteFolder, c *crew) bool { return now.Sub(c.used) > crewMemory })
	}
	if l.young[block] == nil {
		if l.young[block] = l.old[block]; l.old[block] == nil {
			l.young[block] = &line{}
		}
	}
	return l.young[block]
}
