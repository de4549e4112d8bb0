package replica

import (
	"time"

	"vouch/internal/meta/replica/consensus"
)

const (
	// A follower is late if it lacks an entry that was committed this long ago.
	lateAfter = 10 * time.Millisecond
	// A peer's verdict lapses after verdictTicks of silence.
	verdictTicks = 10
)

// mark is how far a group that this server leads was committed, and when.
type mark struct {
	commit uint64
	at     time.Time
	fresh  bool // It is further than the one before.
}

type verdict struct {
	trails *bool
	ticks  int // Left.
}

// samplePace compares the followers with the last mark, once that is old enough, and sets another.
func (g *group) samplePace(commit uint64) {
	if !g.replica.Leads() {
		g.mark = mark{}
		return
	}
	now := time.Now()
	if now.Sub(g.mark.at) < lateAfter {
		return
	}
	if g.mark.fresh {
		g.replica.Followers(g.mark.commit, func(name string, has bool) { g.run.linkTo(name).pace.Sample(!has) })
	}
	g.mark = mark{commit, now, commit > g.mark.commit}
}

// judgePace renews this server's verdicts on its peers, and weighs theirs on it. It runs on each tick.
func (r *run) judgePace() {
	var signs consensus.Signs
	if r.writing {
		signs.WriteTicks = r.writeTicks
	}
	for _, g := range *r.groups.Load() {
		signs.Leads = signs.Leads || g.replica.Leads()
	}
	for _, l := range r.links {
		l.batch.Trails = nil
		if judged, trails := l.pace.Verdict(); judged {
			l.batch.Trails = &trails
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
		r.cfg.Logger.Warn("this server is slower than its peers, and hands its groups to them")
	}
	r.aside = aside
}
