package replica

import (
	"context"
	crand "crypto/rand"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/meta/replica/consensus"
	"vouch/internal/meta/replica/store"
	"vouch/internal/wire"
)

// Nobody waits for a shard's follower, and one large batch costs far less than
// many. So it applies only every few ticks, or once it has this much.
const (
	followerTicks   = 5
	followerEntries = 256
	followerBytes   = 256 << 10
)

// electionTicks is how long a replica that was serving may lack a leader before that is a problem.
const electionTicks = 15

// group ties one consensus.Replica to the disk, the network and its callers.
type group struct {
	id     uint32
	run    *run
	status atomic.Pointer[GroupStatus]
	applier

	// replacing is held to swap the whole state, and shared to read it.
	replacing sync.RWMutex
	readable  atomic.Bool

	// Under the run's lock.
	replica  *consensus.Replica
	touched  bool
	queued   []*request // Commands not yet proposed.
	proposed []*request // In log order.
	barriers barriers
	applies  []*consensus.Apply // Not yet handed to the applier.
	applying bool
	applyDue bool                         // Without waiting for more.
	hasTurn  bool                         // As a follower.
	held     struct{ entries, bytes int } // What applies comes to.
	mark     mark
	offered  *store.Import
	ticks    uint32
	excused  int // Ticks left in which having no leader is an ordinary election.
}

// request is a command, or without one a barrier. It is finished exactly once.
type request struct {
	ctx     context.Context
	command []byte
	at      consensus.Position
	result  any
	err     error
	done    func(result any, err error)
}

func (q *request) finish(err error) { q.done(nil, err) }

func (r *run) addGroup(id uint32, stored consensus.Stored) (g *group, err error) {
	var seed [32]byte
	crand.Read(seed[:])
	g = &group{id: id, run: r}
	g.replica, err = consensus.Restore(consensus.Config{
		Self: r.cfg.Name, Rand: rand.New(rand.NewChaCha8(seed)), Log: r.store.Log(id), Before: r.memories[id],
		RetainBytes: r.cfg.LogBytes, TruncateBytes: r.cfg.LogBytes / 256,
	}, stored, g)
	if err == nil && stored.Members != nil {
		err = g.openMachine()
	}
	if err != nil {
		return nil, err
	}
	g.publish()
	groups := slices.Clone(*r.groups.Load())
	at, _ := slices.BinarySearchFunc(groups, id, compareID)
	r.groups.Store(new(slices.Insert(groups, at, g)))
	return g, nil
}

// touch has the run flush the group.
func (g *group) touch() {
	if !g.touched {
		g.touched = true
		g.run.touched = append(g.run.touched, g)
	}
}

func (g *group) enqueue(q *request) {
	if q.command == nil {
		g.barriers.queued = append(g.barriers.queued, q)
	} else {
		g.queued = append(g.queued, q)
	}
	g.touch()
}

func (g *group) tick(placement consensus.Placement, aside bool) {
	// Requests outlast the moment between two terms, which is all that a
	// peer's restart costs, but not a second tick without leadership.
	deposed := !g.replica.Leads() && g.status.Load().Leader != g.run.cfg.Name
	g.excused = max(0, g.excused-1)
	g.ticks++ // Groups take turns, or a burst of applying would hold up the commits that this server leads.
	g.hasTurn = g.hasTurn && g.applies != nil || (g.ticks+g.id)%followerTicks == 0
	g.applyDue = g.applyDue || g.id == wire.ControlGroup || g.replica.Problem() != ""
	g.barriers.dismount() // Their entry may be behind a slow disk or link.
	g.replica.Tick(placement, aside)
	g.replica.Flush()
	if g.publish(); deposed {
		g.refuse(&g.proposed)
		g.refuse(&g.barriers.confirmed)
	}
	g.touch()
}

func (g *group) flush() {
	g.replica.Flush()
	status := g.replica.Status()
	if status.Leader != g.status.Load().Leader {
		g.publish()
	}
	g.samplePace(status.Commit)
	g.barriers.keepTo(status.Term, g.replica.Leads())
	if !g.replica.Leads() {
		g.refuse(&g.queued)
		g.refuse(&g.barriers.queued)
	}
	if g.queued != nil && g.replica.Accepting() {
		g.propose()
	}
	if g.replica.Leading() && (g.run.asking || !g.run.expecting.Load()) && g.barriers.ask() {
		g.replica.Confirm(g.barriers.round)
	}
	g.replica.Flush()
	g.startApplying(status.Applied)
	g.touched = false
}

