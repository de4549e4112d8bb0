package network

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/cluster"
	"vouch/internal/rpc"
)

// wires holds one direction between each pair of names.
type wires struct {
	names map[string]string // By address.
	all   sync.Map
}

// direction holds traffic back while it is cut, as a network that drops packets does under TCP.
type direction struct{ cut, thin atomic.Bool }

// thinBytes pass a thin direction in a second, on each connection.
const thinBytes = 16 << 10

func newWires(plan cluster.Plan) *wires {
	w := &wires{names: map[string]string{}}
	for _, server := range plan.Servers {
		w.names[server.Address] = server.Name
	}
	return w
}

func (w *wires) between(from, to string) *direction {
	d, _ := w.all.LoadOrStore([2]string{from, to}, &direction{})
	return d.(*direction)
}

func (w *wires) mend() {
	for _, d := range w.all.Range {
		d.(*direction).set(false)
	}
}

func (d *direction) set(cut bool) { d.cut.Store(cut) }

func (d *direction) pass(ctx context.Context) error {
	for d.cut.Load() && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	return ctx.Err()
}

func (w *wires) dialer(from string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		out, in := w.between(from, w.names[address]), w.between(w.names[address], from)
		if out.pass(ctx) != nil || in.pass(ctx) != nil {
			return nil, ctx.Err()
		}
		conn, err := rpc.DialTCP(ctx, address)
		if err != nil {
			return nil, err
		}
		open, markClosed := context.WithCancel(context.Background())
		context.AfterFunc(open, func() {
			_ = out.pass(context.Background()) // Not even a close gets through a cut.
			conn.Close()
		})
		return &wiredConn{conn, out, in, open, markClosed}, nil
	}
}

type wiredConn struct {
	net.Conn
	out, in    *direction
	open       context.Context
	markClosed func()
}

func (c *wiredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.in.pass(c.open) != nil {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *wiredConn) Write(p []byte) (int, error) {
	if c.out.pass(c.open) != nil {
		return 0, net.ErrClosed
	}
	written := 0
	for c.out.thin.Load() && len(p) > thinBytes/10 {
		n, err := c.Conn.Write(p[:thinBytes/10])
		if p, written = p[n:], written+n; err != nil {
			return written, err
		}
		time.Sleep(time.Second / 10)
	}
	n, err := c.Conn.Write(p)
	return written + n, err
}

func (c *wiredConn) Close() error {
	c.markClosed()
	return c.SetDeadline(time.Now()) // Wakes a read that is in progress.
}
