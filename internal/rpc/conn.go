package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/identity"
	"vouch/internal/quiet"
	"vouch/internal/rpc/journey"
)

// Conn is one connection. Either end may call and push. An idle one costs a
// single goroutine, since a gateway holds tens of thousands.
type Conn struct {
	// Session belongs to whoever serves the connection.
	Session atomic.Value

	socket      *socket
	tls         *tls.Conn
	peer        identity.Peer
	credentials *identity.Credentials
	mustRenew   bool // The peer may do nothing else.
	dialled     bool
	mux         *Mux
	handshake   time.Duration
	opened      time.Time
	journeys    journey.Timer
	ctx         context.Context
	cancel      context.CancelCauseFunc
	received    atomic.Int64
	alive       liveness
	out         outbox

	mu       sync.Mutex
	lastCall uint32
	waiting  map[uint32]func(result)
	serving  map[uint32]context.CancelFunc
}

type result struct {
	payload []byte
	err     error
}

func configure(config *tls.Config) *tls.Config {
	config.NextProtos = append([]string{Protocol}, config.NextProtos...)
	config.DynamicRecordSizingDisabled = true // A frame is no use until all of it has arrived.
	return config
}

// handshake turns a socket into a Conn, whose reading the caller then starts.
func handshake(ctx context.Context, secured *tls.Conn, credentials *identity.Credentials, mux *Mux) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, quiet.Opening)
	defer cancel()
	began := time.Now()
	peer, err := authenticate(ctx, secured, credentials)
	if err != nil {
		secured.NetConn().(*socket).endTurn()
		secured.NetConn().Close()
		return nil, err
	}
	if mux == nil {
		mux = &Mux{}
	}
	c := &Conn{socket: secured.NetConn().(*socket), tls: secured, peer: peer, credentials: credentials, mux: mux, handshake: time.Since(began), opened: time.Now()}
	c.socket.midFrame.Store(false)
	c.socket.gathering = true
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	return c, nil
}

func authenticate(ctx context.Context, secured *tls.Conn, credentials *identity.Credentials) (identity.Peer, error) {
	if err := secured.HandshakeContext(ctx); err != nil {
		return identity.Peer{}, err
	}
	state := secured.ConnectionState()
	if state.NegotiatedProtocol != Protocol {
		return identity.Peer{}, Errorf(Invalid, "the peer does not speak %s", Protocol)
	}
	return credentials.Identify(state)
}

// Peer returns who is at the other end.
func (c *Conn) Peer() identity.Peer { return c.peer }

// Handshake returns how long the TLS handshake took, which is at least a round trip.
func (c *Conn) Handshake() time.Duration { return c.handshake }

// RemoteAddr returns the other end's address.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// LocalAddr returns this end's address.
func (c *Conn) LocalAddr() net.Addr { return c.socket.LocalAddr() }

// Context ends when the connection does; context.Cause says why.
func (c *Conn) Context() context.Context { return c.ctx }

// Connect implements Caller.
func (c *Conn) Connect(context.Context) (*Conn, error) { return c, context.Cause(c.ctx) }

// Age is how long it has been open, by a steady clock.
func (c *Conn) Age() time.Duration { return time.Since(c.opened) }

// Left returns when a request that has just come left the peer, given the Age that it had there.
func (c *Conn) Left(age time.Duration) time.Time { return c.opened.Add(c.journeys.Left(age, c.Age())) }

// Close ends the connection at once, dropping what is queued. It never blocks.
func (c *Conn) Close() { c.fail(net.ErrClosed) }

// Refuse tells the peer why the connection is ending, then ends it.
func (c *Conn) Refuse(reason error) {
	c.enqueue(errorFrame(0, reason))
	time.AfterFunc(farewellTime, func() { c.fail(reason) })
}

func (c *Conn) fail(cause error) {
	lost := AsError(cause)
	// Whatever ended the connection, only a refusal is final for calls in flight.
	if lost.Code != Denied && lost.Code != Overloaded {
		lost = &Error{Code: Unavailable, Message: fmt.Sprintf("connection to %s ended: %v", c.peer, cause), Removal: lost.Removal, dropped: true}
	}
	c.cancel(lost)
	c.socket.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	if waiting := c.waiting; len(waiting) > 0 {
		c.waiting = nil
		go func() { // Whoever closes the connection may hold a lock that they need.
			for _, done := range waiting {
				done(result{err: context.Cause(c.ctx)})
			}
		}()
	}
}

// GiveUpCalls fails the calls that are waiting, as if the connection had ended. The peer may still have served them.
func (c *Conn) GiveUpCalls() {
	c.mu.Lock()
	waiting := c.waiting
	c.waiting = nil
	c.mu.Unlock()
	for call, done := range waiting {
		c.enqueue(newFrame(header{kind: kindCancel, call: call}))
		done(result{err: &Error{Code: Unavailable, Message: fmt.Sprintf("%s did not answer", c.peer), dropped: true}})
	}
}

func (c *Conn) roundTrip(ctx context.Context, method uint16, request message) ([]byte, error) {
	done := make(chan result, 1)
	call := c.expect(func(r result) { done <- r })
	defer c.settle(call, result{})
	if err := c.sendMessage(ctx, header{kind: kindRequest, method: method, call: call}, request); err != nil {
		return nil, err
	}
	select {
	case r := <-done:
		return r.payload, r.err
	case <-ctx.Done():
		c.enqueue(newFrame(header{kind: kindCancel, call: call}))
		return nil, ctx.Err()
	case <-c.ctx.Done():
		return nil, context.Cause(c.ctx)
	}
}

// expect numbers a call. Zero is left out: it addresses the whole connection.
func (c *Conn) expect(done func(result)) uint32 {
	defer c.alive.rouse()
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.lastCall++; c.lastCall == 0 || c.waiting[c.lastCall] != nil; {
		c.lastCall++
	}
	if c.waiting == nil {
		c.waiting = map[uint32]func(result){}
	}
	c.waiting[c.lastCall] = done
	return c.lastCall
}

func (c *Conn) awaits(call uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.waiting[call] != nil
}

func (c *Conn) settle(call uint32, r result) {
	c.mu.Lock()
	done := c.waiting[call]
	delete(c.waiting, call)
	c.mu.Unlock()
	if done != nil {
		done(r)
	}
}
