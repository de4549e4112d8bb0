package link

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// hedgeDelay is how long a gateway has to answer before the next is tried too.
	hedgeDelay   = 500 * time.Millisecond
	greetTimeout = 10 * time.Second
	// settleTime spaces out moves, in case every gateway is as bad.
	settleTime = 2 * time.Second

	firstPause   = 20 * time.Millisecond
	longestPause = time.Second
	deniedPause  = 5 * time.Second
)

// connection is the main connection to one gateway, with its bulk ones.
type connection struct {
	*rpc.Conn
	client  *Client
	address string
	doubted chan move
	pacing  atomic.Bool
	bulk    bulkPool
	welcome *wire.Welcome // Guarded by client.mu.
}

// move is a reason to try another gateway.
type move struct {
	address  string        // Empty for any.
	patience time.Duration // How long the other has to accept the device.
}

func (n *connection) doubt() { n.consider(move{patience: greetTimeout}) }

func (n *connection) consider(m move) {
	select {
	case n.doubted <- m:
	default:
	}
}

// Run keeps the client connected until ctx ends. It may then be called again,
// and subscriptions carry on from where they were.
func (c *Client) Run(ctx context.Context) {
	var pause backoff
	last := ""
	for ctx.Err() == nil {
		n, err := c.connect(ctx, append(c.gatewaysExcept(last), nonEmpty(last)...))
		if err == nil {
			since := time.Now()
			n = c.stay(ctx, n)
			last, err = n.address, context.Cause(n.Context())
			if time.Since(since) > settleTime {
				pause = backoff{}
			}
		}
		if ctx.Err() != nil {
			break
		}
		c.disconnected(err)
		if IsDenied(err) {
			sleep(ctx, deniedPause)
		}
		pause.wait(ctx, err)
	}
	c.disconnected(nil)
}

// stay uses n, or a better connection if it is doubted, until that one ends.
func (c *Client) stay(ctx context.Context, n *connection) *connection {
	c.adopt(n)
	var settled <-chan time.Time
	for doubted := n.doubted; ; {
		select {
		case <-ctx.Done():
			n.Close()
			return n
		case <-n.Context().Done():
			return n
		case <-settled:
			doubted = n.doubted
		case m := <-doubted:
			next := c.move(ctx, n, m)
			if next != n || m.patience == greetTimeout {
				n, doubted, settled = next, nil, time.After(settleTime)
			}
		}
	}
}

// move leaves n only once another gateway has accepted the device. If n was
// merely slow and speaks again it is kept, or a busy cluster would lose its
// requests in flight and gain a handshake from every device.
func (c *Client) move(ctx context.Context, n *connection, m move) *connection {
	ctx, cancel := context.WithTimeout(ctx, m.patience)
	defer cancel()
	defer context.AfterFunc(n.Context(), cancel)()
	if n.Silent() {
		go func() {
			for n.Silent() && ctx.Err() == nil {
				sleep(ctx, firstPause)
			}
			cancel()
		}()
	}
	addresses := nonEmpty(m.address)
	if addresses == nil {
		addresses = c.gatewaysExcept(n.address)
	}
	better, err := c.connect(ctx, addresses)
	if err != nil {
		return n
	}
	c.adopt(better)
	n.Close()
	return better
}

func (c *Client) adopt(n *connection) {
	c.cfg.Logger.Debug("connected", "gateway", n.address)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.current, c.problem = n, nil
	if c.connected != nil {
		close(c.connected)
		c.connected = nil
	}
	c.postStatus()
	c.applyWelcome()
}

func (c *Client) disconnected(why error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if why != nil && c.problem == nil {
		c.cfg.Logger.Info("not connected", "error", why)
	}
	c.current, c.problem = nil, why
	c.postStatus()
}

// gatewaysExcept lists known gateways in random order, which spreads the fleet.
func (c *Client) gatewaysExcept(address string) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return shuffled(slices.DeleteFunc(slices.Clone(c.gateways), func(a string) bool { return a == address }))
}

func shuffled(addresses []string) []string {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses
}

func nonEmpty(address string) []string {
	if address == "" {
		return nil
	}
	return []string{address}
}

