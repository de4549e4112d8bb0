package consensus_test

import (
	"container/heap"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"vouch/internal/meta/replica/consensus"
	"vouch/internal/wire"
)

// world runs one group's real replicas on simulated disks, links and time.
// Everything that happens follows from its seed.
type world struct {
	rand      *rand.Rand
	now       time.Duration
	events    eventQueue
	scheduled int
	nodes     []*node
	placement consensus.Placement
	calm      bool
	cut       map[[2]*node]bool
	forge     func(*wire.RaftReport) // Weakens the gate, to show that the checks notice.
	holdsUp   func(to string, m *wire.RaftMessage) bool
	trace     func(string, ...any)

	misremember func(*wire.RaftReport) // Likewise weakens a Memory.

	history   map[uint64]fact // What applying each index must give.
	leaders   map[uint64]string
	committed uint64 // The highest index applied anywhere.
	commands  uint64
	seen      map[string]int // Counts what the run exercised.
}

type fact struct{ term, state uint64 }

type event struct {
	at    time.Duration
	order int
	do    func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) after(delay time.Duration, do func()) {
	w.scheduled++
	heap.Push(&w.events, event{w.now + delay, w.scheduled, do})
}

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(limit)))
}

// delay is usually short, and now and then long enough to outlast an election.
func (w *world) delay() time.Duration {
	switch roll := w.rand.IntN(200); {
	case w.calm || roll > 20:
		return w.upTo(5 * time.Millisecond)
	case roll > 0:
		return w.upTo(100 * time.Millisecond)
	default:
		return w.upTo(2 * time.Second)
	}
}

func (w *world) named(name string) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.name == name })]
}

type violation string

func (w *world) insist(holds bool, format string, args ...any) {
	if !holds {
		panic(violation(fmt.Sprintf("at %v: ", w.now) + fmt.Sprintf(format, args...)))
	}
}

// image is a disk's contents at one instant.
type image struct {
	consensus.Stored
	log   map[uint64]*pb.Entry
	state uint64 // A hash of every command applied.
}

type node struct {
	*world
	name    string
	founded image
	images  []image // Everything that the disk has ever held, in order.
	synced  int     // A crash keeps this image or a later one.

	replica     *consensus.Replica // Nil while down.
	run         int
	heardRun    map[*node]int
	pausedUntil time.Duration
	held        []func()
	writeDone   time.Duration
	applyDone   time.Duration
	writing     int
	startedAt   uint64            // The world's committed at the start.
	asked       map[uint64]uint64 // The same, at each Confirm.
	offer       image
	memory      *wire.RaftReport // For the next start only.
}

func (n *node) disk() image { return n.images[len(n.images)-1] }

func (n *node) change(edit func(*image)) {
	next := n.disk()
	edit(&next)
	n.images = append(n.images, next)
}

// later runs do in this run of the node, once it is not paused.
func (n *node) later(delay time.Duration, do func()) {
	run := n.run
	n.after(delay, func() {
		switch {
		case n.run != run || n.replica == nil:
		case n.now < n.pausedUntil || n.held != nil:
			if n.held = append(n.held, do); len(n.held) == 1 {
				n.resumeLater(run)
			}
		default:
			do()
			if n.calm || n.rand.IntN(3) > 0 { // Otherwise it shares the next event's flush.
				n.replica.Flush()
				n.check()
			}
		}
	})
}

// resumeLater runs what a pause held up, in order.
func (n *node) resumeLater(run int) {
	n.after(max(0, n.pausedUntil-n.now), func() {
		if n.run != run || n.replica == nil {
			return
		} else if n.now < n.pausedUntil {
			n.resumeLater(run)
			return
		}
		for _, do := range n.held {
			do()
		}
		n.held = nil
		n.replica.Flush()
		n.check()
	})
}

func (n *node) start() {
	if n.replica != nil {
		return
	}
	n.trace("%s starts", n.name)
	n.run++
	n.heardRun, n.asked, n.startedAt = map[*node]int{}, map[uint64]uint64{}, n.committed
	n.writing, n.writeDone, n.applyDone, n.pausedUntil, n.held = 0, 0, 0, 0, nil
	var err error
	n.replica, err = consensus.Restore(consensus.Config{
		Self: n.name, Rand: rand.New(rand.NewPCG(n.rand.Uint64(), 0)), Log: n.readLog, Before: n.memory, TruncateBytes: 500, RetainBytes: 4000,
	}, n.disk().Stored, n)
	n.memory = nil
	n.insist(err == nil, "%s cannot start: %v", n.name, err)
	n.later(n.upTo(consensus.TickInterval), n.tick)
}

func (n *node) tick() {
	n.replica.Tick(n.placement, n.writeDone > n.now+time.Second/2)
	n.later(consensus.TickInterval, n.tick)
}

// crash loses any number of the newest unsynced changes.
func (n *node) crash() {
	n.trace("%s crashes", n.name)
	n.replica = nil
	n.images = n.images[:n.synced+1+n.rand.IntN(len(n.images)-n.synced)]
	n.synced = len(n.images) - 1
	for _, peer := range n.nodes {
		if n.rand.IntN(2) == 0 {
			peer.later(n.delay(), func() { peer.replica.Unreachable(n.name) })
		}
	}
}

func (n *node) replaceDisk(with image) {
	n.images = append(n.images, with)
	n.synced = len(n.images) - 1
}

