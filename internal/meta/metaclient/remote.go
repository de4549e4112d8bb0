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
	adriftAfter = 2 * time.Second
)

// A lane is a connection of its own, so that listings never delay commits, and
// neither makes a working path look dead.
type lane int

const (
	quick lane = iota
	bulk
	probe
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
}

func newRemote(c *Client, address string) *remote {
	r := &remote{client: c, address: address}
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
		current, began := r.path.Load(), time.Now()
		switch winner := r.race(current); {
		case winner == nil || winner == current:
		case r.answered.within(time.Since(began)): // The path was only slow, and leaving it would repeat every call.
			winner.close()
		default:
			r.replace(current, winner)
		}
		clock.Sleep(r.client.life, racePause)
	}()
}

// race returns the first path to answer, or nil. The current one starts ahead,
// and is already connected, so it loses only if it is broken.
func (r *remote) race(current *path) (winner *path) {
	ctx, cancel := context.WithTimeout(r.client.life, raceTimeout)
	defer cancel()
	answers, running := make(chan *path, mostDetours+len(relayRoles)+2), 0
	enter := func(p *path) {
		running++
		go func() {
			if !p.answers(ctx) {
				p = nil
			}
			answers <- p
		}()
	}
	enter(current)
	select {
	case winner = <-answers:
		running--
	case <-time.After(headStart):
	}
	for _, via := range append(r.detours(current), "") {
		if winner == nil && via != current.via && !r.answered.within(headStart) {
			rival := r.open(via)
			defer func() {
				if rival != winner {
					rival.close()
				}
			}()
			enter(rival)
		}
	}
	for ; winner == nil && running > 0; running-- {
		winner = <-answers
	}
	return winner
}

// detours picks servers to go through. When none answers either, the trouble is
// this client's own or everyone's, and more handshakes would only feed it.
func (r *remote) detours(current *path) []string {
	vias := slices.DeleteFunc(r.client.addresses(), func(via string) bool {
		return via == r.address || via == current.via || !r.client.remoteAt(via).answered.within(lately)
	})
	rand.Shuffle(len(vias), func(i, j int) { vias[i], vias[j] = vias[j], vias[i] })
	return append(vias[:min(len(vias), mostDetours)], r.client.relays()...)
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
	_, err := wire.MetaLocate.Do(ctx, p.links[probe], &wire.LocateRequest{MapVersion: math.MaxUint64})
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
