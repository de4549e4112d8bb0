// Package blockclient stores and reads blocks across the block servers. No
// call waits for one server while others could answer it.
package blockclient

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vouch/internal/blocks/placement"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

var (
	// ErrNotFound means that every server answered, and none has a good copy.
	ErrNotFound = rpc.Errorf(rpc.NotFound, "no block server has a good copy")
	// ErrUnavailable means that too few servers answered. A retry may succeed.
	ErrUnavailable = rpc.Errorf(rpc.Unavailable, "too few block servers are available")
)

// callTimeout ends a call to a server that answers pings but not requests.
const callTimeout = 30 * time.Second

// Config is what a Client needs.
type Config struct {
	Dialer rpc.Dialer
	// Map returns the newest known cluster map, or nil. It is called often.
	Map        func() *wire.ClusterMap
	Registerer prometheus.Registerer
}

// Client is safe for concurrent use.
type Client struct {
	// Layout returns the placement under the newest known map.
	Layout func() *placement.Layout

	dialer     rpc.Dialer
	life       context.Context
	close      context.CancelFunc
	flights    flights
	storing    pace
	reading    pace
	hedges     prometheus.Counter
	abandoned  prometheus.Counter
	putSeconds prometheus.Histogram

	mu    sync.Mutex
	peers map[endpoint]*peer
}

// New returns a Client, which connects as it needs to.
func New(cfg Config) *Client {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(cfg.Registerer).NewCounter(prometheus.CounterOpts{Name: "vouch_blockclient_" + name, Help: help})
	}
	c := &Client{
		Layout:    placement.Follow(cfg.Map),
		dialer:    cfg.Dialer,
		hedges:    counter("hedges_total", "Times that a slow answer made the client ask one more server."),
		abandoned: counter("abandoned_total", "Requests to a lagging server that were left for repair to finish."),
		peers:     map[endpoint]*peer{},
		putSeconds: promauto.With(cfg.Registerer).NewHistogram(prometheus.HistogramOpts{
			Name: "vouch_blockclient_put_seconds", Help: "Time until two servers have made a batch durable.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
	}
	c.life, c.close = context.WithCancel(context.Background())
	return c
}

// Close ends every connection, and with them any third copy still in flight.
func (c *Client) Close() { c.close() }

func (c *Client) peer(server *wire.Server) *peer {
	c.mu.Lock()
	defer c.mu.Unlock()
	at := endpointOf(server)
	p := c.peers[at]
	if p == nil {
		p = newPeer(c.life, c.dialer, at)
		c.peers[at] = p
	}
	return p
}

// rank keeps the servers' order, except that those that lag come later, and those out of reach last.
func (c *Client) rank(servers []*wire.Server) []*peer {
	peers := make([]*peer, 0, len(servers))
	var later, last []*peer
	for _, server := range servers {
		switch p := c.peer(server); {
		case p.unreachable():
			last = append(last, p)
		case p.lagging():
			later = append(later, p)
		default:
			peers = append(peers, p)
		}
	}
	return append(append(peers, later...), last...)
}

func unavailable(cause error) error {
	if cause == nil {
		return ErrUnavailable
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, cause)
}
