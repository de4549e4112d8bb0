package blockclient

import (
	"context"
	"sync/atomic"
	"time"

	"vouch/internal/blocks/placement"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/distance"
	"vouch/internal/wire"
)

const (
	// largeLinks spreads large blocks over connections, since one TLS stream uses one core.
	largeLinks      = 4
	smallBatchBytes = 1 << 20
	// lagLimit is how far a server may fall behind the others before it is stepped around.
	lagLimit  = 250 * time.Millisecond
	failedFor = 500 * time.Millisecond
)

// endpoint is a server and where it should be. One machine may answer at two addresses, and must count as one copy.
type endpoint struct {
	name, address string
	zone          placement.Zone
}

func endpointOf(server *wire.Server) endpoint {
	return endpoint{server.Name, server.Address, placement.ZoneOf(server)}
}

// peer is one block server, as this client sees it.
type peer struct {
	life    context.Context
	at      endpoint
	small   *link
	reading *link // For small blocks, apart from all else, so that its silence says something.
	large   [largeLinks]*link
	// stragglers are questions that their polls have stopped waiting for. Other servers
	// have answered over the same network, so their age is this server's own lag.
	stragglers arrears
	reads      arrears
	failedAt   atomic.Pointer[time.Time]
	slowAt     atomic.Pointer[time.Time] // When another last overtook one of its reads.
	racing     atomic.Bool
	reach      reach
	distance   distance.Gauge
	measuring  atomic.Bool
}

// link is a connection that is made when first used.
type link struct {
	*rpc.Client
	calls           atomic.Int32             // In flight.
	takesCompressed atomic.Pointer[rpc.Conn] // The connection on which the server said so.
}

func newPeer(life context.Context, dialer rpc.Dialer, at endpoint) *peer {
	newLink := func() *link {
		client := dialer.To(at.name).Client(at.address, identity.Block, nil)
		context.AfterFunc(life, client.Close)
		return &link{Client: client}
	}
	p := &peer{life: life, at: at, small: newLink(), reading: newLink(), reach: reach{link: newLink().Client}}
	for i := range p.large {
		p.large[i] = newLink()
	}
	return p
}

// largeLink prefers the first, so that light use keeps one connection warm and opens no others.
func (p *peer) largeLink() *link {
	best := p.large[0]
	for _, l := range p.large {
		if l.calls.Load() < best.calls.Load() {
			best = l
		}
	}
	return best
}

func (p *peer) fail() { p.failedAt.Store(new(time.Now())) }

func (p *peer) lagging() bool { return p.stragglers.age() > lagLimit }

func (p *peer) slow() bool {
	at := p.slowAt.Load()
	return at != nil && time.Since(*at) < slowFor
}

func (p *peer) down() bool { return p.unreachable() || p.lagging() }

func (p *peer) unreachable() bool {
	failed := p.failedAt.Load()
	return failed != nil && time.Since(*failed) < failedFor || p.reach.lost()
}

// weight is roughly the memory that a request for data holds. Its minimum also
// keeps a batch under wire.MaxBlockBatch.
func weight(data []byte) int { return len(data) + 1024 }

func checkStates(reply *wire.ProbeReply, want int, err error) error {
	if err == nil && len(reply.States) != want {
		return rpc.Errorf(rpc.Unavailable, "a block server answered for %d blocks of %d", len(reply.States), want)
	}
	return err
}
