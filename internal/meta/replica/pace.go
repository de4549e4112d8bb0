package replica

import (
	"time"

	"vouch/internal/meta/replica/consensus"
)

const (
	// A follower is late if it takes lateFactor times as long as the majority to store an entry, and at least lateAfter.
	// Load slows the majority too, and so makes nobody late.
	lateFactor, lateAfter = 8, 25 * time.Millisecond
	// A peer's verdict lapses after verdictTicks of silence.
	verdictTicks = 10
)

// mark follows one entry of a group that this server leads.
type mark struct {
	index     uint64 // Zero between entries.
	proposed  time.Time
	committed time.Duration // How long that took; zero until then.
}

type verdict struct {
	trails *bool
	ticks  int // Left.
}

// samplePace notes which followers lack the marked entry, once they are late.
func (g *group) samplePace(commit uint64) {
	m := &g.mark
	switch {
	case !g.replica.Leads():
		*m = mark{}
	case m.index == 0 || commit < m.index:
	case m.committed == 0:
		m.committed = time.Since(m.proposed)
	case time.Since(m.proposed) >= max(lateAfter, lateFactor*m.committed):
		g.replica.Followers(m.index, func(name string, has bool) { g.run.linkTo(name).pace.Sample(!has) })
		*m = mark{}
	}
}

// judgePace renews this server's verdicts on its peers, and weighs theirs on it. It runs on each tick.
func (r *run) judgePace() {
	signs := consensus.Signs{ReadTicks: r.store.ReadTicks()}
	if r.writing {
		signs.WriteTicks = r.writeTicks
	}
	r.stuck.Store(max(signs.WriteTicks, signs.ReadTicks) >= stuckTicks)
	for _, g := range *r.groups.Load() {
		signs.Leads = signs.Leads || g.replica.Leads()
	}
	for _, l := range r.links {
		l.trails = nil
		if judged, trails := l.pace.Verdict(); judged {
			l.trails = &trails
		}
		l.pace.Tick()
		if l.verdict.ticks--; l.verdict.ticks >= 0 && l.verdict.trails != nil {
			if signs.Judges++; *l.verdict.trails {
				signs.Trailed++
			}
		}
	}
	aside := r.standing.Tick(signs)
	if aside && !r.aside && signs.Leads {
		r.cfg.Logger.Warn("this server is slow, and hands its groups to its peers",
			"peers_that_it_trails", signs.Trailed, "write_in_hand", time.Duration(signs.WriteTicks)*consensus.TickInterval,
			"read_in_hand", time.Duration(signs.ReadTicks)*consensus.TickInterval)
	}
	r.aside = aside
}

func (r *run) measureReach(listed *layout) {
	var trips []time.Duration
	for name, l := range r.links {
		if listed.Server(name) != nil {
			trips = append(trips, l.distance.RoundTrip())
		}
	}
	r.reach[r.cfg.Name] = consensus.Reach(trips)
}
