package metaclient

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/identity"
	"vouch/internal/meta/tunnel"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// headStart is how long the current path has to answer before others are tried too.
	headStart   = 250 * time.Millisecond
	raceTimeout = 3 * time.Second
	racePause   = 250 * time.Millisecond
	// goodToReturn prompt answers in a row, a second apart, end a detour.
	goodToReturn = 3
	// A detour costs two handshakes, so a race tries only a few, through servers that have answered lately.
	mostDetours = 2
	lately      = time.Second
	// A path is broken only once it has been silent for outrunBy times as long as another took to answer.
	// Whatever slows them all, as starvation does, then costs no handshake.
	outrunBy = 3
	// rivalsKept is how long after a race that nobody won its rivals stay connected, in case there is another.
	rivalsKept  = 30 * time.Second
	adriftAfter = 2 * time.Second
)

// A lane is a connection of its own, so that listings never delay commits, and
// neither delays a lease or makes a working path look dead.
type lane int

const (
	quick lane = iota
	bulk
	vital // For what keeps a client in the cluster: its lease, and who leads. Nothing here grows with load.
	lanes
)

// path is one way to a server. It connects only when used.
type path struct {
	via   string // Another server's address, or empty if direct.
	links [lanes]*rpc.Client
	close context.CancelFunc
}

// remote is one metadata server. A leader that its peers can reach stays the
// leader, so a client that cannot reach it goes through one of them.
type remote struct {
	client   *Client
	address  string
	path     atomic.Pointer[path]
	racing   atomic.Bool
	answered moment
	rivals   map[string]*rival // By via. They belong to whoever is racing.
}

// rival is a path that outlives its race, so that no handshake is begun twice.
type rival struct {
	*path
	unused *time.Timer // Closes it.
}

func newRemote(c *Client, address string) *remote {
	r := &remote{client: c, address: address, rivals: map[string]*rival{}}
	r.path.Store(r.open(""))
	return r
}

func (r *remote) link(lane lane) *rpc.Client { return r.path.Load().links[lane] }

func (r *remote) open(via string) *path {
	dialer := r.client.cfg.Dialer
	if via != "" {
		dialer = tunnel.Through(dialer, via, r.client.roleAt(via))
	}
	life, end := context.WithCancel(r.client.life)
	p := &path{via: via, close: end}
	for lane := range p.links {
		p.links[lane] = dialer.Client(r.address, identity.Meta, &r.client.mux)
		context.AfterFunc(life, p.links[lane].Close)
	}
	return p
}

// doubt looks for a path that works, without waiting for it.
func (r *remote) doubt() {
	if r.answered.within(headStart) || r.racing.Swap(true) {
		return
	}
	go func() {
		defer r.racing.Store(false)
		current := r.path.Load()
		if winner := r.race(current); winner != nil {
			for _, kept := range r.rivals {
				if kept.unused.Stop(); kept.path != winner {
					kept.close() // It was outrun too, and its handshake may never end.
				}
			}
			clear(r.rivals)
			r.replace(current, winner)
		}
		clock.Sleep(r.client.life, racePause)
	}()
}

// race returns a path that has outrun the current one, or nil. Leaving one that is only slow would repeat every call.
func (r *remote) race(current *path) *path {
	began := time.Now()
	ctx, end := context.WithTimeout(r.client.life, raceTimeout)
	defer end()
	refused, refuse := context.WithCancel(ctx)
	go func() {
		defer refuse()
		if current.answers(ctx) {
			end()
		}
	}()
	// staysSilent waits for the current path, unless that has failed outright.
	staysSilent := func(wait time.Duration) bool {
		clock.Sleep(refused, wait)
		return ctx.Err() == nil && !r.answered.within(time.Since(began))
	}
	outruns := func(p *path) bool {
		asked := time.Now()
		return p.answers(ctx) && staysSilent(outrunBy*time.Since(asked)-time.Since(began))
	}
	if !staysSilent(headStart) {
		return nil
	}
	vias := slices.DeleteFunc(append(r.detours(current), ""), func(via string) bool { return via == current.via })
	winners := make(chan *path, len(vias))
	for _, via := range vias {
		go func(p *path) {
			if peer := r.client.directPathTo(via); peer != nil && !outruns(peer) || !outruns(p) {
				p = nil
			}
			winners <- p
		}(r.rival(via))
	}
	for range vias {
		if winner := <-winners; winner != nil {
			return winner
		}
	}
	return nil
}

