package swarm

import (
	"maps"
	"slices"
	"time"

	"vouch/internal/wire"
)

const (
	// forerunners is how many earlier askers each is sent to.
	forerunners = 2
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
	askers     int
	began      time.Time
}

type siteBlock struct {
	site string
	key  wire.BlockKey
}

// line is a block's askers. Each relies only on those before it.
type line struct {
	askers  []*wire.Source
	late    []string // Those that have been sent to the first, since that changed.
	retries int
	sentAt  time.Time // When one was last sent to the servers.
}

// Seek returns whom or how long the asker is to wait for, or neither if it is to bring the block in.
func (l *Ledger) Seek(now time.Time, request *wire.SeekRequest) *wire.Sources {
	asker, key := request.Asker, wire.BlockKey{Folder: request.Folder, Hash: wire.Hash(request.Hash)}
	b, in := l.lineOf(now, siteBlock{asker.Site, key}), l.inletOf(now, asker.Site)
	if request.Turn == wire.SeekRequest_OVER {
		in.leave(now, key, asker.Name)
		b.sentAt = now // It needs time to spread.
		return &wire.Sources{}
	}
	isAsker := func(s *wire.Source) bool { return s.Name == asker.Name }
	place := slices.IndexFunc(b.askers, isAsker)
	if place < 0 {
		if place = len(b.askers); asker.Address != "" && place < mostAskers {
			b.askers = append(b.askers, asker)
			l.askers++
		}
	}
	earlier := b.askers[:place]
	if len(request.Failed) > 0 {
		earlier = slices.DeleteFunc(slices.Clone(earlier), func(s *wire.Source) bool { return slices.Contains(request.Failed, s.Name) })
	}
	switch {
	case len(earlier) == 0:
	case !request.Late:
		return &wire.Sources{All: Nearest(asker.Name, earlier, forerunners)}
	case !slices.Contains(b.late, asker.Name) && len(earlier) > forerunners && len(b.late) < mostAskers: // The block may only be slow to spread.
		b.late = append(b.late, asker.Name)
		fallthrough
	case now.Sub(b.sentAt) < secondTry<<min(b.retries, doublings), in.coming(now, key):
		return &wire.Sources{All: []*wire.Source{earlier[0]}}
	default:
		b.retries++
	}
	if b.sentAt, b.late = now, nil; place < len(b.askers) { // It relies on nobody now, so all may rely on it.
		b.askers = slices.Insert(slices.Delete(b.askers, place, place+1), 0, asker)
	}
	if request.Turn == wire.SeekRequest_NONE {
		return &wire.Sources{}
	}
	wait := in.enter(now, key, asker.Name, request.Turn == wire.SeekRequest_URGENT)
	return &wire.Sources{WaitMs: uint32(wait.Milliseconds())}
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
	}
	if l.young[block] == nil {
		if l.young[block] = l.old[block]; l.old[block] == nil {
			l.young[block] = &line{}
		}
	}
	return l.young[block]
}
