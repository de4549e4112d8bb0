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

// relay knows which gateways have subscribers for each folder.
type relay struct {
	server *Server
	mux    rpc.Mux
	coming awaited.Set[cache.Key] // Content that is still on its way from another gateway.

	mu        sync.RWMutex
	peers     map[string]*peer    // By address.
	reached   map[string]*reach   // By name.
	ours      map[uint64]struct{} // Folders with subscribers here.
	untold    map[uint64]struct{} // Those that have joined or left ours since the peers were told.
	telling   bool
	listeners map[uint64][]*rpc.Conn // Gateways with subscribers, by folder.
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
	r.untold, r.reached = map[uint64]struct{}{}, map[string]*reach{}
	wire.GatewayRelay.Handle(&r.mux, func(_ *rpc.Conn, message *wire.Relay) { s.relayed(message) })
}

func (r *relay) setPeers(addresses []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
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
	r.mu.RLock()
	defer r.mu.RUnlock()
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
		p.conn, r.reached[conn.Peer().Name] = conn, &reach{conn: conn, allowance: admission.NewPeer()}
		p.tell(&wire.Interest{Added: slices.Collect(maps.Keys(r.ours))})
		r.mu.Unlock()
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
	r.mu.Lock()
	defer r.mu.Unlock()
	if wanted {
		r.ours[folder] = struct{}{}
	} else {
		delete(r.ours, folder)
	}
	if r.untold[folder] = struct{}{}; !r.telling {
		r.telling = true
		go r.tellPeers()
	}
}

// tellPeers sends changes of interest until there are no more.
func (r *relay) tellPeers() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.untold) > 0 {
		change := &wire.Interest{}
		for folder := range r.untold {
			if _, wanted := r.ours[folder]; wanted {
				change.Added = append(change.Added, folder)
			} else {
				change.Removed = append(change.Removed, folder)
			}
		}
		r.untold = map[uint64]struct{}{}
		for _, p := range r.peers {
			p.tell(change)
		}
		r.mu.Unlock()
		time.Sleep(interestPause)
		r.mu.Lock()
	}
	r.telling = false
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
