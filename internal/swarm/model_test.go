package swarm

import (
	"cmp"
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"

	"vouch/internal/wire"
)

// A model of an office, in which each member runs a Member and a Giver. Every message crosses its sender's link
// and then its receiver's, packet by packet and first come, first served. Nothing is lost, and there is no TCP.

const (
	gigabit      = 118e6 // Bytes of content a second.
	lanDelay     = 2 * time.Millisecond
	wanDelay     = 12 * time.Millisecond
	messageBytes = 200
	// uploadLanes blocks go up side by side on a fast link, and arrive together.
	uploadLanes = 4
	// A real link would drop a packet that waited for over bufferTime.
	bufferTime = 50 * time.Millisecond
)

type scenario struct {
	members, blocks      int
	window               int     // How many blocks a member wants at once.
	liars, leavers, slow float64 // Shares of the members.
	stalling             float64 // These answer nothing.
	wanting              float64 // Zero is all.
	shrunk               float64 // Every rate is divided by this, if it is set.
	siteRate             float64 // Zero is a gigabit.
	cacheRate            float64 // Zero is no cache.
	noNeighbours, old    bool    // An old file is there from the start.
	seed                 uint64
}

type result struct {
	last     time.Duration // Of the members whose own link is sound.
	copies   float64       // Over the office's link.
	messages float64       // For each piece that a member got.
	overflow float64       // The share of packets, on sound links, that waited for over bufferTime.
}

type pipe struct {
	rate float64
	free time.Duration
}

type event struct {
	at time.Duration
	n  int
	do func()
}

type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].n < e[j].n
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

type office struct {
	scenario
	elapsed   time.Duration
	events    events
	link      pipe
	ledger    Ledger
	nodes     map[string]*node
	listening []*wire.Source
	keys      []wire.BlockKey

	posted, unfinished, entered, messages, packets, overflowed int
}

type node struct {
	*office
	Member
	self                             *wire.Source
	near                             []*wire.Source
	giver                            Giver[*node]
	up, down                         pipe
	has                              map[wire.BlockKey]bool
	unasked                          map[wire.BlockKey]Pieces
	announced, begun, asked          int
	lies, stalls, gone, idle, unwell bool
}

func (o *office) now() time.Time { return time.Unix(1e9, 0).Add(o.elapsed) }

func (o *office) after(d time.Duration, do func()) {
	o.posted++
	heap.Push(&o.events, event{o.elapsed + d, o.posted, do})
}

func (o *office) timeOf(bytes int, rate float64) time.Duration {
	return time.Duration(float64(time.Second) * float64(bytes) / rate * max(o.shrunk, 1))
}

func (o *office) cross(p *pipe, bytes int) time.Duration {
	if o.packets++; p.free-o.elapsed > bufferTime && p.rate >= gigabit {
		o.overflowed++
	}
	p.free = max(p.free, o.elapsed) + o.timeOf(bytes, p.rate)
	return p.free - o.elapsed
}

func (o *office) send(from *pipe, to *node, bytes int, arrived func()) {
	for most := int(8 * PieceBytes / max(o.shrunk, 1)); bytes > 0; bytes -= most { // About 4 ms of a link.
		packet, last := min(bytes, most), bytes <= most
		o.after(o.cross(from, packet), func() {
			if wait := o.cross(&to.down, packet); last {
				to.later(wait+lanDelay, arrived)
			}
		})
	}
}

func (n *node) later(d time.Duration, do func()) {
	n.after(d, func() {
		if !n.gone {
			do()
			n.act()
		}
	})
}

func (n *node) got(key wire.BlockKey, pieces Pieces) {
	if n.Got(n.now(), key, pieces) {
		n.act()
		n.End(key, wire.SiteNote_HAS)
		if n.has[key] = true; !n.unwell && len(n.has) == n.scenario.blocks {
			n.unfinished--
		}
	}
}

// bring asks for the oldest block's pieces first, and for a share of what the site's link carries in a few round trips, as package pacer does.
func (n *node) bring() {
	window := int(5 * wanDelay / n.timeOf(PieceBytes, min(n.link.rate, n.down.rate)))
	for _, key := range n.keys {
		for n.unasked[key] != 0 && !n.has[key] && n.asked < max(window, 1) {
			piece := n.unasked[key].run(max(window/5, 1), 0)
			n.unasked[key], n.asked, n.entered = n.unasked[key]&^piece, n.asked+piece.Count(), n.entered+piece.Count()
			n.later(n.cross(&n.up, messageBytes)/4+2*wanDelay, func() {
				n.send(&n.link, n, piece.Count()*PieceBytes, func() { n.asked -= piece.Count(); n.got(key, piece); n.bring() })
			})
		}
	}
}

func (n *node) hear(from *node, news *wire.SiteNews) {
	for range news.Taken {
		n.giver.End(n.now(), from)
	}
	for _, question := range n.Heard(n.now(), IDOf(from.self), news) {
		key, state := KeyOf(question), wire.SiteNote_LACKS
		if n.has[key] {
			state = wire.SiteNote_HAS
		} else if n.self.Cache {
			n.Want(n.now(), Need{Key: key, Size: wire.BlockSize, Alone: true}, nil)
		}
		n.Answer(IDOf(from.self), key, state)
	}
}

