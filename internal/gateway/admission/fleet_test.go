package admission

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	gateways, shards, folders = 8, 4, 400
	roundTrip                 = 20 * time.Millisecond
	saveBytes                 = 128 << 10
	capacity                  = 800 // Commits a second, at whichever is the limit.
)

// fleet is a model, in virtual time, of gateways that share shards and folders. Each folder has six members on each of two gateways.
type fleet struct {
	now      time.Time
	events   events
	gateways [gateways]gateway
	shards   [shards]queue
	oneWay   bool          // Authors and members are on different gateways, so only the relay can hold a folder back.
	slow     time.Duration // What the first gateway adds to each relay that it takes in.

	committed [folders]int
	acks      []time.Duration // From each save.
	lateness  []time.Duration // From each acknowledgment to each member.
	quiet     []time.Duration // From each save in a folder that is not flooded, after the first two seconds.
}

type gateway struct {
	line                   Line[int]
	shards                 [shards]*Shard
	peers                  [gateways]*Peer
	processor, link, inlet queue // The last takes in relays.
	devices                [60]struct {
		Receiver
		queue
	}
}

// queue serves one piece of work in each interval, in order.
type queue struct {
	each time.Duration
	free time.Time
}

type event struct {
	at time.Time
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at.Before(e[j].at) }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }
func (e *events) Pop() (last any) {
	last, *e = (*e)[len(*e)-1], (*e)[:len(*e)-1]
	return last
}

func (f *fleet) after(d time.Duration, do func()) { heap.Push(&f.events, event{f.now.Add(d), do}) }

func (f *fleet) serve(q *queue, then func()) {
	q.free = f.now.Add(max(q.free.Sub(f.now), 0) + q.each)
	f.after(q.free.Sub(f.now), then)
}

// decide tells half of a commit's time at its shard. A real one waits out a batch, and is told the length of its own.
func (f *fleet) decide(shard int, then func(deciding time.Duration)) {
	came := f.now
	f.serve(&f.shards[shard], func() { then(f.now.Sub(came) / 2) })
}

// newFleet gives all but one kind of resource twenty times the capacity.
func newFleet(limit string) *fleet {
	each := func(name string, servers, piecesEach int) queue {
		interval := time.Duration(servers) * time.Second / time.Duration(capacity*piecesEach)
		if name != limit {
			interval /= 20
		}
		return queue{each: interval}
	}
	f := &fleet{now: time.Unix(1e9, 0)}
	for i := range f.gateways {
		g := &f.gateways[i]
		g.line.Limit, g.processor, g.link = Deliveries(), each("gateways", gateways, 1), each("links", gateways, 12)
		for s := range g.shards {
			g.shards[s], f.shards[s] = NewShard(), each("shards", shards, 1)
		}
		g.inlet = each("relays", gateways, 1)
		for p := range g.peers {
			g.peers[p] = NewPeer()
		}
		for d := range g.devices {
			g.devices[d].queue = each("devices", gateways*len(g.devices), 12)
		}
	}
	return f
}

// save takes a commit through its own gateway's line and the shard, and beside that its relay through the other's line.
func (f *fleet) save(folder, side int, isQuiet bool) {
	a, b := folder%gateways, (folder+1+folder/gateways%(gateways-1))%gateways
	if f.oneWay {
		a, b = a|1, b&^1
	} else if side == 1 {
		a, b = b, a
	}
	began, own, other, shard := f.now, &f.gateways[a], &f.gateways[b], folder/gateways%shards
	relay := Relay{own.peers[b], 6 * saveBytes}
	here, there := &Ticket{Work: Work{Bytes: 6 * saveBytes, Shard: own.shards[shard], Ops: 1, Relays: []Relay{relay}}}, &Ticket{Work: Work{Bytes: relay.Bytes}}
	if f.oneWay {
		here.Bytes = 1
	}
	var acknowledged time.Time
	awaited := 2 // The content, and the update.
	arrive := func() {
		if awaited--; awaited == 0 {
			f.deliver(other, folder, began, acknowledged, isQuiet)
		}
	}
	carry := func() {
		debt, delay := own.line.Owe(f.now, here, relay), time.Duration(0)
		if b == 0 {
			delay = f.slow
		}
		f.after(delay, func() {
			f.serve(&other.inlet, func() {
				there.OnTurn = func() {
					f.after(0, func() { own.line.Settle(f.now, debt, true) })
					f.after(RelayHold, func() { other.line.Leave(f.now, there) })
				}
				other.line.Join(f.now, folder, there)
				arrive()
			})
		})
	}
	here.OnTurn = func() {
		f.after(roundTrip, func() {
			f.serve(&own.processor, func() {
				carry()
				f.decide(shard, func(deciding time.Duration) {
					f.committed[folder]++
					if acknowledged, f.acks = f.now, append(f.acks, f.now.Sub(began)); !f.oneWay {
						f.deliver(own, folder, began, acknowledged, isQuiet)
					}
					own.line.Commit(f.now, here, deciding)
					arrive()
				})
			})
		})
	}
	own.line.Join(f.now, folder, here)
}

