package swarm

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"vouch/internal/wire"
)

// A model of offices, in which each member runs a Taker and a Giver. Links share their rate evenly among the
// blocks that cross them, and what one cannot use goes to the others. Messages cost only their delay.

const (
	gigabit  = 118e6 // Bytes of content a second.
	lanDelay = 2 * time.Millisecond
	wanDelay = 12 * time.Millisecond
	// uploadLanes blocks go up side by side on a fast link, and arrive together.
	uploadLanes = 4
	moment      = time.Millisecond
)

type scenario struct {
	offices, members, blocks int
	window                   int     // How many blocks a member wants at once.
	liars, leavers, slow     float64 // Shares of the members.
	stalling                 float64 // These answer nothing.
	wanting                  float64 // Zero is all.
	shrunk                   float64 // Every rate is divided by this, if it is set.
	siteRate                 float64 // Zero is a gigabit.
	cacheRate                float64 // Zero is no cache.
	noNeighbours, old        bool    // An old file is there from the start.
	seed                     uint64
}

type result struct {
	last   time.Duration // Of the members whose own link is sound.
	copies float64       // Over the busiest office's link.
}

type pipe struct {
	rate, left float64
	flows      int
}

type flow struct {
	from, to   *pipe
	left, rate float64
	done       func()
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
	elapsed time.Duration
	events  events
	posted  int
	flows   []*flow
	link    pipe
	brought int
	ledger  Ledger
	members map[string]*member
	keys    []wire.BlockKey
}

type member struct {
	*office
	self                             *wire.Source
	near                             []*wire.Source
	taker                            Taker
	giver                            Giver[*member]
	up, down                         pipe
	has, wants                       map[wire.BlockKey]bool
	pieces                           map[wire.BlockKey]Pieces
	askers                           map[wire.BlockKey][]*member
	announced, begun                 int
	lies, stalls, gone, idle, unwell bool
	stirred                          bool
}

func (o *office) now() time.Time { return time.Unix(1e9, 0).Add(o.elapsed) }

func (o *office) after(d time.Duration, do func()) {
	o.posted++
	heap.Push(&o.events, event{o.elapsed + d, o.posted, do})
}

func (o *office) send(from, to *pipe, bytes int, done func()) {
	o.flows = append(o.flows, &flow{from: from, to: to, left: float64(bytes), done: done})
}

func (o *office) moveBytes() {
	for _, f := range o.flows {
		f.from.left, f.to.left, f.rate = f.from.rate, f.to.rate, 0
	}
	open := func(f *flow) bool { return f.from.left > 1 && f.to.left > 1 }
	shares := make([]float64, len(o.flows))
	for range 3 {
		for _, f := range o.flows {
			f.from.flows, f.to.flows = 0, 0
		}
		for _, f := range o.flows {
			if open(f) {
				f.from.flows, f.to.flows = f.from.flows+1, f.to.flows+1
			}
		}
		for i, f := range o.flows {
			if shares[i] = 0; open(f) {
				shares[i] = min(f.from.left/float64(f.from.flows), f.to.left/float64(f.to.flows))
			}
		}
		for i, f := range o.flows {
			f.rate, f.from.left, f.to.left = f.rate+shares[i], f.from.left-shares[i], f.to.left-shares[i]
		}
	}
	o.flows = slices.DeleteFunc(o.flows, func(f *flow) bool {
		if f.left -= f.rate * moment.Seconds() / max(o.shrunk, 1); f.left <= 0 {
			o.after(lanDelay, f.done)
		}
		return f.left <= 0
	})
}

func (m *member) got(key wire.BlockKey) {
	if m.has[key] {
		return
	}
	m.has[key], m.stirred = true, true
	delete(m.wants, key)
	m.taker.End(m.now(), key, true)
	for _, asker := range m.askers[key] {
		m.tell(asker, key, wire.SiteNews_HAS)
	}
	delete(m.askers, key)
}

func (m *member) tell(asker *member, key wire.BlockKey, state wire.SiteNews_State) {
	if !m.gone && !m.stalls {
		has := m.pieces[key]
		m.after(lanDelay, func() { asker.taker.Heard(m.now(), m.self.Name, key, state, has); asker.stirred = true })
	}
}

func (m *member) bring(key wire.BlockKey) {
	m.brought++
	m.after(2*wanDelay, func() { m.send(&m.link, &m.down, wire.BlockSize, func() { m.got(key) }) })
}

func (m *member) asked(by *member, step Step) {
	if m.self.Cache && !m.has[step.Key] && !m.wants[step.Key] {
		m.wants[step.Key] = true
		m.bring(step.Key)
	}
	switch {
	case m.gone:
		by.taker.Shun(m.self.Name, m.now().Add(time.Minute))
	case m.has[step.Key]:
		m.tell(by, step.Key, wire.SiteNews_HAS)
	case step.Verb == Rely && !m.wants[step.Key]:
		m.tell(by, step.Key, wire.SiteNews_DECLINES)
	default:
		m.askers[step.Key] = append(m.askers[step.Key], by)
		m.tell(by, step.Key, wire.SiteNews_LACKS)
	}
}

