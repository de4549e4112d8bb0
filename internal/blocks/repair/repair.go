// Package repair keeps every block of one server at three copies, in the right
// places. Each server looks after what it holds, so there is no coordinator.
//
// A block is looked at only when there is a reason:
//
//   - The store announced it: it is new, newly stamped, or rotten.
//   - A server that was owed it has come back.
//   - Its partition is being swept, because the map changed, or one of its
//     servers lost its disk or has been away for long.
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/blocks/pack"
	"vouch/internal/blocks/placement"
	"vouch/internal/clock"
	"vouch/internal/wire"
)

const (
	batchKeys = 1024
	// NewsDelay gives a gateway time to deliver the third copy itself.
	NewsDelay = time.Second
	stateNote = "repair"
	workPause = 100 * time.Millisecond
)

// Peers reaches the block servers, this one included.
type Peers interface {
	Probe(context.Context, *wire.Server, *wire.ProbeRequest) (*wire.ProbeReply, error)
	Fetch(context.Context, *wire.Server, *wire.ProbeRequest) (*wire.ProbeReply, error)
	Status(context.Context, *wire.Server, *wire.BlockStatusRequest) (*wire.BlockStatusReply, error)
}

// Config is what a Repairer needs.
type Config struct {
	Name         string
	Store        *pack.Store
	Peers        Peers
	Layout       func() *placement.Layout
	ReplaceAfter time.Duration
	// Patience is how long a small call may take before its server counts as slow. Zero waits for everyone.
	Patience time.Duration
	// Collectable, if set, picks out the blocks that no commit can name without stamping them again.
	Collectable func(context.Context, []pack.Block) map[wire.BlockKey]bool
	Clock       clock.Clock
	Logger      *slog.Logger
	// Garbage returns those of some blocks that no revision is known to name. It may be nil.
	Garbage func(context.Context, []wire.BlockKey) []wire.BlockKey
	// Copied and Dropped count copies made elsewhere, and handed over from here.
	Copied, Dropped prometheus.Counter
}

// Repairer looks after one store.
type Repairer struct {
	cfg      Config
	boot     uint64
	dropping sync.Mutex
	saving   sync.Mutex     // Orders the changes to what the store remembers.
	payers   sync.WaitGroup // One for each slow server.

	mu         sync.Mutex
	peers      map[string]*peer
	swept      *placement.Layout // The layout that unswept accounts for. Only Work changes it.
	unswept    sweeps
	fed        uint64    // How much of the feed is settled.
	feedRead   time.Time // When it was last read to its end.
	caughtUp   bool
	beganEmpty bool
	losses     uint64
}

// LastMap returns the map that the store was last repaired under. Call it before Run.
func (r *Repairer) LastMap() *wire.ClusterMap { return r.swept.Map }

// New resumes the work that the store remembers.
func New(cfg Config) (*Repairer, error) {
	var state wire.RepairState
	var cluster wire.ClusterMap
	raw, err := cfg.Store.Note(stateNote)
	if err := cmp.Or(err, state.UnmarshalVT(raw), cluster.UnmarshalVT(state.Map)); err != nil {
		return nil, err
	}
	r := &Repairer{cfg: cfg, boot: cfg.Store.Mark().Boot, peers: map[string]*peer{}, swept: placement.New(&cluster)}
	r.beganEmpty = cfg.Store.Usage().Copies == 0
	copy(r.unswept.waiting[:], state.Unswept)
	if !state.ZoneKeys && wire.SpellAZoneTwice(r.swept.Servers) { // Any block may have other homes now.
		for _, p := range r.occupied() {
			r.unswept.raise(p, moved)
		}
	}
	r.peer(cfg.Name)
	r.peer(anyone)
	for _, saved := range state.Peers {
		p := r.peer(saved.Name)
		p.seen, p.awaitsSweep, p.awaitsWalk = saved.Seen, r.unswept.any(), true
	}
	return r, nil
}

