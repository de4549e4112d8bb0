// Package neighbours moves blocks inside a site: from device to device, and from an office cache. Package swarm
// decides, and this one does as it says.
//
// A source is trusted with nothing. Its bytes are checked against a hash that came from the servers, and the servers
// are asked if no source serves. A source in turn gives only to those whom a gateway has just called members.
package neighbours

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"vouch/internal/identity"
	"vouch/internal/pacer"
	"vouch/internal/rpc"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

// deviceConnections is far more than ask any one device.
const deviceConnections = 256

// Gateway is the part of link.Client that a member uses.
type Gateway interface {
	Listening(address string)
	Sources(context.Context, *wire.SourcesRequest) (*wire.Sources, error)
	Seek(context.Context, *wire.SeekRequest) (*wire.Sources, error)
	CheckMember(context.Context, *wire.MemberRequest) (*wire.MemberReply, error)
	TellTraffic(context.Context, *wire.SiteTraffic) error
}

// Meters count and pace a device's content.
type Meters interface {
	// Give returns once the person's limit has room for so many bytes to a neighbour.
	Give(ctx context.Context, bytes int) error
	// Take is the same for bytes from one.
	Take(ctx context.Context, bytes int) error
	Limited() (up, down bool)
	Received() (fromServers, fromSite int64)
}

// Host is what a device has to offer its neighbours.
type Host struct {
	Store Store
	// The rest are seams for tests, and may be nil.
	Giving func(*wire.SitePieces)
	Listen func(address string) (net.Listener, error)
	Dial   func(ctx context.Context, address string) (net.Conn, error)
}

// Config describes a device to its Member.
type Config struct {
	Host
	Credentials *identity.Credentials
	Gateway     Gateway
	Meters      Meters
	Logger      *slog.Logger
}

// Member is a device's part in its site. Outside one it does nothing. It is safe for concurrent use.
type Member struct {
	cfg      Config
	exchange *Exchange     // Its lock comes before mu.
	moved    chan struct{} // The place has changed.
	busy     chan struct{} // There is traffic to tell of.
	uploads  uploads
	window   pacer.Window // Of what comes from the servers.

	mu        sync.Mutex
	life      context.Context // Of the stay in this place.
	leave     context.CancelFunc
	place     place
	peers     map[swarm.ID]peer
	lists     map[uint64]*sourceList
	announced announcements
	failures  failures
}

// place is where a gateway says the device is. The zero value is in no site.
type place struct {
	site, address string
	port          uint32
	noNeighbours  bool
}

// New returns a member that does nothing until Run.
func New(cfg Config) *Member {
	if cfg.Listen == nil {
		cfg.Listen = func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
	}
	m := &Member{cfg: cfg, moved: make(chan struct{}, 1), busy: make(chan struct{}, 1), peers: map[swarm.ID]peer{}}
	m.stay()
	m.exchange = NewExchange(stock{m}, cfg.Gateway.CheckMember, swarm.DeviceGifts, deviceConnections)
	m.exchange.device = m
	return m
}

// Welcomed hears where the device is.
func (m *Member) Welcomed(welcome *wire.Welcome) {
	m.moveTo(place{welcome.Site.GetName(), welcome.Address, welcome.Site.GetPort(), welcome.Site.GetNoNeighbours()})
}

// Offline says that the device has lost the servers, and so may be anywhere.
func (m *Member) Offline() { m.moveTo(place{}) }

func (m *Member) moveTo(p place) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.place != p {
		m.place = p
		m.leave()
		m.stay()
		raise(m.moved)
	}
}

func raise(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// Site returns the name of the device's site, if it has one.
func (m *Member) Site() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.place.site
}

// Run takes part in whichever site the device is in, until ctx ends. Offline must follow, and it may then be called again.
func (m *Member) Run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-m.moved:
			m.takePart(ctx)
		}
	}
}

// takePart returns once the device has left its site.
func (m *Member) takePart(ctx context.Context) {
	m.mu.Lock()
	p, life := m.place, m.life
	if m.mu.Unlock(); p.site == "" {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(life, cancel)()
	defer m.exchange.hangUp()
	var serving sync.WaitGroup
	defer serving.Wait()
	if !p.noNeighbours {
		serving.Go(func() { m.serve(ctx, p) })
	}
	m.tellTraffic(ctx)
}

func (m *Member) stay() {
	m.life, m.leave = context.WithCancel(context.Background())
	m.lists = map[uint64]*sourceList{}
}

// inSite needs mu.
func (m *Member) inSite() bool { return m.place.site != "" }

// serve listens only on the address that put the device in its site.
func (m *Member) serve(ctx context.Context, p place) {
	listener, err := m.cfg.Listen(net.JoinHostPort(p.address, fmt.Sprint(p.port)))
	if err != nil && p.port != 0 { // Another person's device on this machine has it.
		listener, err = m.cfg.Listen(net.JoinHostPort(p.address, "0"))
	}
	if err == nil {
		m.cfg.Gateway.Listening(listener.Addr().String())
		defer m.cfg.Gateway.Listening("")
		var mux rpc.Mux
		m.exchange.Register(&mux)
		err = rpc.Serve(ctx, rpc.ShortQueues(listener, queueTime), m.cfg.Credentials, &mux)
	}
	if err != nil {
		m.cfg.Logger.Warn("cannot serve this device's neighbours", "site", p.site, "error", err)
	}
}
