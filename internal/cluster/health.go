package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"vouch/internal/identity"
	"vouch/internal/wire"
)

const (
	healthTimeout    = 3 * time.Second
	electionPatience = 1500 * time.Millisecond
)

// Health is what every server says about itself. It needs no majority.
type Health struct {
	Servers  []ServerHealth `json:"servers"`
	Groups   []GroupHealth  `json:"groups"`
	Problems []string       `json:"problems"`
}

// ServerHealth is one server's state: ok, draining or failing.
type ServerHealth struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Zone    string `json:"zone"`
	Address string `json:"address"`
	State   string `json:"state"`
	Detail  string `json:"detail"`

	Meta    *wire.MetaStatus       `json:"-"`
	Block   *wire.BlockStatusReply `json:"block,omitempty"`
	Gateway *wire.GatewayStats     `json:"-"`
}

// GroupHealth is one Raft group as its leader sees it. Group 0 is the control group.
type GroupHealth struct {
	Group  uint32   `json:"group"`
	Leader string   `json:"leader"`
	Voters []string `json:"voters"`
}

// Health asks every server, and returns within a few seconds whatever is down.
func (a *Admin) Health(ctx context.Context) Health { return a.Watch(ctx, 0) }

// Watch is Health that also has the gateways time one save in so many, until the next call.
func (a *Admin) Watch(ctx context.Context, timeOneIn uint32) Health {
	health := Health{Problems: []string{}}
	if _, err := briefly(ctx, a.Meta.FetchMap); err != nil {
		health.Problems = append(health.Problems, "the control group does not answer: "+err.Error())
	}
	m := a.Meta.Map()
	metas := sync.OnceValues(func() ([]*wire.MetaStatus, error) { return a.metaStatuses(ctx, m) })
	health.Servers = make([]ServerHealth, len(m.GetServers()))
	var asking sync.WaitGroup
	for i, server := range m.GetServers() {
		asking.Go(func() { health.Servers[i] = a.ask(ctx, server, metas, timeOneIn) })
	}
	asking.Wait()
	for _, server := range health.Servers {
		if server.State == failing {
			health.Problems = append(health.Problems, server.Name+": "+server.Detail)
		}
	}
	statuses, _ := metas() // Each server's entry has the error.
	for _, group := range m.GetGroups() {
		state := leaderView(group.Id, statuses)
		if health.Groups = append(health.Groups, state); state.Leader == "" {
			health.Problems = append(health.Problems, fmt.Sprintf("group %d has no leader, so its commits are refused", group.Id))
		}
	}
	return health
}

// metaStatuses waits out a change of leader, which is no problem.
func (a *Admin) metaStatuses(ctx context.Context, m *wire.ClusterMap) ([]*wire.MetaStatus, error) {
	for began := time.Now(); ; time.Sleep(electionPatience / 20) {
		statuses, err := briefly(ctx, a.Meta.Status)
		leaderless := slices.ContainsFunc(m.GetGroups(), func(g *wire.Group) bool { return leaderView(g.Id, statuses).Leader == "" })
		if err != nil || !leaderless || time.Since(began) > electionPatience {
			return statuses, err
		}
	}
}

func briefly[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	return call(ctx)
}

const failing = "failing"

func (a *Admin) ask(ctx context.Context, server *wire.Server, metas func() ([]*wire.MetaStatus, error), timeOneIn uint32) ServerHealth {
	health := ServerHealth{Name: server.Name, Role: server.Role, Zone: server.Zone, Address: server.Address, State: "ok"}
	var err error
	switch identity.Role(server.Role) {
	case identity.Meta:
		var statuses []*wire.MetaStatus
		statuses, err = metas()
		for _, status := range statuses {
			if status.Server == server.Name {
				health.Meta = status
			}
		}
	case identity.Block:
		health.Block, err = briefly(ctx, func(ctx context.Context) (*wire.BlockStatusReply, error) {
			return a.Blocks.Status(ctx, server, &wire.BlockStatusRequest{})
		})
	default:
		client := a.Dialer.Client(server.Address, identity.Gateway, nil)
		defer client.Close()
		health.Gateway, err = briefly(ctx, func(ctx context.Context) (*wire.GatewayStats, error) {
			return wire.GatewayObserve.Do(ctx, client, &wire.GatewayStatsRequest{Limit: 20, TimeOneIn: timeOneIn})
		})
	}
	detail, ok := health.describe()
	if err != nil {
		detail, ok = err.Error(), false
	}
	if health.Detail = detail; !ok {
		health.State = failing
	} else if server.State == wire.Server_DRAINING {
		health.State = "draining"
	}
	return health
}

func (s ServerHealth) describe() (detail string, ok bool) {
	switch {
	case s.Meta.GetProblem() != "":
		return s.Meta.Problem, false
	case s.Meta != nil:
		leads := 0
		for _, group := range s.Meta.Groups {
			if group.Leader == s.Name {
				leads++
			}
		}
		return fmt.Sprintf("leads %d of its %d groups", leads, len(s.Meta.Groups)), true
	case s.Block.GetFull():
		return "its disk is full", false
	case s.Block != nil:
		detail = fmt.Sprintf("copies: %d, %s live, %s free", s.Block.Copies, humanize.IBytes(s.Block.LiveBytes), humanize.IBytes(s.Block.FreeBytes))
		if s.Block.MissingCopies > 0 {
			detail += fmt.Sprintf(", about %d to repair", s.Block.MissingCopies)
		}
		return detail, true
	case len(s.Gateway.GetStaleShards()) > 0:
		return fmt.Sprintf("it does not hear from shards %v", s.Gateway.StaleShards), false
	case s.Gateway != nil:
		return fmt.Sprintf("%d devices connected, %d behind", s.Gateway.ConnectedDevices, s.Gateway.BehindDevices), true
	}
	return "it did not answer", false
}

// leaderView believes the leader with the highest term, since a deposed one may not know yet.
func leaderView(group uint32, servers []*wire.MetaStatus) GroupHealth {
	view, term := GroupHealth{Group: group}, uint64(0)
	for _, server := range servers {
		for _, status := range server.Groups {
			if status.Group == group && status.Leader == server.Server && status.Term >= term {
				view.Leader, view.Voters, term = server.Server, status.Voters, status.Term
			}
		}
	}
	return view
}
