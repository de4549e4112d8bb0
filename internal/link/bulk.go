package link

import (
	"context"
	"sync"
	"time"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// bulkBytes is the most that a call may move on the main connection, where
	// it delays saves and updates behind it.
	bulkBytes = wire.MaxCarriedBytes + 64<<10
	// bulkLanes is several because one TLS connection uses one core at each end.
	bulkLanes     = 4
	bulkIdle      = 10 * time.Second
	bulkKeepAlive = 3 * time.Second // The main connection is the one that notices a dead gateway.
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

// transfer makes a call that moves about this many bytes.
func transfer[Request, Reply any](ctx context.Context, n *connection, bytes int, method rpc.Call[Request, Reply], request *Request) (*Reply, error) {
	if bytes <= bulkBytes {
		return method.Do(ctx, n.Conn, request)
	}
	taken := n.bulk.take(n)
	defer n.bulk.release(taken)
	return method.Do(ctx, taken.client, request)
}

// take returns the least busy lane. Lanes dial on first use.
func (p *bulkPool) take(n *connection) *lane {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lanes == nil {
		dialer := n.client.cfg.Dialer
		dialer.KeepAlive, dialer.OnSilence = bulkKeepAlive, nil
		lanes := make([]lane, bulkLanes)
		for i := range lanes {
			lanes[i].client = dialer.Client(n.address, identity.Gateway, nil)
		}
		p.lanes, p.idle = lanes, time.AfterFunc(bulkIdle, p.closeIfIdle)
		p.stop = context.AfterFunc(n.Context(), func() { closeLanes(lanes) })
	}
	best := &p.lanes[0]
	for i := range p.lanes {
		if p.lanes[i].busy < best.busy {
			best = &p.lanes[i]
		}
	}
	best.busy++
	return best
}

func (p *bulkPool) release(l *lane) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.busy--
	p.idle.Reset(bulkIdle)
}

func (p *bulkPool) closeIfIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range p.lanes {
		if p.lanes[i].busy > 0 {
			return
		}
	}
	p.stop()
	closeLanes(p.lanes)
	p.lanes = nil
}

func closeLanes(lanes []lane) {
	for i := range lanes {
		lanes[i].client.Close()
	}
}