// connect returns the first gateway to accept. A paused one never answers, so
// later addresses get their turn without waiting for it, at growing intervals
// lest a busy cluster be swamped with handshakes.
func (c *Client) connect(ctx context.Context, addresses []string) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	greeted, failed := make(chan *connection), make(chan error, len(addresses))
	err := errNoGateway
	for running := 0; running > 0 || len(addresses) > 0; {
		var hedge <-chan time.Time
		if len(addresses) > 0 {
			go c.greetFor(ctx, addresses[0], greeted, failed)
			addresses, hedge = addresses[1:], time.After(hedgeDelay<<running)
			running++
		}
		select {
		case n := <-greeted:
			return n, nil
		case err = <-failed:
			if running--; IsDenied(err) || ctx.Err() != nil {
				return nil, err
			}
		case <-hedge:
		case <-ctx.Done():
			return nil, fmt.Errorf("no gateway answered: %w", ctx.Err())
		}
	}
	return nil, err
}

func (c *Client) greetFor(ctx context.Context, address string, greeted chan<- *connection, failed chan<- error) {
	began := time.Now()
	conn, err := c.cfg.Dialer.Dial(ctx, address, identity.Gateway, mux)
	if err != nil {
		failed <- err
		return
	}
	n := &connection{Conn: conn, client: c, address: address, doubted: make(chan move, 2)}
	conn.Session.Store(n)
	if _, err := wire.GatewayHello.Do(ctx, conn, &wire.HelloRequest{Build: c.cfg.Build}); err != nil {
		conn.Close()
		failed <- err
		return
	}
	c.mu.Lock()
	c.quickestGreeting = min(c.quickestGreeting, time.Since(began))
	c.mu.Unlock()
	select {
	case greeted <- n:
	case <-ctx.Done():
		conn.Close()
	}
}

// await returns the current connection, once there is one.
func (c *Client) await(ctx context.Context) (*connection, error) {
	for {
		c.mu.Lock()
		n, problem := c.current, c.problem
		if n != nil && n.Context().Err() == nil {
			c.mu.Unlock()
			return n, nil
		}
		if c.connected == nil {
			c.connected = make(chan struct{})
		}
		connected := c.connected
		c.mu.Unlock()
		if IsDenied(problem) {
			return nil, problem
		}
		select {
		case <-connected:
		case <-ctx.Done():
			return nil, errors.Join(ctx.Err(), problem)
		}
	}
}

// retry runs try until it succeeds or fails for good. A gateway that keeps
// failing may be cut off from the servers, so another is sought meanwhile.
func retry[Reply any](ctx context.Context, c *Client, try func(*connection) (*Reply, error)) (*Reply, error) {
	var pause backoff
	var failing *connection
	var since time.Time
	for {
		n, err := c.await(ctx)
		if err != nil {
			return nil, err
		}
		if n != failing {
			failing, since = n, time.Now()
		}
		reply, err := try(n)
		if !rpc.Retryable(err) {
			return reply, err
		}
		if n.Context().Err() == nil && ctx.Err() == nil {
			refused(ctx, err)
			if rpc.CodeOf(err) != rpc.Overloaded && time.Since(since) > longestPause {
				n.doubt()
			}
			pause.wait(ctx, err)
		}
		if ctx.Err() != nil {
			return nil, errors.Join(ctx.Err(), err)
		}
	}
}

// call makes a small call on the main connection.
func call[Request, Reply any](ctx context.Context, c *Client, method rpc.Call[Request, Reply], request *Request) (*Reply, error) {
	return retry(ctx, c, func(n *connection) (*Reply, error) { return method.Do(ctx, n.Conn, request) })
}

// backoff doubles its pauses, and spreads them so that a crowd does not return as one.
type backoff struct{ last time.Duration }

func (b *backoff) wait(ctx context.Context, after error) {
	b.last = min(max(2*b.last, firstPause), longestPause)
	pause := b.last/2 + rand.N(b.last/2)
	if after != nil {
		pause += rpc.AsError(after).RetryAfter
	}
	sleep(ctx, pause)
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
