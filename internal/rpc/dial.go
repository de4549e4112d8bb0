package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"vouch/internal/identity"
	"vouch/internal/proxy"
	"vouch/internal/quiet"
)

const (
	defaultKeepAlive = time.Second
	redialPause      = 50 * time.Millisecond
)

// Dialer opens connections as one identity.
type Dialer struct {
	Credentials *identity.Credentials
	// Server, if set, is the only one that may answer. An address says nothing of who is there.
	Server string
	// Network is the seam for tests. Nil means TCP.
	Network func(ctx context.Context, address string) (net.Conn, error)
	// Proxied reaches gateways through the proxy that the environment names.
	Proxied bool
	// Queue, if set, is about the longest that what is sent, and its acknowledgment, may wait on their way.
	Queue time.Duration
	// KeepAlive is the watchdog's tick. Two silent ticks prompt a ping (one,
	// during a call), and a third ends the connection. Zero means one second.
	KeepAlive time.Duration
	// Optional has a server that is busy with handshakes take this one after those of others.
	Optional bool
	// OnReached, if set, is called before a handshake begins.
	OnReached func()
	// OnSilence, if set, is called after those three instead, and the connection
	// gets as long again and more to come back to life. It must not block.
	OnSilence func(*Conn)
	// OnMidFrame, if set, is called at each tick that finds a frame partly received, and still arriving. It must not block.
	OnMidFrame func(*Conn)
}

// To returns a Dialer that accepts only the named server.
func (d Dialer) To(server string) Dialer {
	d.Server = server
	return d
}

// Dial connects to a server of the given role. mux receives what the server
// pushes or calls, and may be nil. ctx bounds the dial, not the connection.
func (d Dialer) Dial(ctx context.Context, address string, role identity.Role, mux *Mux) (*Conn, error) {
	conn, err := d.reach(ctx, address, role, func(raw net.Conn, err error) (*Conn, error) {
		if err != nil {
			return nil, fmt.Errorf("reach the %s server at %s: %w", role, address, err)
		} else if d.OnReached != nil {
			d.OnReached()
		}
		if d.Queue > 0 {
			raw = short(raw, d.Queue)
		}
		config := configure(d.Credentials.ClientTLS(role))
		if d.Optional {
			config.NextProtos = append(config.NextProtos, optional)
		}
		conn, err := handshake(ctx, tls.Client(&socket{Conn: raw}, config), d.Credentials, mux)
		if err != nil {
			return nil, fmt.Errorf("greet the %s server at %s: %w", role, address, err)
		}
		return conn, nil
	})
	if err != nil {
		return nil, Errorf(Unavailable, "%v", err)
	}
	if d.Server != "" && conn.Peer().Name != d.Server {
		conn.Close()
		return nil, Errorf(Unavailable, "%s answered at the address of %s", conn.Peer(), d.Server)
	}
	conn.dialled = true
	conn.endAtRemoval()
	conn.watch(cmp.Or(d.KeepAlive, defaultKeepAlive), d.OnSilence, d.OnMidFrame)
	go conn.read()
	return conn, nil
}

func (d Dialer) reach(ctx context.Context, address string, role identity.Role, greet func(net.Conn, error) (*Conn, error)) (*Conn, error) {
	if d.Proxied && d.Network == nil && role == identity.Gateway {
		return proxy.Dial(ctx, DialTCP, address, greet)
	}
	return greet(d.DialRaw(ctx, address))
}

// DialRaw connects without TLS.
func (d Dialer) DialRaw(ctx context.Context, address string) (net.Conn, error) {
	if d.Network == nil {
		return DialTCP(ctx, address)
	}
	return d.Network(ctx, address)
}

// DialTCP is the real network. Reads must not overlap each other, nor writes.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: quiet.Opening, KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error { return widen(raw) }}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	return direct(conn), err
}

// Client is a Caller that dials when first used, and again after a failure.
type Client struct {
	dial   func() (*Conn, error)
	cancel context.CancelFunc

	mu      sync.Mutex
	attempt *attempt
}

// attempt is one dial, shared by everyone who needs it.
type attempt struct {
	done  chan struct{}
	conn  *Conn
	err   error
	ended time.Time
}

// Client returns a Client for one server. The arguments are as for Dial.
func (d Dialer) Client(address string, role identity.Role, mux *Mux) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	return &Client{cancel: cancel, dial: func() (*Conn, error) {
		conn, err := d.Dial(ctx, address, role, mux)
		if err == nil {
			stop := context.AfterFunc(ctx, conn.Close)
			context.AfterFunc(conn.ctx, func() { stop() })
		}
		return conn, err
	}}
}

// Connect implements Caller. Just after a failed dial it fails at once.
func (c *Client) Connect(ctx context.Context) (*Conn, error) {
	c.mu.Lock()
	if c.attempt == nil || c.attempt.spent() {
		fresh := &attempt{done: make(chan struct{})}
		c.attempt = fresh
		go func() {
			fresh.conn, fresh.err = c.dial()
			fresh.ended = time.Now()
			close(fresh.done)
		}()
	}
	current := c.attempt
	c.mu.Unlock()
	select {
	case <-current.done:
		return current.conn, current.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Close ends the connection for good.
func (c *Client) Close() { c.cancel() }

func (a *attempt) spent() bool {
	select {
	case <-a.done:
	default:
		return false
	}
	if a.err != nil {
		return time.Since(a.ended) > redialPause
	}
	ended := context.Cause(a.conn.ctx)
	return ended != nil && (AsError(ended).Removal == nil || time.Since(a.ended) > removedPause)
}