func (n *node) do(step Step) {
	other := n.nodes[step.Peer.Name]
	n.messages++
	if other != nil && other.gone { // Without a word, so it is found out by its silence.
		n.later(2*time.Second, func() { n.Gone(n.now(), step.Peer, time.Minute) })
	}
	switch step.Verb {
	case Tell:
		n.send(&n.up, other, messageBytes, func() { other.hear(n, step.News) })
	case Take:
		over := false
		took := func(came bool) {
			if !over {
				n.Took(n.now(), step, came, !other.gone)
			}
			over = true
		}
		if other.unwell || other.stalls {
			n.later(4*time.Second, func() { took(false) })
		}
		n.send(&n.up, other, messageBytes, func() { other.give(n, step, took) })
	case Pass:
		n.messages--
		n.deliver(other, step, func(bool) { other.Streamed(n.now(), IDOf(n.self), step.Pieces) })
	case Seek:
		step.Request.Asker = n.self
		n.after(wanDelay, func() {
			if answer := n.ledger.Seek(n.now(), step.Request, n.listening); step.Request.Turn != wire.SeekRequest_OVER {
				n.later(wanDelay, func() { n.Sought(n.now(), step, answer) })
			}
		})
	case Bring:
		n.unasked[step.Key] = step.Pieces
		n.bring()
	case Blame:
	}
}

func (n *node) give(to *node, step Step, took func(came bool)) {
	if n.stalls {
		return
	}
	n.giver.Add(&Gift[*node]{To: to, Begin: func() { n.deliver(to, step, took) }})
}

func (n *node) deliver(to *node, step Step, took func(came bool)) {
	if wait := max(to.down.free, n.up.free) - n.elapsed; wait > 4*bufferTime { // As TCP would.
		n.later(wait/2, func() { n.deliver(to, step, took) })
		return
	}
	n.send(&n.up, to, step.Pieces.Count()*PieceBytes, func() {
		if n.lies {
			to.Shun(n.now(), IDOf(n.self), time.Hour)
		} else {
			to.got(step.Key, step.Pieces)
		}
		took(!n.lies)
	})
}

func (n *node) act() {
	for ; n.begun < n.announced && len(n.wants) < n.window; n.begun++ {
		n.Want(n.now(), Need{Key: n.keys[n.begun], Size: wire.BlockSize, Fresh: !n.old, Share: !n.old, First: n.begun == 0}, n.near)
	}
	n.giver.Next(n.now(), n.Feeds(n.now()))
	n.Load = n.giver.Load(n.now())
	for _, step := range n.Next(n.now()) {
		n.do(step)
	}
}

func (n *node) tick() { n.later(Tick, n.tick) }

func (o *office) join(name string, rate float64, gifts int) *node {
	n := &node{office: o, self: &wire.Source{Name: name}, giver: Giver[*node]{AtOnce: gifts}, up: pipe{rate: rate}, down: pipe{rate: rate}, unasked: map[wire.BlockKey]Pieces{}, has: map[wire.BlockKey]bool{}}
	n.MayPass = func(ID, uint64) bool { return !n.stalls }
	n.Random.Seed(o.seed, uint64(len(o.nodes)))
	n.later(time.Duration(n.Random.Uint64()%uint64(Tick)), n.tick)
	o.nodes[name] = n
	return n
}

func (o *office) staff(random *rand.Rand) {
	var caches []*wire.Source
	if o.cacheRate > 0 {
		cache := o.join("cache", o.cacheRate, CacheGifts)
		cache.self.Cache, cache.unwell, caches = true, true, append(caches, cache.self)
	}
	blockTime, lanes := o.timeOf(wire.BlockSize, gigabit), uploadLanes
	if o.shrunk > 1 {
		lanes = 1
	}
	for range o.members {
		n := o.join(fmt.Sprint("device", random.Uint64()), gigabit, DeviceGifts)
		n.lies, n.stalls, n.idle = random.Float64() < o.liars, random.Float64() < o.stalling, o.wanting > 0 && random.Float64() > o.wanting
		if random.Float64() < o.slow {
			n.up.rate, n.down.rate, n.unwell = gigabit/10, gigabit/10, true
		}
		if random.Float64() < o.leavers {
			n.unwell = true
			o.after(time.Duration(random.Int64N(int64(blockTime)*int64(o.blocks))), func() { n.gone = true })
		}
		if !o.noNeighbours {
			n.self.Address, o.listening = "here", append(o.listening, n.self)
		}
		if n.idle {
			continue
		} else if !n.unwell {
			o.unfinished++
		}
		for i := range o.blocks {
			at := time.Duration(random.Int64N(int64(time.Millisecond)))
			if !o.old {
				at += time.Duration((i/lanes+1)*lanes)*blockTime + 2*wanDelay
			}
			n.later(at, func() { n.announced++ })
		}
	}
	for _, n := range o.nodes {
		n.near = append(Neighbours(n.self.Name, o.listening), caches...)
	}
}

// run times a file from the first byte of its upload, at a gigabit.
func (s scenario) run() result {
	o := &office{scenario: s, nodes: map[string]*node{}, link: pipe{rate: cmp.Or(s.siteRate, gigabit)}}
	for i := range s.blocks {
		o.keys = append(o.keys, wire.BlockKey{Hash: wire.Sum(fmt.Append(nil, i))})
	}
	for o.staff(rand.New(rand.NewPCG(s.seed, 0))); o.unfinished > 0 && o.elapsed < 150*time.Second; {
		next := heap.Pop(&o.events).(event)
		o.elapsed = next.at
		next.do()
	}
	pieces := float64(s.blocks * BlockPieces)
	return result{o.elapsed, float64(o.entered) / pieces, float64(o.messages) / pieces / float64(s.members), float64(o.overflowed) / float64(o.packets)}
}
