package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	standingInterval = 500 * time.Millisecond
	// standingTime outlasts a starved gateway's silences. One that is silent for longer loses its devices.
	standingTime = 2500 * time.Millisecond
)

// neighbours keeps asking the other gateways how they are doing, on connections that carry no content.
type neighbours struct {
	mu    sync.Mutex
	known map[string]*neighbour // By address.
}

type neighbour struct {
	stop         context.CancelFunc
	standing     *wire.Standing
	asked, heard time.Time
	client       *rpc.Client
}

func (s *Server) setNeighbours(addresses []string) {
	all := &s.neighbours
	all.mu.Lock()
	defer all.mu.Unlock()
	for address, n := range all.known {
		if !slices.Contains(addresses, address) {
			n.stop()
			delete(all.known, address)
		}
	}
	for _, address := range addresses {
		if all.known[address] == nil {
			ctx, stop := context.WithCancel(s.life)
			n := &neighbour{stop: stop, client: s.cfg.Dialer.Client(address, identity.Gateway, nil)}
			all.known[address] = n
			s.workers.Go(func() { all.poll(ctx, n, func() { s.tellSilence(address) }) })
		}
	}
}

// poll calls onSilence when a neighbour that was answering stops.
func (all *neighbours) poll(ctx context.Context, n *neighbour, onSilence func()) {
	defer n.client.Close()
	silence := time.AfterFunc(standingInterval+silentAfter, onSilence)
	defer silence.Stop()
	for ok := true; ok; ok = clock.Sleep(ctx, standingInterval) {
		asked := time.Now()
		if standing, err := wire.GatewayStanding.Do(ctx, n.client, &wire.Empty{}); err == nil {
			silence.Reset(standingInterval + silentAfter)
			all.mu.Lock()
			n.standing, n.asked, n.heard = standing, asked, time.Now()
			all.mu.Unlock()
		}
	}
}

func (all *neighbours) clients() map[string]*rpc.Client {
	all.mu.Lock()
	defer all.mu.Unlock()
	clients := make(map[string]*rpc.Client, len(all.known))
	for address, n := range all.known {
		clients[address] = n.client
	}
	return clients
}

// answering returns those that have not fallen silent.
func (all *neighbours) answering() (clients []*rpc.Client) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, n := range all.known {
		if time.Since(n.heard) < standingInterval+silentAfter {
			clients = append(clients, n.client)
		}
	}
	return clients
}

// inTouch returns a moment at or after which one of them was hearing from every metadata group.
func (all *neighbours) inTouch() (latest time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, n := range all.known {
		if n.standing.GetWelcoming() && n.asked.After(latest) {
			latest = n.asked
		}
	}
	return latest
}

// plannerBefore returns the first gateway that answers and would plan homes, if it comes before an address.
func (all *neighbours) plannerBefore(first string) (planner *rpc.Client) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for address, n := range all.known {
		if address < first && time.Since(n.heard) < standingTime && n.standing.PlansHomes {
			first, planner = address, n.client
		}
	}
	return planner
}

func (s *Server) standing() *wire.Standing {
	fresh, stale := s.freshness()
	doubted, _ := s.blocks.Unreached()
	return &wire.Standing{
		FreshGroups: fresh, DoubtedBlockServers: doubted, Devices: uint32(s.load.devices.Load()), LagNs: s.load.lag.Load(),
		Welcoming: len(stale) == 0 && !s.draining.Load() && !s.blockless.Load(), PlansHomes: true, Crawls: s.blocks.Crawls(),
	}
}
