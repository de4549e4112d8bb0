// Package metaclient is how every other node reaches the metadata servers.
//
// A call finds its group's leader and follows it through failures, retrying
// until the context ends, so give it a deadline. Every read is confirmed by a
// quorum. A request must not be modified once it has been passed in.
package metaclient

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/gather"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Config says how to find a cluster.
type Config struct {
	Seeds  []string // Addresses of metadata servers. One that answers is enough.
	Dialer rpc.Dialer
	// Relayed lets a client that reaches no metadata server go through block servers and gateways.
	Relayed bool
	Dir     string // Where Witness keeps its marks, if anywhere.
}

// Client is safe for concurrent use.
type Client struct {
	cfg        Config
	mux        rpc.Mux
	clusterMap atomic.Pointer[wire.ClusterMap]
	learning   sync.Mutex    // Keeps the credentials' list of servers in step with the map.
	selections atomic.Uint64 // Numbers the follows.
	confirmed  moment        // The map, by a quorum.
	maxOutage  atomic.Int64  // A duration, or zero for no limit.
	accesses   *gather.Line[string, *wire.AccessReply]
	life       context.Context
	end        context.CancelFunc

	mu      sync.Mutex
	remotes map[string]*remote // By address.
	groups  map[uint32]*group
}

var errClosed = errors.New("the metadata client is closed")

// New returns a client that is usable at once. It dials when first needed.
func New(cfg Config) *Client {
	c := &Client{cfg: cfg, remotes: map[string]*remote{}, groups: map[uint32]*group{}}
	c.life, c.end = context.WithCancel(context.Background())
	c.accesses = c.newAccessLine()
	wire.MetaEvent.Handle(&c.mux, c.receiveEvent)
	if cfg.Dir != "" {
		c.loadMarks()
	}
	return c
}

// GiveUpAfter ends each call that has found no leader for so long, for work that is too long to have a deadline.
func (c *Client) GiveUpAfter(outage time.Duration) { c.maxOutage.Store(int64(outage)) }

// Close ends the connections and fails every call.
func (c *Client) Close() { c.end() }

// Run keeps Map fresh until ctx ends, then closes the client. A short command
// needs no Run, nor does a caller that loops on Watch itself.
func (c *Client) Run(ctx context.Context) error {
	defer c.Close()
	for ctx.Err() == nil {
		if _, err := c.watchMap(ctx); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// Map returns the newest map seen, or nil before the first. Do not modify it.
func (c *Client) Map() *wire.ClusterMap { return c.clusterMap.Load() }

// FetchMap returns a map that shows every change acknowledged before the call.
func (c *Client) FetchMap(ctx context.Context) (*wire.ClusterMap, error) {
	if _, err := c.Watch(ctx, &wire.WatchRequest{AfterVersion: math.MaxUint64}); err != nil {
		return nil, err
	}
	return c.Map(), nil
}

func (c *Client) watchMap(ctx context.Context) (*wire.WatchReply, error) {
	return c.Watch(ctx, &wire.WatchRequest{AfterVersion: math.MaxUint64, MapVersion: c.Map().GetVersion()})
}

// Learn adopts a map from elsewhere, if it is newer than the client's.
func (c *Client) Learn(m *wire.ClusterMap) {
	c.learning.Lock()
	defer c.learning.Unlock()
	if m.GetVersion() > c.Map().GetVersion() {
		c.clusterMap.Store(m)
		c.cfg.Dialer.Credentials.HearServers(m.ServerList(), m.Addresses(identity.Gateway))
	}
}

// confirmMap follows a quorum's word that there is no later map. This node then refuses the servers that have left it.
func (c *Client) confirmMap() {
	c.learning.Lock()
	defer c.learning.Unlock()
	m := c.Map()
	c.cfg.Dialer.Credentials.ConfirmServers(m.ServerList(), m.Addresses(identity.Gateway))
	c.confirmed.note()
}

// InTouch reports whether a quorum has lately confirmed the map, and so who has been removed. It allows for an election or two.
func (c *Client) InTouch() bool { return c.confirmed.within(10 * time.Second) }

// Shards lists the shards in a map.
func Shards(m *wire.ClusterMap) []uint32 {
	var shards []uint32
	for _, g := range m.GetGroups() {
		if g.Id != wire.ControlGroup {
			shards = append(shards, g.Id)
		}
	}
	return shards
}

// Server returns a connection to one named metadata server, leader or not.
func (c *Client) Server(name string) (rpc.Caller, error) {
	server, err := c.remoteNamed(name)
	if err != nil {
		return nil, err
	}
	return server.link(quick), nil
}

func (c *Client) remoteNamed(name string) (*remote, error) {
	for _, server := range c.Map().GetServers() {
		if server.Name == name && server.Role == string(identity.Meta) {
			return c.remoteAt(server.Address), nil
		}
	}
	return nil, rpc.Errorf(rpc.Unavailable, "metadata server %q is not in the cluster map", name)
}

func (c *Client) remoteAt(address string) *remote {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.remotes[address] == nil {
		c.remotes[address] = newRemote(c, address)
	}
	return c.remotes[address]
}

func (c *Client) metaServers() []*wire.Server {
	return slices.DeleteFunc(slices.Clone(c.Map().GetServers()), func(s *wire.Server) bool {
		return s.Role != string(identity.Meta)
	})
}

// addresses lists everyone worth asking. The seeds stay in it, in case every
// server in an old map has since been replaced, and so do those that the credentials remember from the last run.
func (c *Client) addresses() []string {
	addresses := slices.Clone(c.cfg.Seeds)
	for _, server := range c.metaServers() {
		addresses = append(addresses, server.Address)
	}
	for _, server := range c.cfg.Dialer.Credentials.Known().Servers {
		if server.Role == identity.Meta && server.Address != "" {
			addresses = append(addresses, server.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}
