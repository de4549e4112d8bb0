package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A slow server must not lead, but it cannot tell its own slowness from everyone's. Its peers
// can: they send two followers the same entries at the same moment, and one keeps storing them
// well after they are committed. Whatever slows every server alike never shows in that.

const (
	// A follower trails if it was late in most of the recent samples, and those are enough.
	sampleDecay  = 0.85 // For each tick.
	leastSamples = 8
	// A leader stands aside once it has trailed for trailingTicks in a row. It may keep up as a follower and
	// not as a leader, so each time it stays aside for longer. That bounds what trying again can cost.
	trailingTicks            = 10
	firstAside, longestAside = 300, 6000 // Ticks.
	asideGrowth              = 8
	// A write that takes slowWriteTicks needs no peer's word.
	slowWriteTicks, slowDiskAside = 5, 50
)

// Followers visits the other voters of a group that this replica leads, with whether each has stored the log up to index.
func (r *Replica) Followers(index uint64, visit func(name string, has bool)) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != r.id && !progress.IsLearner {
			visit(r.names[id], progress.Match >= index)
		}
	})
}

// Pace is how one peer keeps up, over all the groups that a server leads.
type Pace struct{ late, samples float64 }

// Sample notes whether the peer was late with an entry.
func (p *Pace) Sample(late bool) {
	if p.samples++; late {
		p.late++
	}
}

// Tick forgets old samples.
func (p *Pace) Tick() { p.late, p.samples = p.late*sampleDecay, p.samples*sampleDecay }

// Verdict is what a server tells a peer of its pace.
func (p Pace) Verdict() (judged, trails bool) {
	judged = p.samples >= leastSamples
	return judged, judged && 2*p.late > p.samples
}

// Signs are what a server knows of its own speed at one tick.
type Signs struct {
	WriteTicks int  // How long the write in hand has taken.
	ReadTicks  int  // The same for the oldest read.
	Judges     int  // Peers that have a verdict on it.
	Trailed    int  // Those that find it trailing.
	Leads      bool // Any group.
}

// Standing decides whether a server is too slow to lead.
type Standing struct {
	trailing, unjudged int // Ticks in a row.
	aside, forDisk     int // Ticks left.
	spell              int // The length of the last time aside.
	clean              int // Ticks since then.
}

// Tick reports whether the server should stand aside. One peer's word is not enough, since the link between them
// may be at fault. Only peers that lead, and with ease, are judges. So without two of them a server never
// steps aside, and soon steps back, and groups do not pile up on one server.
func (s *Standing) Tick(signs Signs) bool {
	s.aside, s.forDisk = max(0, s.aside-1), max(0, s.forDisk-1)
	if max(signs.WriteTicks, signs.ReadTicks) >= slowWriteTicks {
		s.forDisk = slowDiskAside
	}
	if s.trailing++; signs.Trailed < 2 || 2*signs.Trailed <= signs.Judges {
		s.trailing = 0
	}
	if s.unjudged++; signs.Judges >= 2 {
		s.unjudged = 0
	}
	switch {
	case s.unjudged >= trailingTicks:
		s.aside = 0
	case s.trailing > 0 && (!signs.Leads || s.aside > 0):
		s.aside = max(s.aside, trailingTicks)
	case s.trailing >= trailingTicks:
		s.spell = min(max(firstAside, asideGrowth*s.spell), longestAside)
		s.aside = s.spell
	}
	if s.clean++; s.aside > 0 {
		s.clean = 0
	} else if s.clean > longestAside {
		s.spell = 0
	}
	return s.aside > 0 || s.forDisk > 0
}