// directPathTo returns the path in use to a metadata server, unless that is a detour, which says nothing of a tunnel through it.
func (c *Client) directPathTo(address string) *path {
	if address != "" && c.roleAt(address) == identity.Meta {
		if p := c.remoteAt(address).path.Load(); p.via == "" {
			return p
		}
	}
	return nil
}

func (r *remote) rival(via string) *path {
	if kept := r.rivals[via]; kept == nil || !kept.unused.Reset(rivalsKept) {
		p := r.open(via)
		r.rivals[via] = &rival{p, time.AfterFunc(rivalsKept, p.close)}
	}
	return r.rivals[via].path
}

// detours picks servers to go through. When none answers either, the trouble is
// this client's own or everyone's, and more handshakes would only feed it.
func (r *remote) detours(current *path) []string {
	vias := slices.DeleteFunc(r.client.addresses(), func(via string) bool {
		return via == r.address || via == current.via || !r.client.remoteAt(via).answered.within(lately)
	})
	rand.Shuffle(len(vias), func(i, j int) { vias[i], vias[j] = vias[j], vias[i] })
	if vias = vias[:min(len(vias), mostDetours)]; current.links[vital].Connected() != nil {
		return vias // Relays cannot be tried for free, so they wait until the connection has been given up.
	}
	return append(vias, r.client.relays()...)
}

// adrift reports a client that may use any server's tunnel, and has been out of touch for longer than an election.
func (c *Client) adrift() bool { return c.cfg.Relayed && !c.confirmed.within(adriftAfter) }

// relays picks a gateway and another block server, if the client is adrift.
func (c *Client) relays() (vias []string) {
	credentials := c.cfg.Dialer.Credentials
	for _, role := range relayRoles {
		others := slices.DeleteFunc(slices.Clone(credentials.Known().Servers), func(s identity.ListedServer) bool {
			return s.Role != role || s.Name == credentials.Peer().Name
		})
		if len(others) > 0 && c.adrift() {
			vias = append(vias, others[rand.N(len(others))].Address)
		}
	}
	return vias
}

var relayRoles = [...]identity.Role{identity.Gateway, identity.Block}

func (c *Client) roleAt(address string) identity.Role {
	for _, server := range c.cfg.Dialer.Credentials.Known().Servers {
		if server.Address == address {
			return server.Role
		}
	}
	return identity.Meta
}

func (p *path) answers(ctx context.Context) bool {
	_, err := wire.MetaLocate.Do(ctx, p.links[vital], &wire.LocateRequest{MapVersion: math.MaxUint64})
	return err == nil
}

// replace fails the calls on the old path, which are then retried on the new.
func (r *remote) replace(old, next *path) {
	if !r.path.CompareAndSwap(old, next) {
		next.close()
		return
	}
	old.close()
	if next.via == "" {
		slog.Info("a metadata server can be reached directly again", "address", r.address)
		return
	}
	slog.Warn("a metadata server can be reached only through another", "address", r.address, "through", next.via)
	go r.returnFrom(next)
}

// returnFrom ends a detour once the direct path has been good for a while.
func (r *remote) returnFrom(detour *path) {
	direct := r.open("")
	for good := 0; good < goodToReturn; {
		if !clock.Sleep(r.client.life, time.Second) || r.path.Load() != detour {
			direct.close()
			return
		}
		ctx, cancel := context.WithTimeout(r.client.life, 2*headStart)
		if good++; !direct.answers(ctx) {
			good = 0
		}
		cancel()
	}
	r.replace(detour, direct)
}
