// Package tracker is a gateway's part in sites. It tells a device whom to ask for blocks, tells a source who is a
// member, and counts each site's traffic. It keeps nothing durable, and only speed rests on gateways' agreeing.
package tracker

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

const (
	// listTime is how long a folder's members, once gathered, are good for.
	listTime    = 500 * time.Millisecond
	keptLists   = 1024
	keptAccess  = 16 << 10
	longestText = 64
)

// Config is what a Tracker needs of its gateway.
type Config struct {
	Name   string
	Dialer rpc.Dialer
	Map    func() *wire.ClusterMap
	Access func(context.Context, *wire.AccessRequest) (*wire.AccessReply, error)
	// Members lists a folder's subscribers here that listen, and Homes the other gateways that have any subscribers.
	Members func(folder uint64) []*wire.Source
	Homes   func(folder uint64) []string
}

// Tracker is safe for concurrent use.
type Tracker struct {
	cfg       Config
	sites     atomic.Pointer[wire.Sites]
	gathering singleflight.Group

	mu      sync.Mutex
	ledger  swarm.Ledger
	lists   *simplelru.LRU[uint64, list]
	access  *simplelru.LRU[string, *access]
	others  map[string]*other // By address.
	traffic map[string]*wire.SiteTraffic
}

// list is a folder's members that listen, by site.
type list struct {
	bySite map[string][]*wire.Source
	at     time.Time
}

// New returns a tracker that knows of no site.
func New(cfg Config) *Tracker {
	t := &Tracker{cfg: cfg, others: map[string]*other{}, traffic: map[string]*wire.SiteTraffic{}}
	t.lists, _ = simplelru.NewLRU[uint64, list](keptLists, nil) // Neither can fail: the sizes are positive.
	t.access, _ = simplelru.NewLRU[string, *access](keptAccess, nil)
	return t
}

// Register adds the calls that other gateways make.
func (t *Tracker) Register(mux *rpc.Mux) {
	wire.TrackerSources.Handle(mux, func(_ context.Context, _ *rpc.Conn, request *wire.SourcesRequest) (*wire.Sources, error) {
		return &wire.Sources{All: t.cfg.Members(request.Folder)}, nil
	})
	wire.TrackerSeek.Handle(mux, func(ctx context.Context, _ *rpc.Conn, request *wire.SeekRequest) (*wire.Sources, error) {
		return t.seekHere(ctx, request)
	})
}

// Watched takes the control group's news, before that renews the gateway's lease. It reports whether the sites have changed.
func (t *Tracker) Watched(news *wire.WatchReply) bool {
	t.forget(slices.Concat(news.ChangedDevices, news.Regrants.GetDevices()), news.EverythingChanged)
	if news.Sites == nil || slices.EqualFunc(news.Sites.All, t.sites.Load().GetAll(), (*wire.Site).EqualVT) {
		return false
	}
	t.sites.Store(news.Sites)
	return true
}

// Place is where one connection's device is. The zero value is nowhere.
type Place struct {
	hello  atomic.Pointer[wire.HelloRequest]
	source atomic.Pointer[wire.Source]
}

// Greeted notes a hello. A device listens only at its own address.
func (p *Place) Greeted(hello *wire.HelloRequest) {
	kept := &wire.HelloRequest{}
	if net.ParseIP(hello.Address) != nil {
		kept.Address = hello.Address
	}
	if host, _, err := net.SplitHostPort(hello.Listening); err == nil && host == kept.Address && len(hello.Listening) <= longestText {
		kept.Listening = hello.Listening
	}
	p.hello.Store(kept)
}

// Address returns the device's own.
func (p *Place) Address() string { return p.hello.Load().GetAddress() }

// Source returns the device as in its last welcome, or nil if that named no site.
func (p *Place) Source() *wire.Source { return p.source.Load() }

// Locate puts a device's site in its welcome.
func (t *Tracker) Locate(p *Place, device identity.Peer, assigned string, welcome *wire.Welcome) {
	hello := p.hello.Load()
	site := t.sites.Load().Of(assigned, hello.GetAddress())
	if site == nil || hello.GetAddress() == "" {
		p.source.Store(nil)
		return
	}
	source := &wire.Source{Name: device.Name, Key: device.Key, Site: site.Name}
	if !site.NoNeighbours {
		source.Address = hello.Listening
	}
	p.source.Store(source)
	welcome.Site, welcome.Address = &wire.Site{Name: site.Name, NoNeighbours: site.NoNeighbours, Port: site.Port}, hello.Address
}

// Sources returns a device's neighbours in a folder, and one of its site's caches.
func (t *Tracker) Sources(ctx context.Context, asker *wire.Source, request *wire.SourcesRequest) (*wire.Sources, error) {
	if asker == nil {
		return &wire.Sources{}, nil
	}
	members := t.members(ctx, request.Folder)[asker.Site]
	var caches []*wire.Source
	for _, server := range t.cfg.Map().GetServers() {
		if server.Role == string(identity.Cache) && server.Site == asker.Site && server.State == wire.Server_ACTIVE {
			caches = append(caches, wire.CacheSource(server))
		}
	}
	// All of a folder's members use the same cache, so its blocks enter once.
	all := append(swarm.Neighbours(asker.Name, members), swarm.Nearest(folderName(request.Folder), caches, 1)...)
	return &wire.Sources{All: all, Members: uint32(len(members))}, nil
}

// Count adds to a site's traffic.
func (t *Tracker) Count(site string, traffic *wire.SiteTraffic) {
	if t.sites.Load().Named(site) == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.traffic[site] == nil {
		t.traffic[site] = &wire.SiteTraffic{}
	}
	maps.DeleteFunc(traffic.Faults, func(source string, _ *wire.SourceFaults) bool { return len(source) > 2*longestText })
	t.traffic[site].Add(&wire.SiteTraffic{FromServers: traffic.FromServers, FromSite: traffic.FromSite, Faults: traffic.Faults})
}

// Traffic returns the figures of each site since the gateway started, with so many devices connected.
func (t *Tracker) Traffic(connected map[string]uint32) *wire.SitesTraffic {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := &wire.SitesTraffic{Sites: map[string]*wire.SiteTraffic{}}
	for _, site := range t.sites.Load().GetAll() {
		all.Sites[site.Name] = &wire.SiteTraffic{Devices: connected[site.Name]}
		all.Sites[site.Name].Add(t.traffic[site.Name])
	}
	return all
}
