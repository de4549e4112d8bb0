// Package standing keeps asking the other gateways how they are doing, on connections that carry no content.
package standing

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
	// silentAfter is how long a neighbour has to answer before devices are told to check on it.
	silentAfter = 400 * time.Millisecond
	// standingTime outlasts a starved gateway's silences. One that is silent for longer loses its devices.
	standingTime = 2500 * time.Millisecond
)

// Neighbours are the other gateways. The zero value has none.
type Neighbours struct {
	mu    sync.Mutex
	known map[string]*neighbour // By address.
}

type neighbour struct {
	stop         context.CancelFunc
	standing     *wire.Standing
	asked, heard time.Time
	client       *rpc.Client
}

// Set asks those at these addresses, until life ends. It calls onSilence when one that was answering stops.
func (all *Neighbours) Set(life context.Context, dialer rpc.Dialer, addresses []string, onSilence func(address string)) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.known == nil {
		all.known = map[string]*neighbour{}
	}
	for address, n := range all.known {
		if !slices.Contains(addresses, address) {
			n.stop()
			delete(all.known, address)
		}
	}
	for _, address := range addresses {
		if all.known[address] == nil {
			ctx, stop := context.WithCancel(life)
			n := &neighbour{stop: stop, client: dialer.Client(address, identity.Gateway, nil)}
			all.known[address] = n
			go all.poll(ctx, n, func() { onSilence(address) })
		}
	}
}

func (all *Neighbours) poll(ctx context.Context, n *neighbour, onSilence func()) {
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

// Clients has one for each address.
func (all *Neighbours) Clients() map[string]*rpc.Client {
	all.mu.Lock()
	defer all.mu.Unlock()
	clients := make(map[string]*rpc.Client, len(all.known))
	for address, n := range all.known {
		clients[address] = n.client
	}
	return clients
}

// Answering returns those that have not fallen silent.
func (all *Neighbours) Answering() (clients []*rpc.Client) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, n := range all.known {
		if time.Since(n.heard) < standingInterval+silentAfter {
			clients = append(clients, n.client)
		}
	}
	return clients
}

// InTouch returns a moment at or after which one of them was hearing from every metadata group.
func (all *Neighbours) InTouch() (latest time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, n := range all.known {
		if n.standing.GetWelcoming() && n.asked.After(latest) {
			latest = n.asked
		}
	}
	return latest
}

// All reports whether each of them has said so.
func (all *Neighbours) All(says func(*wire.Standing) bool) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, n := range all.known {
		if !says(n.standing) {
			return false
		}
	}
	return true
}

// PlannerBefore returns the first gateway that answers and would plan homes, if it comes before an address.
func (all *Neighbours) PlannerBefore(first string) (planner *rpc.Client) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for address, n := range all.known {
		if address < first && time.Since(n.heard) < standingTime && n.standing.PlansHomes {
			first, planner = address, n.client
		}
	}
	return planner
}
