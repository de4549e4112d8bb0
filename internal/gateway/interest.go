package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/gateway/admission"
	"vouch/internal/gateway/awaited"
	"vouch/internal/gateway/cache"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// interestPause lets a crowd of arriving devices share the messages to each other gateway.
	interestPause = 20 * time.Millisecond
	// peerKeepAlive has a silent gateway passed over after 1.2 to 1.6 s.
	peerKeepAlive = 400 * time.Millisecond
)

// relay knows which gateways have subscribers for each folder. Its locks are apart, and none is an RWMutex, whose every writer
// waits for its readers to be scheduled. On a starved gateway that takes long, and a shard's news would wait for each device that leaves.
type relay struct {
	server *Server
	mux    rpc.Mux
	coming awaited.Set[cache.Key] // Content that is still on its way from another gateway.

	mu        sync.Mutex
	reached   map[string]*reach      // By name.
	listeners map[uint64][]*rpc.Conn // Gateways with subscribers, by folder.

	peersMu sync.Mutex
	peers   map[string]*peer    // By address.
	ours    map[uint64]struct{} // Folders with subscribers here, as the peers were told.

	untoldMu sync.Mutex      // The only one that is taken under a shard's.
	untold   map[uint64]bool // Whether each folder that has changed since then has subscribers. Nil unless tellPeers runs.
}

// peer is another gateway, which is told what this one listens for.
type peer struct {
	client *rpc.Client
	stop   context.CancelFunc
	conn   *rpc.Conn // The connection that has been told of relay.ours.
}

func (r *relay) init(s *Server) {
	r.server = s
	r.peers, r.ours, r.listeners = map[string]*peer{}, map[uint64]struct{}{}, map[uint64][]*rpc.Conn{}
	r.reached = map[string]*reach{}
	wire.GatewayRelay.Handle(&r.mux, func(_ *rpc.Conn, message *wire.Relay) { s.relayed(message) })
}

func (r *relay) setPeers(addresses []string) {
	r.peersMu.Lock()
	defer r.peersMu.Unlock()
	for address, p := range r.peers {
		if !slices.Contains(addresses, address) {
			p.stop()
			delete(r.peers, address)
		}
	}
	for _, address := range addresses {
		if r.peers[address] == nil {
			ctx, stop := context.WithCancel(r.server.life)
			dialer := r.server.cfg.Dialer
			dialer.KeepAlive, dialer.OnSilence = peerKeepAlive, (*rpc.Conn).GiveUpCalls
			p := &peer{client: dialer.Client(address, identity.Gateway, &r.mux), stop: stop}
			r.peers[address] = p
			r.server.workers.Go(func() { r.listenTo(ctx, p) })
		}
	}
}

func (r *relay) peerClients() map[string]*rpc.Client {
	r.peersMu.Lock()
	defer r.peersMu.Unlock()
	clients := make(map[string]*rpc.Client, len(r.peers))
	for address, p := range r.peers {
		clients[address] = p.client
	}
	return clients
}

func (r *relay) listenTo(ctx context.Context, p *peer) {
	defer p.client.Close()
	for ok := true; ok; ok = clock.Sleep(ctx, 2*retryPause) {
		conn, err := p.client.Connect(ctx)
		if err != nil {
			continue
		}
		r.mu.Lock()
		r.reached[conn.Peer().Name] = &reach{conn: conn, allowance: admission.NewPeer()}
		r.mu.Unlock()
		r.peersMu.Lock()
		p.conn = conn
		p.tell(&wire.Interest{Added: slices.Collect(maps.Keys(r.ours))})
		r.peersMu.Unlock()
		select {
		case <-conn.Context().Done():
		case <-ctx.Done():
		}
		r.mu.Lock()
		maps.DeleteFunc(r.reached, func(_ string, to *reach) bool { return to.conn == conn })
		r.mu.Unlock()
	}
}

// tell closes a connection that missed a change, so that the next starts afresh.
func (p *peer) tell(interest *wire.Interest) {
	if p.conn != nil && wire.GatewayInterest.Send(p.conn, interest) != nil {
		p.conn.Close()
		p.conn = nil
	}
}

func (r *relay) setInterest(folder uint64, wanted bool) {
	r.untoldMu.Lock()
	defer r.untoldMu.Unlock()
	if r.untold == nil {
		r.untold = map[uint64]bool{}
		go r.tellPeers()
	}
	r.untold[folder] = wanted
}

func (r *relay) takeUntold() map[uint64]bool {
	r.untoldMu.Lock()
	defer r.untoldMu.Unlock()
	untold := r.untold
	if r.untold = nil; len(untold) > 0 {
		r.untold = map[uint64]bool{}
	}
	return untold
}

// tellPeers sends changes of interest until there are no more.
func (r *relay) tellPeers() {
	for untold := r.takeUntold(); len(untold) > 0; untold = r.takeUntold() {
		change := &wire.Interest{}
		r.peersMu.Lock()
		for folder, wanted := range untold {
			if wanted {
				r.ours[folder], change.Added = struct{}{}, append(change.Added, folder)
			} else {
				delete(r.ours, folder)
				change.Removed = append(change.Removed, folder)
			}
		}
		for _, p := range r.peers {
			p.tell(change)
		}
		r.peersMu.Unlock()
		time.Sleep(interestPause)
	}
}

// listenersOf returns the gateways that have subscribers for a folder.
func (r *relay) listenersOf(folder uint64) []*rpc.Conn {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.listeners[folder])
}

func (r *relay) noteInterest(conn *rpc.Conn, interest *wire.Interest) {
	if conn.Session.CompareAndSwap(nil, r) {
		context.AfterFunc(conn.Context(), func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			for folder := range r.listeners {
				r.forget(conn, folder)
			}
		})
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, folder := range interest.Added {
		if conn.Context().Err() == nil && !slices.Contains(r.listeners[folder], conn) {
			r.listeners[folder] = append(r.listeners[folder], conn)
		}
	}
	for _, folder := range interest.Removed {
		r.forget(conn, folder)
	}
}

func (r *relay) forget(conn *rpc.Conn, folder uint64) {
	if to := r.reached[conn.Peer().Name]; to != nil {
		to.members.Delete(folder)
	}
	if r.listeners[folder] = without(r.listeners[folder], conn); len(r.listeners[folder]) == 0 {
		delete(r.listeners, folder)
	}
}
