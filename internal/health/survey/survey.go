// Package survey asks the servers for the facts that package health judges.
package survey

import (
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/health"
	"vouch/internal/identity"
	"vouch/internal/meta/metaclient"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	answerTimeout    = 3 * time.Second
	electionPatience = 1500 * time.Millisecond
	listedBehind     = 20
)

// Surveyor keeps a connection to each block server and gateway. It is safe for concurrent use.
type Surveyor struct {
	meta   *metaclient.Client
	dialer rpc.Dialer
	names  sync.Map // Of folders, by id.

	mu      sync.Mutex
	clients map[peer]*rpc.Client
}

type peer struct{ name, address, role string }

// New returns a Surveyor that dials when first needed.
func New(meta *metaclient.Client, dialer rpc.Dialer) *Surveyor {
	return &Surveyor{meta: meta, dialer: dialer, clients: map[peer]*rpc.Client{}}
}

// Close ends the connections.
func (s *Surveyor) Close() { s.keepOnly(nil) }

func (s *Surveyor) keepOnly(servers []*wire.Server) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for p, client := range s.clients {
		if !slices.ContainsFunc(servers, func(server *wire.Server) bool { return p == peer{server.Name, server.Address, server.Role} }) {
			client.Close()
			delete(s.clients, p)
		}
	}
}

func ask[Request, Reply any](ctx context.Context, s *Surveyor, server *wire.Server, call rpc.Call[Request, Reply], request *Request) (*Reply, error) {
	p := peer{server.Name, server.Address, server.Role}
	s.mu.Lock()
	if s.clients[p] == nil {
		s.clients[p] = s.dialer.To(p.name).Client(p.address, identity.Role(p.role), nil)
	}
	client := s.clients[p]
	s.mu.Unlock()
	return briefly(ctx, func(ctx context.Context) (*Reply, error) { return call.Do(ctx, client, request) })
}

func briefly[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	return call(ctx)
}

// Facts asks every server, and returns within a few seconds whatever is down. It needs no majority.
// Unless timeOneIn is zero, the gateways also time one save in so many, until the next call.
func (s *Surveyor) Facts(ctx context.Context, timeOneIn uint32) (f health.Facts) {
	_, f.FleetErr = briefly(ctx, s.meta.FetchMap)
	f.Map = s.meta.Map()
	s.keepOnly(f.Map.GetServers())
	metas := sync.OnceValues(func() ([]*wire.MetaStatus, error) { return s.metaStatuses(ctx, f.Map) })
	f.Answers = make([]health.Answer, len(f.Map.GetServers()))
	var asking sync.WaitGroup
	for i, server := range f.Map.GetServers() {
		asking.Go(func() { f.Answers[i] = s.answer(ctx, server, metas, timeOneIn) })
	}
	asking.Go(func() { f.Stops = s.Stops(ctx) })
	asking.Go(func() { f.Vault, f.VaultUnknown = s.vault(ctx) })
	asking.Go(func() { f.Room.Usage = s.usage(ctx) })
	if f.FleetErr == nil {
		f.Fleet, f.FleetErr = briefly(ctx, s.meta.Overview)
	}
	if f.Fleet != nil && !f.Fleet.Alarms.GetStored() {
		recent, _ := s.meta.Activity(ctx, &wire.ActivityRequest{}) // The count of mass changes is unknown either way.
		f.Activity = recent.GetDevices()
	}
	asking.Wait()
	f.Room.Names = s.folderNames(ctx, f)
	return f
}

// metaStatuses waits out a change of leader, which is no problem.
func (s *Surveyor) metaStatuses(ctx context.Context, m *wire.ClusterMap) ([]*wire.MetaStatus, error) {
	for began := time.Now(); ; time.Sleep(electionPatience / 20) {
		statuses, err := briefly(ctx, s.meta.Status)
		leaderless := slices.ContainsFunc(m.GetGroups(), func(g *wire.Group) bool { return health.LeaderView(g.Id, statuses).Leader == "" })
		if err != nil || ctx.Err() != nil || !leaderless || time.Since(began) > electionPatience {
			return statuses, err
		}
	}
}

func (s *Surveyor) answer(ctx context.Context, server *wire.Server, metas func() ([]*wire.MetaStatus, error), timeOneIn uint32) health.Answer {
	a := health.Answer{Server: server}
	switch identity.Role(server.Role) {
	case identity.Meta:
		var statuses []*wire.MetaStatus
		statuses, a.Err = metas()
		for _, status := range statuses {
			if status.Server == server.Name {
				a.Meta = status
			}
		}
	case identity.Cache:
		a.Cache, a.Err = ask(ctx, s, server, wire.CacheObserve, &wire.Empty{})
	case identity.Block:
		a.Block, a.Err = ask(ctx, s, server, wire.BlockStatus, &wire.BlockStatusRequest{})
	default:
		a.Gateway, a.Err = ask(ctx, s, server, wire.GatewayObserve, &wire.GatewayStatsRequest{Limit: listedBehind, TimeOneIn: timeOneIn})
	}
	a.Refused = a.Err != nil && rpc.CodeOf(a.Err) == rpc.Denied
	return a
}