func (f *fleet) deliver(g *gateway, folder int, began, acknowledged time.Time, isQuiet bool) {
	for member := range 6 {
		device := &g.devices[(folder/gateways*6+member)%len(g.devices)]
		sent := g.line.Send(f.now, folder, &device.Receiver, Work{Bytes: saveBytes}, 4*time.Second)
		answered := false
		f.after(g.line.Due(), func() {
			if !answered {
				g.line.Overdue(f.now, sent)
			}
		})
		f.serve(&g.link, func() {
			f.serve(&device.queue, func() {
				if f.lateness = append(f.lateness, f.now.Sub(acknowledged)); isQuiet {
					f.quiet = append(f.quiet, f.now.Sub(began))
				}
				f.after(roundTrip, func() {
					answered = true
					g.line.Sending(f.now, g.line.held, max(g.processor.free.Sub(f.now), 0))
					g.line.Arrive(f.now, sent, Unqueued(roundTrip, saveBytes))
				})
			})
		})
	}
}

// play offers a quarter of the capacity to all folders, and ten times it to the first so many.
func (f *fleet) play(seconds, flooded int) {
	random, end := rand.New(rand.NewPCG(1, 2)), f.now.Add(time.Duration(seconds)*time.Second)
	settled := f.now.Add(2 * time.Second)
	var offer func(rate, among int)
	offer = func(rate, among int) {
		folder := random.IntN(among)
		f.save(folder, random.IntN(2), folder >= flooded && f.now.After(settled))
		f.after(time.Duration(random.ExpFloat64()*float64(time.Second)/float64(rate)), func() { offer(rate, among) })
	}
	offer(capacity/4, folders)
	if flooded > 0 {
		offer(10*capacity, flooded)
	}
	f.runUntil(end)
}

func (f *fleet) runUntil(end time.Time) {
	for f.now.Before(end) {
		next := heap.Pop(&f.events).(event)
		f.now = next.at
		next.do()
	}
}

func p99(times []time.Duration) time.Duration {
	slices.SortFunc(times, cmp.Compare)
	return times[len(times)*99/100]
}

func TestTenTimesTheCapacityIsCarriedFairlyAndOnTimeAtEachLimit(t *testing.T) {
	const seconds = 10
	// Each device has a queue of its own, so with short queues some are idle.
	for limit, percent := range map[string]int{"links": 90, "gateways": 90, "shards": 90, "devices": 80} {
		t.Run(limit, func(t *testing.T) {
			f, total := newFleet(limit), 0
			f.play(seconds, folders)
			for _, commits := range f.committed {
				total += commits
			}
			t.Log(total, p99(f.lateness), slices.Min(f.committed[:]))
			require.Greater(t, total, capacity*seconds*percent/100)
			require.Less(t, p99(f.lateness), 500*time.Millisecond)
			require.Greater(t, slices.Min(f.committed[:]), total/folders/2)
		})
	}
}

func TestAFloodInAFewFoldersDelaysNoOthers(t *testing.T) {
	for _, limit := range []string{"links", "gateways", "shards"} {
		t.Run(limit, func(t *testing.T) {
			f := newFleet(limit)
			f.play(5, gateways)
			t.Log(len(f.quiet), p99(f.quiet))
			require.Greater(t, len(f.quiet), 12*3*capacity/4*9/10)
			require.Less(t, p99(f.quiet), 300*time.Millisecond)
		})
	}
}

func TestAGatewayThatIsOnlySlowDelaysNoAcknowledgment(t *testing.T) {
	f := newFleet("")
	f.slow = 300 * time.Millisecond
	f.play(5, 0)
	require.Less(t, p99(f.acks), 2*roundTrip)
}

func TestAFullGatewayHoldsBackCommitsElsewhere(t *testing.T) {
	const seconds = 10
	for _, flooded := range []int{folders, gateways} {
		f := newFleet("links")
		f.oneWay = true
		f.play(seconds, flooded)
		require.Greater(t, len(f.acks), capacity*seconds*9/10)
		require.Less(t, p99(f.lateness), 500*time.Millisecond)
		require.Less(t, p99(append(f.quiet, 0)), 300*time.Millisecond)
	}
}
