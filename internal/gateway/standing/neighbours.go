// Package standing is how gateways keep track of each other, on connections that carry no content.
package standing

import (
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/gateway/leaving"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	pollInterval = 500 * time.Millisecond
	// silentAfter is one poll, and the time that a neighbour has to answer it.
	silentAfter = pollInterval + 400*time.Millisecond
	// longSilence outlasts a starved gateway's silences.
	longSilence = 2500 * time.Millisecond
	promptly    = 250 * time.Millisecond
)

// Neighbours keeps asking the other gateways how they are doing.
type Neighbours struct {
	Dialer rpc.Dialer
	// OnSilence is called when one that was answering stops, and again once no starvation would explain that.
	OnSilence func(address string, long bool)

	mu    sync.Mutex
	known map[string]*neighbour // By address.
}

type neighbour struct {
	stop                context.CancelFunc
	standing            *wire.Standing
	asked, heard, taken time.Time
	client              *rpc.Client
}

func (n *neighbour) silent() bool { return time.Since(n.heard) >= silentAfter }

// Set says who they are. Each is polled by one of workers, until ctx ends.
func (all *Neighbours) Set(ctx context.Context, workers *sync.WaitGroup, addresses []string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for address, n := range all.known {
		if !slices.Contains(addresses, address) {
			n.stop()
			delete(all.known, address)
		}
	}
	if all.known == nil {
		all.known = map[string]*neighbour{}
	}
	for _, address := range addresses {
		if all.known[address] == nil {
			ctx, stop := context.WithCancel(ctx)
			n := &neighbour{stop: stop, client: all.Dialer.Client(address, identity.Gateway, nil)}
			all.known[address] = n
			workers.Go(func() { all.poll(ctx, address, n) })
		}
	}
}

func (all *Neighbours) poll(ctx context.Context, address string, n *neighbour) {
	defer n.client.Close()
	silence := time.AfterFunc(silentAfter, func() { all.OnSilence(address, false) })
	defer silence.Stop()
	long := time.AfterFunc(longSilence, func() { all.OnSilence(address, true) })
	defer long.Stop()
	for ok := true; ok; ok = clock.Sleep(ctx, pollInterval) {
		asked := time.Now()
		if standing, err := wire.GatewayStanding.Do(ctx, n.client, &wire.Empty{}); err == nil {
			silence.Reset(silentAfter)
			long.Reset(longSilence)
			all.mu.Lock()
			n.standing, n.asked, n.heard = standing, asked, time.Now()
			all.mu.Unlock()
		}
	}
}

// Answering returns those that have not fallen silent.
func (all *Neighbours) Answering() (clients []*rpc.Client) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, n := range all.known {
		if !n.silent() {
			clients = append(clients, n.client)
		}
	}
	return clients
}

// Ask returns them all, with the standing of each that answers promptly. Behind a crippled link
// none does, so the last poll stands in, if it was sent after since.
func (all *Neighbours) Ask(ctx context.Context, m *wire.ClusterMap, since time.Time) []leaving.Peer {
	ctx, cancel := context.WithTimeout(ctx, promptly)
	defer cancel()
	peers := make([]leaving.Peer, 0, len(m.GetServers()))
	var asking sync.WaitGroup
	all.mu.Lock()
	for _, server := range m.GetServers() {
		if n := all.known[server.Address]; n != nil {
			peers = append(peers, leaving.Peer{Zone: server.ZoneKey(), Silent: n.silent()})
			peer := &peers[len(peers)-1]
			if n.asked.After(since) && time.Since(n.heard) < longSilence {
				peer.Standing = n.standing
			}
			asking.Go(func() {
				if standing, err := wire.GatewayStanding.Do(ctx, n.client, &wire.Empty{}); err == nil {
					peer.Standing, peer.Silent = standing, false
				}
			})
		}
	}
	all.mu.Unlock()
	asking.Wait()
	return peers
}

// Reports returns the news of each that has answered since the last call.
func (all *Neighbours) Reports() (reports []*wire.HomeReport) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for address, n := range all.known {
		if n.heard.After(n.taken) {
			report := &wire.HomeReport{Fit: n.standing.Welcoming} // The last release has no more to say.
			if n.taken = n.heard; n.standing.Report != nil {
				report = n.standing.Report.CloneVT()
			}
			report.Address, reports = address, append(reports, report)
		}
	}
	return reports
}

func (all *Neighbours) client(address string) *rpc.Client {
	all.mu.Lock()
	defer all.mu.Unlock()
	if n := all.known[address]; n != nil {
		return n.client
	}
	return nil
}
