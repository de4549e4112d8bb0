package blockclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// largeLinks spreads large blocks over connections, since one TLS stream uses one core.
	largeLinks = 4
	// smallCalls is how many batches of small blocks may be in flight to one
	// server. Below it a block leaves at once; above it blocks share a call.
	smallCalls      = 8
	smallBatchBytes = 1 << 20
	// stragglerBytes bounds what one lagging server can make the client hold
	// after the callers have gone.
	stragglerBytes = 128 << 20
	failedFor      = 500 * time.Millisecond
	slowFor        = 2 * time.Second
)

// peer is one block server, as this client sees it.
type peer struct {
	life      context.Context
	address   string
	small     *rpc.Client
	large     [largeLinks]*rpc.Client
	turn      atomic.Uint32
	straggles atomic.Int64
	failed    mood
	slow      mood
	reach     reach

	mu      sync.Mutex
	queue   []*smallPut
	senders int
}

// mood is a state that wears off.
type mood struct{ until atomic.Pointer[time.Time] }

func (m *mood) start(lasts time.Duration) { m.until.Store(new(time.Now().Add(lasts))) }

func (m *mood) holds() bool {
	until := m.until.Load()
	return until != nil && time.Now().Before(*until)
}

func newPeer(life context.Context, dialer rpc.Dialer, address string) *peer {
	link := func() *rpc.Client {
		client := dialer.Client(address, identity.Block, nil)
		context.AfterFunc(life, client.Close)
		return client
	}
	p := &peer{life: life, address: address, small: link(), reach: reach{link: link()}}
	for i := range p.large {
		p.large[i] = link()
	}
	return p
}

func (p *peer) largeLink() *rpc.Client { return p.large[p.turn.Add(1)%largeLinks] }

func (p *peer) down() bool {
	return p.failed.holds() || p.reach.lost() || p.straggles.Load() > stragglerBytes/2
}

func (p *peer) downOrSlow() bool { return p.down() || p.slow.holds() }

// smallPut is one caller's share of a batch.
type smallPut struct {
	ctx    context.Context
	blocks []*wire.StampedBlock
	states []wire.CopyState
	done   chan error
}

func (p *peer) storeSmall(ctx context.Context, blocks []*wire.StampedBlock) ([]wire.CopyState, error) {
	p.mu.Lock()
	if p.senders < smallCalls {
		p.senders++
		p.mu.Unlock()
		defer p.handOver()
		return store(ctx, p.small, blocks)
	}
	put := &smallPut{ctx: ctx, blocks: blocks, done: make(chan error, 1)}
	p.queue = append(p.queue, put)
	p.mu.Unlock()
	select {
	case err := <-put.done:
		return put.states, err
	case <-ctx.Done():
		p.mu.Lock()
		defer p.mu.Unlock()
		put.blocks = nil // The queue may not move for a while.
		return nil, ctx.Err()
	}
}

// handOver ends a caller's turn as a sender.
func (p *peer) handOver() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queue) == 0 {
		p.senders--
	} else {
		go p.sendSmall()
	}
}

func (p *peer) sendSmall() {
	for {
		puts, blocks := p.nextBatch()
		if len(puts) == 0 {
			return
		}
		ctx, cancel := context.WithTimeout(p.life, callTimeout)
		states, err := store(ctx, p.small, blocks)
		cancel()
		for _, put := range puts {
			if err == nil {
				states = states[copy(put.states, states):]
			}
			put.done <- err
		}
	}
}

// nextBatch takes from the queue. If that is empty, the calling sender retires.
func (p *peer) nextBatch() (puts []*smallPut, blocks []*wire.StampedBlock) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for bytes := 0; len(p.queue) > 0 && bytes < smallBatchBytes; {
		put := p.queue[0]
		p.queue[0], p.queue = nil, p.queue[1:]
		if put.ctx.Err() != nil {
			continue
		}
		put.states = make([]wire.CopyState, len(put.blocks))
		puts, blocks = append(puts, put), append(blocks, put.blocks...)
		for _, block := range put.blocks {
			bytes += weight(block.Data)
		}
	}
	if len(puts) == 0 {
		p.senders--
	}
	return puts, blocks
}

// weight is roughly the memory that a request for data holds. Its minimum also
// keeps a batch under wire.MaxBlockBatch.
func weight(data []byte) int { return len(data) + 1024 }

func store(ctx context.Context, to rpc.Caller, blocks []*wire.StampedBlock) ([]wire.CopyState, error) {
	reply, err := wire.StoreBlocks.Do(ctx, to, &wire.StoreBlocksRequest{Blocks: blocks})
	return reply.GetStates(), checkStates(reply, len(blocks), err)
}

func checkStates(reply *wire.ProbeReply, want int, err error) error {
	if err == nil && len(reply.States) != want {
		return rpc.Errorf(rpc.Unavailable, "a block server answered for %d blocks of %d", len(reply.States), want)
	}
	return err
}
