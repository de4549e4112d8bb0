package repair

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"vouch/internal/blocks/placement"
	"vouch/internal/machine"
	"vouch/internal/wire"
)

const (
	firstRetry = 250 * time.Millisecond
	lastRetry  = 30 * time.Second
	// A list that stays unpaid rests restPerWalk times as long as its walk took, up to longestRest.
	restPerWalk, longestRest = 10, 10 * time.Minute
	// silenceToIgnore is how long a starting server waits for a peer that is down.
	silenceToIgnore = 2 * time.Second
)

// peer is one block server as this one sees it. This server is among them,
// for the sake of its list of blocks to look at again.
type peer struct {
	seen     *wire.StoreMark // Covers every copy of the peer's that was counted.
	up, full bool
	heard    time.Time
	failed   bool      // The last question to it went unanswered. One that is only slow has not failed.
	failedAt time.Time // Of the first such question. Its last turn before that may be long ago.
	replaced bool      // It has been down so long that stand-ins were called for.

	troubledAt time.Time // Since when its disk has taken no writes, or zero.

	slow      bool // A call has outlasted Config.Patience, and no batch has been prompt since.
	throttled bool // Likewise, for a fetch of spare copies that met its limit on bandwidth.

	// The walk through what it is owed.
	owing     bool // The list may have entries.
	due       time.Time
	retry     time.Duration
	after     wire.BlockKey
	began     time.Time
	remains   bool                   // This walk has left entries behind, or more came in.
	again     map[wire.BlockKey]bool // Owed anew, during the batch in hand.
	paying    bool                   // Its goroutine runs.
	postponed postponed
	walked    bool // To its end, since this server started and under this map.

	// The blocks without a good copy that this walk and the last one met.
	losing, lost float64
	// What the blocks that wait for anyone lack: those listed since this walk began, and since the last did.
	shortSoFar, short shortfall

	// What stands between its current boot and being caught up from here.
	awaitsSweep, awaitsWalk bool
	awaitsFeed              uint64
	wholeWalk               bool // The walk under way began after it was last away.
	// Since this server started, it has said that it has offered us all that we should hold, or that it has not.
	servedUs, owesUs bool
}

// peer must be called with mu held.
func (r *Repairer) peer(name string) *peer {
	p := r.peers[name]
	if p == nil {
		p = &peer{heard: r.cfg.Clock(), up: name == r.cfg.Name, owing: true}
		r.peers[name] = p
	}
	return p
}

func (r *Repairer) isUp(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.peer(name).up
}

// Gone reports a server that has been unreachable for so long that others stand in for it.
func (r *Repairer) Gone(name string) bool { return r.AwayFor(name, r.cfg.ReplaceAfter) }

// AwayFor reports a server that has been unreachable for longer than that.
func (r *Repairer) AwayFor(name string, patience time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.peer(name)
	return p.failed && r.cfg.Clock().Sub(p.failedAt).Abs() > patience
}

// takers returns who can take a copy at this moment.
func (r *Repairer) takers() takers {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.takersLocked("")
}

func (r *Repairer) takersLocked(also string) takers {
	can := map[string]bool{}
	for name, p := range r.peers {
		can[name] = p.up && !p.full
	}
	return func(s *wire.Server) bool { return can[s.Name] || s.Name == also }
}

// believe reports whether an answer may be counted: only from a boot that
// Observe has checked, so that losing what was counted cannot go unnoticed.
func (r *Repairer) believe(name string, mark *wire.StoreMark, err error) bool {
	if name == r.cfg.Name {
		return err == nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.peer(name)
	if err != nil || p.seen == nil || mark.GetBoot() != p.seen.Boot {
		p.up = false
		return false
	}
	p.seen = later(p.seen, mark)
	return true
}

func later(a, b *wire.StoreMark) *wire.StoreMark {
	return &wire.StoreMark{Boot: a.Boot, Small: max(a.Small, b.GetSmall()), Large: max(a.Large, b.GetLarge())}
}

// Observe asks another server how it is, and schedules a sweep if it has lost
// something or has been away too long. It may run beside Work, and beside an
// Observe of a different server.
func (r *Repairer) Observe(ctx context.Context, server *wire.Server) {
	r.mu.Lock()
	p := r.peer(server.Name)
	request := &wire.BlockStatusRequest{Peer: r.cfg.Name, PeerBoot: r.boot, Seen: p.seen}
	r.mu.Unlock()
	reply, err := r.cfg.Peers.Status(ctx, server, request)

	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		err = r.judgeDisk(p, reply.Problem)
	}
	switch {
	case err != nil || reply.Mark == nil:
		if !p.failed {
			p.failedAt = r.cfg.Clock()
		}
		p.up, p.failed = false, true
		if !p.replaced && r.cfg.Clock().Sub(p.failedAt).Abs() > r.cfg.ReplaceAfter {
			r.cfg.Logger.Warn("copying an unreachable server's blocks to others", "server", server.Name, "error", err)
			p.replaced = true
			r.sweepFor(server.Name)
		}
		return
	case p.seen != nil && p.seen.Boot == reply.Mark.Boot:
	case !p.seen.EqualVT(request.Seen):
		return // More was counted meanwhile, so ask again.
	default:
		if !reply.Intact {
			if p.seen != nil {
				r.cfg.Logger.Warn("a server has come back without all of its blocks", "server", server.Name)
			}
			r.sweepFor(server.Name)
		}
		p.seen, p.awaitsFeed, p.awaitsWalk = reply.Mark, r.cfg.Store.FeedEnd(), true
		p.up = false
	}
	if !p.up || p.full && !reply.Full {
		p.owing, p.remains, p.awaitsWalk, p.due, p.retry = true, true, true, time.Time{}, 0
		p.wholeWalk = false
		r.peer(anyone).due, r.peer(anyone).retry = time.Time{}, 0
	}
	p.failed = false
	p.up, p.full, p.heard, p.replaced = true, reply.Full, r.cfg.Clock(), false
	p.servedUs = p.servedUs || reply.PeerServed
	p.owesUs = !p.servedUs
}