func (g *group) propose() {
	queued := slices.DeleteFunc(g.queued, func(q *request) bool {
		err := q.ctx.Err()
		if err != nil {
			q.finish(err)
		}
		return err != nil
	})
	if g.queued = nil; len(queued) == 0 {
		return
	}
	commands := make([][]byte, len(queued))
	for i, q := range queued {
		commands[i] = q.command
	}
	at, err := g.replica.Propose(commands)
	if err != nil {
		for _, q := range queued {
			q.finish(g.run.unavailable(g.id, g.run.cfg.Name, err.Error()))
		}
		return
	}
	if len(g.proposed) > 0 && g.proposed[len(g.proposed)-1].at.Index >= at.Index {
		g.refuse(&g.proposed) // From an earlier term, and overwritten since.
	}
	if g.mark.index == 0 {
		g.mark = mark{index: at.Index, proposed: time.Now()}
	}
	for _, q := range queued {
		q.at = at
		at.Index++
	}
	if g.proposed = append(g.proposed, queued...); g.id != wire.ControlGroup { // Leases wait for no disk.
		g.barriers.ride(queued[0].at.Index)
	}
}

func (g *group) refuse(requests *[]*request) {
	for _, q := range *requests {
		q.finish(g.unavailable())
	}
	*requests = nil
}

// abandon fails every request, once the run is over.
func (g *group) abandon() {
	b := &g.barriers
	for _, q := range slices.Concat(g.queued, g.proposed, b.queued, b.riding, b.asking, b.confirmed) {
		q.finish(g.run.unavailable(g.id, "", closing))
	}
}

func (g *group) unavailable() error {
	status := g.status.Load()
	if status.Problem != "" && status.Leader == "" {
		return g.run.unavailable(g.id, "", status.Problem)
	}
	if status.Leader == "" {
		return g.run.unavailable(g.id, "", "is electing a leader")
	}
	return g.run.unavailable(g.id, status.Leader, "is not serving here; its leader is "+status.Leader)
}

func (g *group) publish() {
	s := g.replica.Status()
	status := &GroupStatus{g.id, s.Leader, s.Members.GetVoters(), s.Members.GetLearners(), s.Term, s.Commit, s.Applied, notHosted}
	if s.Hosted {
		switch status.Problem = g.replica.Problem(); {
		case status.Problem == "":
			g.excused = electionTicks
		case g.excused > 0 && s.CaughtUp && s.Leader == "":
			status.Problem = ""
		}
	}
	if s.CaughtUp {
		g.readable.Store(true)
	}
	g.status.Store(status)
}

// Send implements consensus.Effects.
func (g *group) Send(to string, m *wire.RaftMessage) {
	m.Group = g.id
	g.run.linkTo(to).add(m)
}

// Write implements consensus.Effects.
func (g *group) Write(w *consensus.Write) {
	write := groupWrite{group: g, Write: w}
	if w.Install != nil {
		write.snapshot, g.offered = g.offered, nil
	}
	g.run.writes = append(g.run.writes, write)
}

// Apply implements consensus.Effects.
func (g *group) Apply(a *consensus.Apply) {
	g.applies = append(g.applies, a)
	for _, e := range a.Entries {
		g.held.entries++
		g.held.bytes += len(e.Data)
		g.applyDue = g.applyDue || consensus.Command(e) == nil // Elections and moves wait for these.
	}
	// A machine must hear at once that it no longer leads.
	g.applyDue = g.applyDue || g.status.Load().Leader == g.run.cfg.Name || g.held.entries >= followerEntries || g.held.bytes >= followerBytes
}

// Confirmed implements consensus.Effects.
func (g *group) Confirmed(round, index uint64) { g.barriers.confirm(round, index) }

// startApplying starts the group's next job, with the requests that it ends.
func (g *group) startApplying(applied uint64) {
	hurried := g.applyDue || g.replica.Leads() || len(g.proposed) > 0
	if !g.applying && g.applies != nil && (hurried || g.hasTurn) {
		job := applyJob{group: g, applies: g.applies}
		for _, a := range job.applies {
			if len(a.Entries) > 0 {
				job.requests = append(job.requests, takeUpTo(&g.proposed, a.Entries[len(a.Entries)-1].GetIndex())...)
			}
		}
		g.applies, g.applying, g.applyDue, g.hasTurn = nil, true, false, false
		switch {
		case job.requests != nil && g.held.bytes < smallJobBytes:
			g.run.due = append(g.run.due, job)
		case !hurried:
			g.run.unhurried = append(g.run.unhurried, job)
		default:
			g.run.startInTurn(0, job)
		}
		g.held.entries, g.held.bytes = 0, 0
	}
	for _, q := range g.barriers.passed(applied) {
		q.finish(nil)
	}
}

func takeUpTo(requests *[]*request, index uint64) (taken []*request) {
	n := 0
	for n < len(*requests) && (*requests)[n].at.Index <= index {
		n++
	}
	taken, *requests = (*requests)[:n:n], (*requests)[n:]
	return taken
}

func (g *group) finishApplying(job applyJob) {
	g.applying = false
	for _, a := range job.applies {
		g.replica.Applied(a)
	}
	g.touch()
}
