package neighbours

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"vouch/internal/blocktree"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

// Stock is the whole blocks that an Exchange gives from. It is asked only for members.
type Stock interface {
	// State says how a block stands that is not on its way here.
	State(asker identity.Peer, question *wire.SiteNote) wire.SiteNote_State
	// Open returns nil for one that is not to be had.
	Open(wire.BlockKey) *blocktree.Partial
	// Keep takes one that has come. The bytes are not changed afterwards.
	Keep(wire.BlockKey, []byte)
	// Pace returns once so many bytes may be given.
	Pace(ctx context.Context, bytes int) error
}

// Exchange trades pieces with the current members of their folders. It is safe for concurrent use.
type Exchange struct {
	stock  Stock
	check  CheckMember
	device *Member      // Nil for a cache, which calls nobody and takes nothing.
	using  sync.RWMutex // Read-held while the stock is in use.

	mu      sync.Mutex
	room    int // For connections.
	member  swarm.Member
	giver   swarm.Giver[*line]
	ticking bool
	flights map[wire.BlockKey]*Flight
	lines   map[swarm.ID]*line
}

// NewExchange returns one that has so many gifts on their way at once, and takes so many connections.
func NewExchange(stock Stock, check CheckMember, gifts, connections int) *Exchange {
	x := &Exchange{stock: stock, check: check, room: connections, flights: map[wire.BlockKey]*Flight{}, lines: map[swarm.ID]*line{}}
	x.member.MayPass = func(to swarm.ID, folder uint64) bool {
		return x.device != nil && x.lines[to].leases.holds(folder) && x.lines[to].keepsUp()
	}
	x.giver.AtOnce = gifts
	x.member.Random.Seed(rand.Uint64(), rand.Uint64())
	return x
}

// decide tells the member or the giver something, and takes the steps that follow.
func (x *Exchange) decide(tell func(now time.Time)) {
	var together rpc.Gatherer
	defer together.Flush()
	mute, reluctant := x.device.mood()
	x.mu.Lock()
	defer x.mu.Unlock()
	now := time.Now()
	x.member.Mute, x.member.Reluctant = mute, reluctant
	tell(now)
	waiting := x.giver.Next(now, x.member.Feeds(now))
	x.member.Load = x.giver.Load(now)
	for _, step := range x.member.Next(now) {
		x.perform(step, &together)
	}
	if (waiting || x.member.Waiting()) && !x.ticking {
		x.ticking = true
		time.AfterFunc(swarm.Tick, func() { x.decide(func(time.Time) { x.ticking = false }) })
	}
}

// perform needs mu, and never waits.
func (x *Exchange) perform(step swarm.Step, together *rpc.Gatherer) {
	switch step.Verb {
	case swarm.Tell, swarm.Take, swarm.Pass:
		l := x.lines[step.Peer]
		if l == nil {
			l = x.device.call(step.Peer)
		}
		if l.conn == nil {
			l.unsent = append(l.unsent, step)
		} else {
			together.Hold(l.conn)
			x.send(l, step)
		}
	case swarm.Seek:
		go x.device.seek(step)
	case swarm.Bring:
		x.flights[step.Key].order(step.Pieces)
	case swarm.Blame:
		x.device.blame(step.Peer.Name, &wire.SourceFaults{Slow: 1})
	}
}

func (x *Exchange) use(l *line, stock func()) {
	x.using.RLock()
	defer x.using.RUnlock()
	if l.life.Err() == nil {
		stock()
	}
}

// hangUp returns once no peer uses the stock.
func (x *Exchange) hangUp() {
	x.mu.Lock()
	for _, l := range x.lines {
		l.end(nil)
	}
	x.mu.Unlock()
	x.using.Lock()
	defer x.using.Unlock()
}
