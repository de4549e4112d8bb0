package rpctest

import (
	"context"
	"flag"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/rpc"
)

// simulated is the network of the scenario that is running, if any.
var simulated atomic.Pointer[network]

var realClock = flag.Bool("real-clock", false, "run simulations on the real clock and TCP, where work takes time")

// Simulate runs a scenario on a simulated clock, with Listen and Dial in memory, so that no wait depends on
// how busy the machine is. Package rpc shares timers among all of a process's connections, so nothing
// else may use it meanwhile: give each test a process, with package apart.
func Simulate(t *testing.T, scenario func(t *testing.T)) {
	t.Helper()
	if *realClock {
		scenario(t)
		return
	}
	if !simulated.CompareAndSwap(nil, new(network)) {
		t.Fatal("two simulations share a process")
	}
	defer simulated.Store(nil)
	// Two collections empty every sync.Pool. A pooled channel would be unusable in the next simulation.
	defer runtime.GC()
	defer runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // Every timer runs out.
		scenario(t)
	})
}

// Dial reaches what Listen opened.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	if n := simulated.Load(); n != nil {
		return n.dial(ctx, address)
	}
	return rpc.DialTCP(ctx, address)
}

type network struct {
	lastPort  atomic.Int32
	listeners sync.Map // By address.
}

// newAddress counts from past the last real port, so that a dial which misses the simulation reaches nobody.
func (n *network) newAddress() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1<<16 + int(n.lastPort.Add(1))}
}

// Reopen listens again where a closed listener of this simulation did.
func Reopen(closed net.Listener) net.Listener { return simulated.Load().listen(closed.Addr()) }

func (n *network) listen(address net.Addr) net.Listener {
	l := &listener{address: address, arrivals: make(chan net.Conn)}
	l.open, l.close = context.WithCancel(context.Background())
	n.listeners.Store(l.address.String(), l)
	return l
}

func (n *network) dial(ctx context.Context, address string) (net.Conn, error) {
	time.Sleep(2 * latency)
	found, ok := n.listeners.Load(address)
	if !ok {
		return nil, syscall.ECONNREFUSED
	}
	l, from, there, back := found.(*listener), n.newAddress(), newStream(), newStream()
	select {
	case l.arrivals <- &conn{local: l.address, remote: from, in: there, out: back}:
		return &conn{local: from, remote: l.address, in: back, out: there}, nil
	case <-l.open.Done():
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type listener struct {
	address  net.Addr
	arrivals chan net.Conn
	open     context.Context
	close    context.CancelFunc
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.arrivals:
		return c, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.close()
	return nil
}
