package fleet

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"vouch/internal/node"
	"vouch/internal/rpc"
)

// RunServer is a server's process. If orders is set, it ends when they do, and
// each byte of them says whether a partitionable server is cut off.
func RunServer(ctx context.Context, settings string, orders io.Reader, partitionable bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var network gate
	if orders != nil {
		go func() {
			defer cancel()
			for order := make([]byte, 1); ; network.set(order[0] != 0) {
				if _, err := orders.Read(order); err != nil {
					return
				}
			}
		}()
	}
	var seams node.Seams
	if partitionable {
		seams = node.Seams{Dial: network.dial, Listen: func(l net.Listener) net.Listener { return gatedListener{l, &network} }}
	}
	return node.Run(ctx, settings, seams)
}

// gate holds all of a process's traffic while it is shut. Peers hear nothing,
// not even of a close, as when a cable is pulled.
type gate struct {
	mu     sync.Mutex
	opened chan struct{} // Nil while open.
}

func (g *gate) set(shut bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if shut && g.opened == nil {
		g.opened = make(chan struct{})
	} else if !shut && g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

// pass waits for the gate to be open, or for abandon to close.
func (g *gate) pass(abandon <-chan struct{}) error {
	g.mu.Lock()
	opened := g.opened
	g.mu.Unlock()
	if opened == nil {
		return nil
	}
	select {
	case <-opened:
		return nil
	case <-abandon:
		return net.ErrClosed
	}
}

func (g *gate) dial(ctx context.Context, address string) (net.Conn, error) {
	if g.pass(ctx.Done()) != nil {
		return nil, ctx.Err()
	}
	return g.wrap(rpc.DialTCP(ctx, address))
}

func (g *gate) wrap(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	closed, markClosed := context.WithCancel(context.Background())
	context.AfterFunc(closed, func() {
		_ = g.pass(nil) // It cannot be abandoned.
		conn.Close()
	})
	return &gatedConn{Conn: conn, gate: g, closed: closed.Done(), markClosed: markClosed}, nil
}

type gatedListener struct {
	net.Listener
	gate *gate
}

func (l gatedListener) Accept() (net.Conn, error) { return l.gate.wrap(l.Listener.Accept()) }

type gatedConn struct {
	net.Conn
	gate       *gate
	closed     <-chan struct{}
	markClosed func()
}

func (c *gatedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) { // The local clock still runs.
		return n, err
	}
	if err := c.gate.pass(c.closed); err != nil {
		return 0, err
	}
	return n, err
}

func (c *gatedConn) Write(p []byte) (int, error) {
	if err := c.gate.pass(c.closed); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *gatedConn) Close() error {
	c.markClosed()
	return c.SetDeadline(time.Now()) // Wakes a read that is in progress.
}
