package replica

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/meta/replica/consensus"
	"vouch/internal/meta/replica/store"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// A read or a write that takes stuckTicks makes the server unready.
	stuckTicks     = 30
	scrubPause     = time.Hour
	complaintTicks = 50

	closing = "the metadata store is closing"
)

// run is the host between one opening of its store and the next failure. To its
// peers, each run is a restart.
//
// One lock guards every consensus.Replica, and its holder never waits for the disk or
// the network. Whoever has news takes it and acts, since handing over would wake a
// thread. One goroutine writes logs for all groups, and others apply.
type run struct {
	*Host
	id      uint64
	store   *store.Store
	ctx     context.Context
	stop    context.CancelCauseFunc
	stopped <-chan struct{}
	batches chan []groupWrite
	sending chan struct{} // Limits the snapshots being sent.

	groups   atomic.Pointer[[]*group] // By id.
	placedBy atomic.Pointer[layout]
	stuck    atomic.Bool
	copied   time.Time // When the writer last copied the store aside.

	tasks    sync.WaitGroup
	outgoing rpc.Gatherer

	arrivalsMu sync.Mutex
	arrivals   []arrival

	mu         sync.Mutex
	touched    []*group
	writes     []groupWrite
	due        []applyJob // Small ones that somebody waits for.
	unhurried  []applyJob // Those of followers that are keeping up.
	asking     bool       // Barriers wait no longer for a Submit, in this flush.
	writing    bool
	writeTicks int
	standing   consensus.Standing
	aside      bool
	unready    int                      // Ticks in a row.
	reach      map[string]time.Duration // Each server's, this one included.
	links      map[string]*link
}

type groupWrite struct {
	group *group
	*consensus.Write
	snapshot *store.Import
}

func newRun(ctx context.Context, h *Host, st *store.Store) *run {
	r := &run{
		Host: h, id: rand.Uint64() | 1, store: st, batches: make(chan []groupWrite, 1),
		sending: make(chan struct{}, 3), links: map[string]*link{}, reach: map[string]time.Duration{},
	}
	r.ctx, r.stop = context.WithCancelCause(ctx)
	r.stopped = r.ctx.Done()
	r.groups.Store(&[]*group{})
	return r
}

// join counts the caller as using the store, unless the run is over. The caller
// then owes a call of tasks.Done.
func (r *run) join() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() == nil {
		r.tasks.Add(1)
		return true
	}
	return false
}

// act calls do under the lock, and carries out what that caused. It reports false if the run is over.
func (r *run) act(do func()) bool {
	defer r.outgoing.Flush()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return false
	}
	defer func() {
		if cause := recover(); cause != nil {
			failure, ok := cause.(consensus.ReadError)
			if !ok {
				panic(cause)
			}
			r.stop(failure)
		}
	}()
	do()
	r.flush()
	return true
}

func (r *run) lookUp(id uint32) *group {
	groups := *r.groups.Load()
	if i, found := slices.BinarySearchFunc(groups, id, compareID); found {
		return groups[i]
	}
	return nil
}

func compareID(g *group, id uint32) int { return cmp.Compare(g.id, id) }

// serve starts the groups, and ticks them until the run ends.
func (r *run) serve(stored map[uint32]consensus.Stored) error {
	started := r.act(func() {
		for id, s := range stored {
			if _, err := r.addGroup(id, s); err != nil {
				r.stop(fmt.Errorf("group %d: %w", id, err))
				return
			}
		}
		r.tick()
	})
	if !started || r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	r.tasks.Go(r.writeLogs)
	r.tasks.Go(r.watchStore)
	r.tasks.Go(r.scrub)
	r.tasks.Go(r.awaitReadable)
	r.run.Store(r)
	ticker := time.NewTicker(consensus.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			r.act(r.tick)
		case <-r.stopped:
			return context.Cause(r.ctx)
		}
	}
}

