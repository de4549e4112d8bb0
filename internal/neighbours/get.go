package neighbours

import (
	"bytes"
	"context"
	"time"

	"vouch/internal/blockcodec"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

// Fetch is a device's need of a block.
type Fetch struct {
	Request *wire.GetBlockRequest
	Awaited <-chan struct{} // Closed once a program waits for it.
	Servers func(context.Context, *wire.GetBlockRequest) (*wire.Block, error)
	Took    func(ctx context.Context, bytes int) error // Counts and paces what a source gave.
	Waiting func() (over func())                       // If set, brackets the time in which the servers are not asked.
}

// flight is a block on its way here.
type flight struct {
	has    swarm.Pieces // With the next, guarded by Member.mu.
	pieces [swarm.BlockPieces]*wire.Part
	result chan bool // Whether it has all its pieces, or else is to come from the servers.
	done   chan struct{}
	data   []byte // Once done, if it came whole.
}

// Shares reports whether a request is for Get.
func (m *Member) Shares(request *wire.GetBlockRequest) bool {
	if request.Size <= wire.MaxSmallBytes {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.inSite()
}

// Get returns a block from the site, or else as the servers send it.
func (m *Member) Get(ctx context.Context, f Fetch) (*wire.Block, error) {
	defer raise(m.busy)
	key, sources := wire.BlockKey{Folder: f.Request.Folder, Hash: wire.Hash(f.Request.Hash)}, m.sources(ctx, f.Request.Folder)
	for len(sources.GetAll()) > 0 {
		fl, first := m.begin(swarm.Need{Key: key, Size: int(f.Request.Size)}, sources.All)
		if first {
			return m.fly(ctx, f, key, fl, int(sources.Members))
		} else if _, err := await(ctx, m, key, f.Awaited, fl.done); err != nil {
			return nil, err
		} else if fl.data != nil {
			return &wire.Block{Hash: key.Hash[:], Data: fl.data}, nil
		}
	}
	return f.Servers(ctx, f.Request)
}

func (m *Member) begin(need swarm.Need, sources []*wire.Source) (fl *flight, first bool) {
	m.decide(func(now time.Time) {
		if fl = m.flights[need.Key]; fl == nil {
			fl, first = &flight{result: make(chan bool, 1), done: make(chan struct{})}, true
			news := m.announced.of(need.Key)
			m.flights[need.Key], need.Fresh, need.First = fl, news.fresh, news.first
			m.meet(sources)
			m.taker.Want(now, need, sources)
		}
	})
	return fl, first
}

func await[T any](ctx context.Context, m *Member, key wire.BlockKey, awaited <-chan struct{}, result <-chan T) (none T, _ error) {
	for {
		select {
		case <-ctx.Done():
			return none, ctx.Err()
		case r := <-result:
			return r, nil
		case <-awaited:
			awaited = nil
			m.decide(func(now time.Time) { m.taker.Hurry(now, key) })
		}
	}
}

func (m *Member) fly(ctx context.Context, f Fetch, key wire.BlockKey, fl *flight, members int) (block *wire.Block, err error) {
	over := func() {}
	if f.Waiting != nil {
		over = f.Waiting()
	}
	whole, err := await(ctx, m, key, f.Awaited, fl.result)
	taken := m.joined(fl)
	if whole {
		defer over() // Neighbours hear of it first.
		fl.data, block = taken, &wire.Block{Hash: key.Hash[:], Data: taken}
	} else if over(); err == nil {
		if block, err = bring(ctx, f, members); err == nil && block.Patch == nil {
			fl.data, _ = blockcodec.Decode(block, nil) // The caller finds it wrong too.
		}
	}
	news := wire.SiteNews_DECLINES
	if fl.data != nil {
		if m.cfg.Store.Keep(key, fl.data); !m.givesWay() {
			news = wire.SiteNews_HAS
		}
	} else if err == nil && block.Patch != nil {
		news = wire.SiteNews_PATCHED
	}
	m.decide(func(now time.Time) {
		if delete(m.flights, key); news == wire.SiteNews_PATCHED {
			m.announced.note(key, announcement{patched: true})
		}
		m.taker.End(now, key, fl.data != nil)
	})
	close(fl.done)
	if m.server.Tell(key, news, 0); err != nil {
		return nil, err
	}
	return block, f.Took(ctx, len(taken))
}

// joined returns the bytes of the pieces that have come.
func (m *Member) joined(fl *flight) []byte {
	var pieces [][]byte
	m.mu.Lock()
	for number := range fl.has.Each() {
		pieces = append(pieces, fl.pieces[number].Data)
	}
	m.mu.Unlock()
	return bytes.Join(pieces, nil)
}

// bring fetches a block from the servers. A patch cannot be checked without its base, so it is not passed on.
// It will do only if one for each member is less than the block.
func bring(ctx context.Context, f Fetch, members int) (*wire.Block, error) {
	block, err := f.Servers(ctx, f.Request)
	if err != nil || block.Patch == nil || len(block.Data)*members <= int(f.Request.Size) {
		return block, err
	}
	return f.Servers(ctx, &wire.GetBlockRequest{Folder: f.Request.Folder, Hash: f.Request.Hash, Size: f.Request.Size})
}

// decide tells the taker something, and takes the steps that follow.
func (m *Member) decide(tell func(now time.Time)) {
	up, down := m.cfg.Meters.Limited()
	reluctant := up || down || m.givesWay()
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	m.taker.Reluctant = reluctant
	tell(now)
	for _, step := range m.taker.Next(now) {
		m.perform(step)
	}
	if m.taker.Waiting() && !m.ticking {
		m.ticking = true
		time.AfterFunc(swarm.Tick, func() { m.decide(func(time.Time) { m.ticking = false }) })
	}
}

// perform needs mu, and never waits.
func (m *Member) perform(step swarm.Step) {
	key, life := step.Key, m.life
	want := &wire.SiteWant{Folder: key.Folder, Hash: key.Hash[:], Size: uint32(step.Size), Pieces: uint32(step.Pieces), ReliedOn: step.Verb == swarm.Rely, Ended: step.Verb == swarm.Drop}
	switch step.Verb {
	case swarm.Ask, swarm.Rely:
		m.reach(step.Source).send(want)
	case swarm.Drop:
		if p := m.peers[step.Source]; p != nil && p.line != nil {
			p.line.send(want)
		}
	case swarm.Take:
		go m.take(step, m.reach(step.Source), want)
	case swarm.Seek:
		go func() {
			answer := m.seek(life, &wire.SeekRequest{Folder: key.Folder, Hash: key.Hash[:], Failed: step.Failed, Late: step.Late, Turn: step.Turn})
			m.decide(func(now time.Time) {
				earlier := m.usable(answer.GetAll())
				m.meet(earlier)
				m.taker.Sought(now, key, &wire.Sources{All: earlier, WaitMs: answer.GetWaitMs()})
			})
		}()
	case swarm.Yield:
		go m.seek(life, &wire.SeekRequest{Folder: key.Folder, Hash: key.Hash[:], Turn: wire.SeekRequest_OVER})
	case swarm.Bring:
		m.flights[key].settle(false)
	case swarm.Blame:
		m.blame(step.Source, &wire.SourceFaults{Slow: 1})
	}
}

// settle keeps a flight's first result.
func (fl *flight) settle(whole bool) {
	if len(fl.result) == 0 {
		fl.result <- whole
	}
}

// add keeps checked pieces, and returns all that there are, if the flight goes on.
func (fl *flight) add(step swarm.Step, parts []*wire.Part) swarm.Pieces {
	if fl == nil {
		return 0
	}
	for number := range step.Pieces.Each() {
		fl.pieces[number], parts = parts[0], parts[1:]
	}
	if fl.has |= step.Pieces; fl.has == swarm.PiecesOf(step.Size) {
		fl.settle(true)
	}
	return fl.has
}

// seek returns nobody if no gateway answers, so the servers are tried.
func (m *Member) seek(ctx context.Context, request *wire.SeekRequest) *wire.Sources {
	const patience = 10 * time.Second // A block would be no quicker than this answer.
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answer, _ := m.cfg.Gateway.Seek(ctx, request)
	return answer
}

// Announced hears of a block that has just been uploaded.
func (m *Member) Announced(incoming *wire.Incoming) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.inSite() {
		m.announced.note(wire.BlockKey{Folder: incoming.Folder, Hash: wire.Hash(incoming.Hash)}, announcement{fresh: true, first: incoming.Index == 0})
	}
}

// announcements holds what is known of the last few hundred new blocks.
type announcements struct {
	young, old map[wire.BlockKey]announcement
}

type announcement struct{ fresh, first, patched bool }

func (a *announcements) note(key wire.BlockKey, news announcement) {
	const generation = 256
	if a.young == nil || len(a.young) == generation {
		a.young, a.old = map[wire.BlockKey]announcement{}, a.young
	}
	a.young[key] = news
}

func (a *announcements) of(key wire.BlockKey) announcement {
	if news, found := a.young[key]; found {
		return news
	}
	return a.old[key]
}
