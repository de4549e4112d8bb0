package replica

import (
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"vouch/internal/meta/kv"
	"vouch/internal/meta/replica/consensus"
	"vouch/internal/meta/replica/store"
	"vouch/internal/stack"
)

// Applying jobs in turn wakes no other thread, and their results share packets. That
// suits small ones, and only for so long.
const (
	smallJobBytes = 64 << 10
	longestTurn   = 2 * time.Millisecond
	// A follower's jobs take turns so as to leave processors free: Go looks at the network only when one is.
	longestFollowerTurn = consensus.TickInterval
)

// txBytes of changes end a transaction. Tiny entries can write a lot, and their results are held as long.
const txBytes = 8 << 20

// applier holds a group's Machine. One job at a time uses it, except that the
// log writer replaces it when the replica has nothing to apply.
type applier struct {
	machine Machine
	leading bool
}

type applyJob struct {
	group    *group
	applies  []*consensus.Apply
	requests []*request // In log order.
}

func (job *applyJob) fail(err error) {
	for _, q := range job.requests {
		q.finish(err)
	}
}

// startInTurn runs different groups' jobs one after another, and those that are left after a turn side by side.
func (r *run) startInTurn(turn time.Duration, jobs ...applyJob) {
	if len(jobs) > 0 {
		r.tasks.Go(func() { r.applyInTurn(turn, jobs) })
	}
}

func (r *run) applyInTurn(turn time.Duration, jobs []applyJob) {
	stack.Reserve()
	began := time.Now()
	for i := range jobs {
		if i > 0 && time.Since(began) > turn {
			for _, job := range jobs[i:] {
				r.startInTurn(0, job)
			}
			jobs = jobs[:i]
			break
		}
		g := jobs[i].group
		if err := g.runJob(&jobs[i]); err != nil {
			r.stop(fmt.Errorf("group %d: %w", g.id, err))
			jobs[i].fail(r.unavailable(g.id, "", closing))
		}
	}
	r.cfg.Idle()
	r.act(func() {
		for _, job := range jobs {
			job.group.finishApplying(job)
		}
	})
}

// runJob applies entries in as few batches as changes of leadership allow.
// It leaves in the job the requests that it has not finished.
func (g *group) runJob(job *applyJob) error {
	var entries []*pb.Entry
	caughtUp := false
	for i, a := range job.applies {
		entries, caughtUp = append(entries, a.Entries...), caughtUp || a.CaughtUp
		if a.Leading == g.leading && i < len(job.applies)-1 {
			continue
		}
		if !a.Leading {
			g.setLeading(false)
		}
		var ended []*request
		later := job.requests
		if len(entries) > 0 {
			ended = takeUpTo(&later, entries[len(entries)-1].GetIndex())
			if err := g.applyEntries(entries, ended, caughtUp); err != nil {
				return err
			}
		}
		g.setLeading(a.Leading)
		for _, q := range ended {
			q.done(q.result, q.err)
		}
		entries, job.requests = nil, later
	}
	return nil
}

func (g *group) applyEntries(entries []*pb.Entry, requests []*request, caughtUp bool) (err error) {
	for len(entries) > 0 && err == nil {
		if err = context.Cause(g.run.ctx); err == nil {
			entries, err = g.applySome(entries, &requests, caughtUp)
		}
	}
	return err
}

// applySome applies one transaction's worth of entries, and returns the rest.
func (g *group) applySome(entries []*pb.Entry, requests *[]*request, caughtUp bool) (rest []*pb.Entry, _ error) {
	tx := g.run.store.Begin(g.id)
	defer tx.Close()
	results := make([]any, 0, len(entries))
	for i, e := range entries {
		if tx.Size() >= txBytes {
			entries, rest = entries[:i], entries[i:]
			break
		}
		var result any
		if command := consensus.Command(e); command != nil {
			var err error
			if result, err = g.machine.Apply(tx, e.GetIndex(), command); err != nil {
				return nil, fmt.Errorf("apply entry %d: %w", e.GetIndex(), err)
			}
			results = append(results, result)
		} else if members := consensus.MembersAfter(e); members != nil {
			tx.SetMembers(members)
		}
		for _, q := range takeUpTo(requests, e.GetIndex()) {
			if q.at == consensus.PositionOf(e) {
				q.result = result
			} else { // Another leader's entry took its place.
				q.err = g.unavailable()
			}
		}
	}
	if err := tx.Commit(entries[0].GetIndex(), consensus.PositionOf(entries[len(entries)-1])); err != nil {
		return nil, err
	}
	if caughtUp && rest == nil {
		g.readable.Store(true)
	}
	if len(results) > 0 {
		g.run.metrics.applied.Add(float64(len(results)))
		g.machine.Applied(results)
	}
	return rest, nil
}

func (g *group) setLeading(leading bool) {
	if leading != g.leading {
		g.leading = leading
		g.machine.Leading(leading)
	}
}

func (g *group) openMachine() error {
	state := g.run.store.View(g.id)
	defer state.Close()
	machine, err := g.run.cfg.OpenMachine(g.id, state)
	if err == nil {
		g.machine = machine
	}
	return err
}

func (g *group) closeMachine() {
	if g.machine != nil {
		g.setLeading(false)
		g.machine.Close()
		g.machine = nil
	}
}

// withdraw waits for the last readers, before the state is deleted or closed.
func (g *group) withdraw() {
	g.closeMachine()
	g.replacing.Lock()
	defer g.replacing.Unlock()
	g.readable.Store(false)
}

func (g *group) install(snapshot *store.Import) error {
	defer snapshot.Discard()
	g.closeMachine()
	g.replacing.Lock()
	defer g.replacing.Unlock()
	if err := snapshot.Install(); err != nil {
		return err
	}
	g.run.metrics.snapshots.Inc()
	return g.openMachine()
}

func (g *group) view(read func(kv.Reader) error) error {
	g.replacing.RLock()
	defer g.replacing.RUnlock()
	if !g.readable.Load() || g.run.store.Err() != nil {
		return g.unavailable()
	}
	state := g.run.store.View(g.id)
	defer state.Close()
	err := read(state)
	if failure := g.run.store.Err(); failure != nil {
		return g.run.unavailable(g.id, "", failure.Error())
	}
	return err
}