func (r *run) close() {
	r.outage.Store(new(closing))
	r.run.Store(nil)
	r.mu.Lock()
	r.stop(nil)
	r.mu.Unlock()
	r.tasks.Wait()
	r.memories = map[uint32]*wire.RaftReport{}
	for _, g := range *r.groups.Load() {
		r.memories[g.id] = g.replica.Memory()
		g.withdraw()
		g.abandon()
	}
	for _, job := range r.due {
		job.fail(r.unavailable(job.group.id, "", closing))
	}
	r.metrics.leading.Set(0)
}

// need returns a group, making an empty replica if there is none.
func (r *run) need(id uint32) *group {
	if g := r.lookUp(id); g != nil {
		return g
	}
	g, err := r.addGroup(id, consensus.Stored{})
	if err != nil {
		panic(consensus.ReadError{Err: err})
	}
	return g
}

func (r *run) tick() {
	if r.writing {
		r.writeTicks++
	}
	r.asking = true
	r.judgePace()
	layout := r.layout.Load()
	r.measureReach(layout)
	for id, placement := range layout.placements {
		if slices.Contains(placement.Servers, r.cfg.Name) {
			r.need(id)
		}
	}
	leading, led := 0, true
	for _, g := range *r.groups.Load() {
		placement := layout.placements[g.id].Near(r.reach)
		placement.Unproven = r.unproven(g.id, placement.Servers)
		g.tick(placement, r.aside)
		status := g.replica.Status()
		if led = led && (!status.Hosted || status.Leader != ""); g.replica.Leads() {
			leading++
		}
	}
	r.metrics.leading.Set(float64(leading))
	r.placedBy.Store(layout)
	r.led.Store(led)
	r.noteReadiness()
}

func (r *run) noteReadiness() {
	err := r.Ready()
	switch {
	case err != nil:
		if r.unready++; r.unready%(20*complaintTicks) == complaintTicks {
			r.cfg.Logger.Warn("metadata is not being served", "why", err)
		}
	case r.unready > 0:
		r.unready = 0
		r.tasks.Go(r.dropReplaced)
	}
}

// flush acts on everything that the last events caused: one message to each
// peer, and one write for all groups.
func (r *run) flush() {
	for _, g := range r.touched {
		g.flush()
	}
	r.touched, r.asking = r.touched[:0], false
	r.startInTurn(longestTurn, r.due...)
	r.startInTurn(longestFollowerTurn, r.unhurried...)
	r.due, r.unhurried = nil, nil
	for _, link := range r.links {
		link.flush()
	}
	if !r.writing && len(r.writes) > 0 {
		r.batches <- r.writes
		r.writes, r.writing, r.writeTicks = nil, true, 0
	}
}

func (r *run) writeLogs() {
	for {
		select {
		case batch := <-r.batches:
			if err := r.write(batch); err != nil {
				r.stop(err)
				return
			}
			r.act(func() {
				r.writing = false
				for _, w := range batch {
					w.group.replica.Written(w.Write)
					w.group.touch()
				}
			})
		case <-r.stopped:
			return
		}
	}
}

func (r *run) write(batch []groupWrite) error {
	writes := make([]store.GroupWrite, 0, len(batch))
	for _, w := range batch {
		if w.Erase {
			if err := r.keepGivenUp(w); err != nil {
				return err
			}
			w.group.withdraw()
		}
		if w.Install != nil {
			// Earlier writes go first: one of them may erase this same group.
			if err := r.store.Write(writes); err != nil {
				return err
			}
			if err := w.group.install(w.snapshot); err != nil {
				return err
			}
			writes = writes[:0]
		}
		writes = append(writes, store.GroupWrite{Group: w.group.id, Write: w.Write})
	}
	began := time.Now()
	err := r.store.Write(writes)
	r.metrics.syncSeconds.Observe(time.Since(began).Seconds())
	return err
}

func (r *run) watchStore() {
	for {
		select {
		case <-time.After(time.Second):
			r.store.CheckPresent()
			r.store.FitCache()
			r.store.SyncApplied()
		case <-r.store.Failed():
			r.stop(r.store.Err())
			return
		case <-r.stopped:
			return
		}
	}
}

func (r *run) scrub() {
	for r.store.Scrub(r.ctx) == nil {
		select {
		case <-time.After(scrubPause):
		case <-r.stopped:
			return
		}
	}
}
