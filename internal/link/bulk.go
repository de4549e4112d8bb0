package link

import (
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// bulkBytes is the most that a call may move on the main connection, where
	// it delays saves and updates behind it.
	bulkBytes = wire.MaxInlineBlockBytes + 64<<10
	// bulkLanes is several because one TLS connection uses one core at each end.
	bulkLanes     = 4
	bulkIdle      = 10 * time.Second
	bulkKeepAlive = 3 * time.Second // The main connection is the one that notices a dead gateway.
	// inOrderQueue allows for the downloads that acknowledgments wait behind.
	inOrderQueue = 40 * time.Millisecond
)

// bulkPool holds connections for large transfers, only while they are in use.
type bulkPool struct {
	mu    sync.Mutex
	lanes []lane
	idle  *time.Timer
	stop  func() bool // Ends the watch on the main connection.
}

type lane struct {
	client *rpc.Client
	busy   int
}

// cargo is about how many bytes a call moves each way.
type cargo struct{ up, down int }

func (c cargo) small() bool { return max(c.up, c.down) <= bulkBytes }

// lane is the one for such cargo on a narrow link.
func (c cargo) lane(lanes []lane) *lane {
	switch {
	case c.up > bulkBytes:
		return &lanes[0]
	case c.down > bulkBytes:
		return &lanes[1]
	case c.up > 0:
		return &lanes[2]
	}
	return &lanes[3]
}

func leastBusy(lanes []lane) *lane {
	best := &lanes[0]
	for i := range bulkLanes {
		if lanes[i].busy < best.busy {
			best = &lanes[i]
		}
	}
	return best
}

type inOrderKey struct{}

// InOrder gives the uploads under the returned context one connection of their own, which keeps the link's queue short.
func InOrder(ctx context.Context) context.Context { return context.WithValue(ctx, inOrderKey{}, true) }

// transfer makes a call that moves content.
func transfer[Request, Reply any](ctx context.Context, n *connection, load cargo, method rpc.Call[Request, Reply], request *Request) (*Reply, error) {
	if n.narrow.Load() {
		return transferApart(ctx, n, load, method, request)
	}
	choose := leastBusy
	if ctx.Value(inOrderKey{}) != nil {
		choose = func(lanes []lane) *lane { return &lanes[bulkLanes] }
	} else if load.small() {
		n.sending.Add(int64(load.up))
		defer n.sending.Add(-int64(load.up))
		return method.Do(ctx, n.Conn, request)
	}
	taken := n.bulk.take(n, choose)
	defer n.bulk.release(taken)
	return method.Do(ctx, taken.client, request)
}

// take returns a lane, which dials on first use.
func (p *bulkPool) take(n *connection, choose func([]lane) *lane) *lane {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lanes == nil {
		dialer := n.client.cfg.Dialer
		dialer.KeepAlive, dialer.OnSilence, dialer.OnMidFrame = bulkKeepAlive, nil, nil
		lanes := make([]lane, bulkLanes+1)
		for i := range lanes {
			if i == bulkLanes {
				dialer.Queue = inOrderQueue
			}
			lanes[i].client = dialer.Client(n.address, identity.Gateway, nil)
		}
		p.lanes, p.idle = lanes, time.AfterFunc(bulkIdle, p.closeIfIdle)
		p.stop = context.AfterFunc(n.Context(), func() { closeLanes(lanes) })
	}
	chosen := choose(p.lanes)
	chosen.busy++
	return chosen
}

// release reports whether every lane is now idle.
func (p *bulkPool) release(l *lane) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.busy--
	p.idle.Reset(bulkIdle)
	return !p.busy()
}

func (p *bulkPool) busy() bool {
	return slices.ContainsFunc(p.lanes, func(l lane) bool { return l.busy > 0 })
}

func (p *bulkPool) closeIfIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.busy() {
		p.drop()
	}
}

// close fails the transfers that are under way.
func (p *bulkPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.drop()
}

// drop needs p.mu.
func (p *bulkPool) drop() {
	if p.lanes != nil {
		p.stop()
		closeLanes(p.lanes)
		p.lanes = nil
	}
}

func closeLanes(lanes []lane) {
	for i := range lanes {
		lanes[i].client.Close()
	}
}