func (m *member) do(step Step) {
	other := m.members[step.Source]
	took := func(outcome Outcome) { m.taker.Took(m.now(), step, outcome); m.stirred = true }
	switch step.Verb {
	case Ask, Rely:
		m.after(lanDelay, func() { other.asked(m, step) })
	case Take:
		m.after(lanDelay, func() {
			if !other.giver.Begin(m.now(), m, step.Key) {
				m.after(lanDelay, func() { took(Busy) })
				return
			}
			m.send(&other.up, &m.down, step.Pieces.Count()*PieceBytes, func() {
				m.after(lanDelay, func() { other.giver.End(m.now(), m, step.Key) })
				if other.lies || other.gone {
					took(Failed)
					m.taker.Shun(step.Source, m.now().Add(time.Minute))
					return
				}
				took(Came)
				if m.pieces[step.Key] |= step.Pieces; m.pieces[step.Key] == PiecesOf(step.Size) {
					m.got(step.Key)
				}
				for _, asker := range m.askers[step.Key] {
					m.tell(asker, step.Key, wire.SiteNews_LACKS)
				}
			})
		})
	case Seek:
		m.after(wanDelay, func() {
			earlier := m.ledger.Seek(m.now(), &wire.SeekRequest{Hash: step.Key.Hash[:], Failed: step.Failed, Late: step.Late, Turn: step.Turn, Asker: m.self})
			m.after(wanDelay, func() { m.taker.Sought(m.now(), step.Key, earlier); m.stirred = true })
		})
	case Yield:
		m.after(wanDelay, func() {
			m.ledger.Seek(m.now(), &wire.SeekRequest{Hash: step.Key.Hash[:], Turn: wire.SeekRequest_OVER, Asker: m.self})
		})
	case Bring:
		m.bring(step.Key)
	case Drop, Blame:
	}
}

func (m *member) act() {
	for ; m.begun < m.announced && len(m.wants) < m.window; m.begun++ {
		m.wants[m.keys[m.begun]] = true
		m.taker.Want(m.now(), Need{Key: m.keys[m.begun], Size: wire.BlockSize, Fresh: !m.old, First: !m.old && m.begun == 0}, m.near)
	}
	for _, step := range m.taker.Next(m.now()) {
		m.do(step)
	}
}

func (o *office) join(name string, rate float64, gifts int) *member {
	m := &member{
		office: o, self: &wire.Source{Name: name}, giver: Giver[*member]{AtOnce: gifts}, up: pipe{rate: rate}, down: pipe{rate: rate},
		pieces: map[wire.BlockKey]Pieces{}, has: map[wire.BlockKey]bool{}, wants: map[wire.BlockKey]bool{}, askers: map[wire.BlockKey][]*member{},
	}
	o.members[name] = m
	return m
}

func (o *office) staff(random *rand.Rand) (all []*member) {
	var listening, caches []*wire.Source
	if o.cacheRate > 0 {
		cache := o.join("cache", o.cacheRate, CacheGifts)
		cache.self.Cache, caches = true, append(caches, cache.self)
	}
	blockTime := time.Duration(float64(time.Second) * wire.BlockSize / gigabit * max(o.shrunk, 1))
	lanes := uploadLanes
	if o.shrunk > 1 {
		lanes = 1
	}
	for range o.scenario.members / o.offices {
		m := o.join(fmt.Sprint("device", random.Uint64()), gigabit, DeviceGifts)
		m.taker.Seed = len(all)
		m.lies, m.stalls, m.idle = random.Float64() < o.liars, random.Float64() < o.stalling, o.wanting > 0 && random.Float64() > o.wanting
		if random.Float64() < o.slow {
			m.up.rate, m.down.rate, m.unwell = gigabit/10, gigabit/10, true
		}
		if random.Float64() < o.leavers { // Without a word, so the others find out by its silence.
			m.unwell = true
			o.after(time.Duration(random.Int64N(int64(blockTime)*int64(o.blocks))), func() {
				m.gone = true
				o.after(2*time.Second, func() {
					for _, other := range all {
						other.taker.Shun(m.self.Name, o.now().Add(time.Minute))
						other.giver.Leave(m)
					}
				})
			})
		}
		if !o.noNeighbours {
			m.self.Address, listening = "here", append(listening, m.self)
		}
		for i := range o.blocks {
			if o.old {
				m.announced++
			} else {
				o.after(time.Duration((i/lanes+1)*lanes)*blockTime+2*wanDelay, func() { m.announced++; m.stirred = true })
			}
		}
		all = append(all, m)
	}
	for _, m := range all {
		m.near = append(Nearest(m.self.Name, listening, Degree), caches...)
	}
	return all
}

// run times a file from the first byte of its upload, at a gigabit.
func (s scenario) run() (r result) {
	random := rand.New(rand.NewPCG(s.seed, 0))
	for range s.offices {
		o := &office{scenario: s, members: map[string]*member{}, link: pipe{rate: gigabit}}
		if s.siteRate > 0 {
			o.link.rate = s.siteRate
		}
		for i := range s.blocks {
			o.keys = append(o.keys, wire.BlockKey{Hash: wire.Sum(fmt.Append(nil, i))})
		}
		all := o.staff(random)
		lacks := func(m *member) bool { return !m.idle && !m.unwell && len(m.has) < s.blocks }
		for ; slices.ContainsFunc(all, lacks) && o.elapsed < 150*time.Second; o.elapsed += moment {
			for o.moveBytes(); len(o.events) > 0 && o.events[0].at <= o.elapsed; {
				heap.Pop(&o.events).(event).do()
			}
			for i, m := range all {
				if !m.gone && !m.idle && (m.stirred || (o.elapsed+time.Duration(i)*moment)%Tick == 0) {
					m.stirred = false
					m.act()
				}
			}
		}
		r = result{max(r.last, o.elapsed), max(r.copies, float64(o.brought)/float64(s.blocks))}
	}
	return r
}