// save must come before any record of progress, so that a crash cannot keep
// the progress and lose the marks that it relied on.
func (r *Repairer) save() error {
	r.saving.Lock()
	defer r.saving.Unlock()
	r.mu.Lock()
	state := &wire.RepairState{Unswept: r.unswept.encode(), ZoneKeys: true}
	for _, name := range slices.Sorted(maps.Keys(r.peers)) {
		state.Peers = append(state.Peers, &wire.RepairState_Peer{Name: name, Seen: r.peers[name].seen})
	}
	cluster := r.swept.Map
	r.mu.Unlock()
	state.Map, _ = cluster.MarshalVT() // Cannot fail: plain fields only.
	raw, _ := state.MarshalVT()
	return r.cfg.Store.SetNote(stateNote, raw)
}

// Run watches the other servers and works until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	defer r.payers.Wait()
	var watchers sync.WaitGroup
	defer watchers.Wait()
	watchers.Go(func() { r.watch(ctx) })
	for ctx.Err() == nil {
		if r.awaitsAnswer() {
			clock.Sleep(ctx, watchPause)
			continue
		}
		more, err := r.Work(ctx)
		if err != nil && ctx.Err() == nil {
			r.cfg.Logger.Warn("repair failed, and will be tried again", "error", err)
			clock.Sleep(ctx, time.Second)
		} else if !more {
			clock.Sleep(ctx, workPause)
		}
	}
}

// Work does one batch of each kind of work, and reports whether more is ready.
func (r *Repairer) Work(ctx context.Context) (more bool, err error) {
	layout := r.cfg.Layout()
	if layout.Map == nil {
		return false, nil
	}
	r.followMap(layout)
	full := r.cfg.Store.Full()
	r.mu.Lock()
	r.peer(r.cfg.Name).full = full
	names := slices.Sorted(maps.Keys(r.peers))
	r.mu.Unlock()
	note := func(again bool, failure error) { more, err = more || again, cmp.Or(err, failure) }
	note(r.followFeed(ctx))
	note(r.sweep(ctx))
	for _, name := range names {
		note(r.payOrLeave(ctx, name))
	}
	return more, err
}

// attend settles keys, and records what is left to do about them. Unless it is patient, it waits for no slow server.
func (r *Repairer) attend(ctx context.Context, keys []wire.BlockKey, patient bool) (errands, error) {
	owed, err := r.settle(ctx, keys, patient)
	if err != nil {
		return nil, err
	}
	if err := r.save(); err != nil {
		return nil, err
	}
	for name, blocks := range owed {
		if err := r.owe(name, blocks); err != nil {
			return nil, err
		}
	}
	return owed, nil
}

func keysOf(blocks []*block) []wire.BlockKey {
	keys := make([]wire.BlockKey, len(blocks))
	for i, b := range blocks {
		keys[i] = b.key
	}
	return keys
}

// feedPace spreads the feed over fewer, larger rounds as servers are added. A round
// calls each of them once, so one server's calls a second do not grow with their number.
func feedPace(servers int) (pause time.Duration, keys int) {
	const most = 50
	others := min(max(servers-1, 1), most)
	return time.Duration(others) * workPause, (others + 1) / 2 * batchKeys
}

// LeastGrace is time for repair to copy a new block, and for those copies to be looked at in turn.
// If collection came sooner, the two could take turns to delete garbage and bring it back.
func LeastGrace(servers int) time.Duration {
	pause, _ := feedPace(servers)
	return 3 * (NewsDelay + pause)
}

func (r *Repairer) followFeed(ctx context.Context) (more bool, err error) {
	now := r.cfg.Clock()
	pause, limit := feedPace(len(r.swept.Servers))
	if now.Sub(r.feedRead).Abs() < pause {
		return false, nil
	}
	news, err := r.cfg.Store.News(pack.Repair, NewsDelay, limit)
	if err == nil && len(news.Keys) > 0 {
		_, err = r.attend(ctx, news.Keys, false)
	}
	if err == nil && news.Through != r.fed {
		err = r.cfg.Store.Pass(pack.Repair, news.Through)
	}
	if err != nil {
		return false, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fed = news.Through
	if more = len(news.Keys) >= limit; !more {
		r.feedRead = now
	}
	return more, nil
}

func (r *Repairer) sweep(ctx context.Context) (more bool, err error) {
	r.mu.Lock()
	more = r.unswept.any()
	r.mu.Unlock()
	if !more {
		return false, nil
	}
	keys, err := r.nextSweep()
	if err == nil {
		_, err = r.attend(ctx, keys, false)
	}
	r.finishSweep(err != nil)
	return true, cmp.Or(err, r.save())
}