func (n *node) readLog(from uint64, visit func(*pb.Entry) bool) error {
	log := n.disk().log
	for _, index := range slices.Sorted(maps.Keys(log)) {
		if index >= from && !visit(log[index]) {
			break
		}
	}
	return nil
}

// deliver runs do at a peer, unless the link loses it.
func (n *node) deliver(to *node, do func()) {
	run := n.run
	if n.cut[[2]*node{n, to}] || !n.calm && n.rand.IntN(50) == 0 {
		return
	}
	n.after(n.delay(), func() {
		to.later(0, func() {
			if run >= to.heardRun[n] {
				to.heardRun[n] = run
				do()
			}
		})
	})
}

func (n *node) Send(to string, m *wire.RaftMessage) {
	if n.holdsUp != nil && n.holdsUp(to, m) {
		return
	}
	peer := n.named(to)
	for range 1 + n.rand.IntN(40)/39 {
		m := m.CloneVT()
		if m.Report != nil && n.forge != nil {
			n.forge(m.Report)
		}
		n.deliver(peer, func() { peer.replica.Receive(n.name, m) })
	}
}

func (n *node) Write(w *consensus.Write) {
	n.writing++
	if w.Install != nil {
		offer := n.offer
		n.onDisk(func() {
			n.seen["snapshots"]++
			n.change(func(d *image) { d.Applied, d.Members, d.state = offer.Applied, offer.Members, offer.state })
		})
	}
	var written int
	n.onDisk(func() {
		n.change(func(d *image) { n.store(d, w) })
		written = len(n.images) - 1
	})
	n.onDisk(func() {
		n.synced = written
		n.writing--
		n.replica.Written(w)
	})
}

// onDisk queues a step of the log writer.
func (n *node) onDisk(do func()) {
	n.writeDone = max(n.writeDone, n.now) + 1 + n.delay()/2
	n.later(n.writeDone-n.now, do)
}

func (n *node) store(d *image, w *consensus.Write) {
	if w.Erase {
		n.seen["erasures"]++
		n.insist(w.Record.RemovedBy != nil, "a committed entry was lost: %s holds one that its leader lacks", n.name)
		d.Applied, d.Members, d.state = consensus.Position{}, nil, 0
	}
	d.log = maps.Collect(maps.All(d.log))
	for _, span := range w.Drop {
		maps.DeleteFunc(d.log, func(index uint64, _ *pb.Entry) bool { return span.First <= index && index < span.End })
	}
	for _, e := range w.Entries {
		d.log[e.GetIndex()] = e
	}
	if w.Record != nil {
		d.Record = w.Record
	}
}

func (n *node) Apply(a *consensus.Apply) {
	n.applyDone = max(n.applyDone, n.now) + 1 + n.delay()
	n.later(n.applyDone-n.now, func() {
		n.change(func(d *image) {
			for _, e := range a.Entries {
				n.applyEntry(d, e)
			}
		})
		n.insist(!a.CaughtUp || n.disk().Applied.Index >= n.startedAt, "%s serves stale state", n.name)
		n.replica.Applied(a)
	})
}

func (n *node) applyEntry(d *image, e *pb.Entry) {
	at := consensus.PositionOf(e)
	n.insist(at.Index == d.Applied.Index+1, "%s applies %d after %d", n.name, at.Index, d.Applied.Index)
	d.Applied = at
	for _, b := range consensus.Command(e) {
		d.state = (d.state ^ uint64(b)) * 1099511628211
	}
	members := consensus.MembersAfter(e)
	if members != nil {
		d.Members = members
	}
	got := fact{at.Term, d.state}
	want, known := n.history[at.Index]
	n.insist(!known || got == want, "committed entry %d of term %d was lost: %s applied one of term %d", at.Index, want.term, n.name, at.Term)
	if !known && members != nil {
		n.trace("members are now %v", members)
		n.seen["moves"]++
	}
	n.history[at.Index], n.committed = got, max(n.committed, at.Index)
}

func (n *node) SendSnapshot(to string, leaderTerm uint64) {
	peer, copied, taken := n.named(to), n.disk(), false
	header := &wire.RaftSnapshotHeader{LeaderTerm: leaderTerm, Term: copied.Applied.Term, Index: copied.Applied.Index, Members: copied.Members}
	n.deliver(peer, func() {
		peer.offer = copied
		taken = peer.replica.ReceiveSnapshot(n.name, header)
	})
	n.later(2*n.delay()+20*time.Millisecond, func() { n.replica.SnapshotSent(to, taken) })
}

func (n *node) Confirmed(id, index uint64) {
	n.seen["reads"]++
	n.insist(index >= n.asked[id], "%s confirms a read at %d, after %d was committed", n.name, index, n.asked[id])
}

func (n *node) check() {
	status := n.replica.Status()
	n.insist(!status.CaughtUp || status.Applied >= n.startedAt, "%s serves stale state", n.name)
	if n.replica.Leads() {
		other, known := n.leaders[status.Term]
		n.insist(!known || other == n.name, "%s and %s both lead term %d", other, n.name, status.Term)
		if !known {
			n.trace("%s leads term %d", n.name, status.Term)
		}
		n.leaders[status.Term] = n.name
	}
}

// use proposes and reads, as clients would.
func (n *node) use() {
	n.commands++
	if n.replica.Accepting() {
		_, _ = n.replica.Propose([][]byte{fmt.Append(nil, n.commands)})
	}
	if n.replica.Leading() && n.commands%3 == 0 {
		n.asked[n.commands] = n.committed
		n.replica.Confirm(n.commands)
	}
}