// judgeDisk takes a server that answers for away, once its disk has taken no writes for as long as a dead one is given.
func (r *Repairer) judgeDisk(p *peer, problem string) error {
	switch now := r.cfg.Clock(); {
	case problem == "":
		p.troubledAt = time.Time{}
	case p.troubledAt.IsZero():
		p.troubledAt = now
	case now.Sub(p.troubledAt).Abs() > r.cfg.ReplaceAfter:
		p.failed, p.failedAt = true, p.troubledAt
		return errors.New(problem)
	}
	return nil
}

// Losses counts the times that another server was found to have lost blocks, or was given up.
func (r *Repairer) Losses() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.losses
}

// sweepFor marks the partitions of which a server is a home or a stand-in.
func (r *Repairer) sweepFor(name string) {
	r.losses++
	layout, canTake := r.cfg.Layout(), r.takersLocked(name)
	for _, p := range r.occupied() {
		if placement.Has(likelyHolders(layout, p, canTake), name) {
			r.unswept.raise(p, lost)
		}
	}
	r.peer(name).awaitsSweep = r.unswept.any()
}

// Status answers a peer's Observe, or an administrator.
func (r *Repairer) Status(request *wire.BlockStatusRequest) (*wire.BlockStatusReply, error) {
	store := r.cfg.Store
	intact, err := store.Reaches(request.Seen)
	reply := &wire.BlockStatusReply{Mark: store.Mark(), Intact: intact, Full: store.Full(), MapVersion: r.cfg.Layout().Map.GetVersion()}
	if request.Peer == "" {
		usage := store.Usage()
		reply.Machine = machine.Boot()
		reply.Copies, reply.LiveBytes, reply.StoredBytes, reply.FreeBytes = usage.Copies, usage.LiveBytes, usage.StoredBytes, usage.FreeBytes
		reply.MissingCopies, reply.LostBlocks = r.exposure(usage.Copies)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if request.Peer == "" {
		r.reportShortfall(reply)
	}
	if p := r.peers[request.Peer]; p != nil && p.seen.GetBoot() == request.PeerBoot {
		reply.PeerServed = p.up && !p.full && !p.awaitsSweep && !p.awaitsWalk && p.postponed.wanted == 0 && p.awaitsFeed <= r.fed
	} else if p != nil && request.Peer != r.cfg.Name {
		p.up = false // Until Observe has checked its new boot.
	}
	reply.Settled = r.swept.Map.GetVersion() == reply.MapVersion && !r.unswept.any() && r.fed >= store.FeedEnd()
	for _, p := range r.peers {
		reply.Settled = reply.Settled && !p.owing
	}
	return reply, err
}

// CaughtUp says why this server may still lack blocks that it should hold. A peer that stays
// silent is not waited for, or one dead server would keep the others from ever being ready.
// But what two silent peers still owe, or the only peer, may come from nowhere else. A full disk can take no more.
// On an empty disk every peer owes, unless one has said that there is nothing to hold, as in a new cluster.
func (r *Repairer) CaughtUp() error {
	layout := r.cfg.Layout()
	if !placement.Has(layout.Servers, r.cfg.Name) {
		return fmt.Errorf("waiting for a cluster map that lists block server %s", r.cfg.Name)
	} else if r.cfg.Store.Full() {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	isServedBy := func(server *wire.Server) bool { return r.peer(server.Name).servedUs }
	lacksAll := r.beganEmpty && (r.cfg.Store.Usage().Copies > 0 || !slices.ContainsFunc(layout.Servers, isServedBy))
	var skipped, owing int
	for _, server := range layout.Servers {
		p := r.peer(server.Name)
		if r.caughtUp || server.Name == r.cfg.Name || p.servedUs {
			continue
		}
		if skipped++; p.owesUs || lacksAll {
			owing++
		}
		if silent := p.failed && r.cfg.Clock().Sub(p.heard).Abs() > silenceToIgnore; !silent || owing >= min(placement.Copies, len(layout.Servers))-1 {
			return fmt.Errorf("catching up from %s", server.Name)
		}
	}
	r.caughtUp = skipped == 0
	return nil
}

// exposure estimates this server's share of the missing copies and lost blocks.
// A missing copy is noticed by the two servers that remain, so each counts half.
func (r *Repairer) exposure(copies uint64) (missing, lostBlocks uint64) {
	layout := r.cfg.Layout()
	r.mu.Lock()
	defer r.mu.Unlock()
	lostBlocks = uint64(math.Ceil(r.peer(r.cfg.Name).lost))
	for _, p := range r.peers {
		missing += (p.postponed.missing(r.cfg.Clock()) + 1) / 2
	}
	if !r.unswept.any() && !slices.ContainsFunc(layout.Servers, func(s *wire.Server) bool { return !r.peer(s.Name).up }) {
		return missing, lostBlocks
	}
	mine, gaps := 0, 0
	for _, p := range r.occupied() {
		if !placement.Has(layout.Homes(p), r.cfg.Name) {
			continue
		}
		mine++
		gaps += int(max(r.unswept.waiting[p], r.unswept.taken[p]) / lost)
		for _, home := range layout.Homes(p) {
			if other := r.peer(home.Name); !other.up && (!other.replaced || len(layout.Servers) <= placement.Copies) {
				gaps++
			}
		}
	}
	missing += uint64(math.Ceil(float64(copies) * float64(gaps) / float64(2*max(mine, 1))))
	return missing, lostBlocks
}
