package meta

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"vouch/internal/health"
	"vouch/internal/meta/activity"
	"vouch/internal/meta/control"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	countInterval = 250 * time.Millisecond
	alarmInterval = 2 * time.Second
)

// recentActivity has a lock of its own, so that counting and reading never hold up a commit.
// Every replica counts, so that a new leader knows too.
type recentActivity struct {
	mu sync.Mutex
	activity.Tally
	sinceNs int64 // When it began to count.
}

// withActivity counts the commits applied so far, and then lends the tally.
func (m *shardMachine) withActivity(use func(_ *activity.Tally, leading bool)) {
	m.recent.mu.Lock()
	defer m.recent.mu.Unlock()
	m.mu.Lock()
	commits, leading := m.uncounted, m.resign != nil
	m.uncounted = nil
	m.mu.Unlock()
	for _, commit := range commits {
		m.recent.Count(commit)
	}
	use(&m.recent.Tally, leading)
}

func (s *Server) hostedShards() []*shardMachine {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.shards))
}

func (s *Server) countActivity(context.Context) {
	for _, m := range s.hostedShards() {
		m.withActivity(func(*activity.Tally, bool) {})
	}
}

func (s *Server) activity(_ context.Context, _ *rpc.Conn, request *wire.ActivityRequest) (*wire.ActivityReply, error) {
	report := &wire.ActivityReply{Commits: s.metrics.commits.Load()}
	limit := min(cmp.Or(request.Limit, wire.MaxActivity), wire.MaxActivity)
	for _, m := range s.hostedShards() {
		m.withActivity(func(tally *activity.Tally, leading bool) {
			if tally.Forget(request.ClearedNs); leading {
				report.Devices = append(report.Devices, tally.Busiest(s.now(), request.Device, int(limit))...)
				report.SinceNs = max(report.SinceNs, m.recent.sinceNs)
			}
		})
	}
	return wire.MergeActivity(limit, report), nil
}

// storeMassChanges has the control group's leader join the shards' counts, since a device
// writes to many. What fails is found again in the next round.
func (s *Server) storeMassChanges(ctx context.Context) {
	if s.host.Leader(wire.ControlGroup) != s.cfg.Name || s.controlFormat() < 2 {
		return
	}
	cleared, _ := view(s, wire.ControlGroup, func(r kv.Reader) (map[string]int64, error) {
		return control.ClearedSince(r, s.now().Add(-2*activity.Window))
	})
	recent, _ := s.peers.Activity(ctx, &wire.ActivityRequest{ClearedNs: cleared})
	found, _ := view(s, wire.ControlGroup, func(r kv.Reader) ([]*wire.MassChange, error) {
		return control.NewMassChanges(r, health.FindMassChanges(recent.GetDevices()), s.now())
	})
	if len(found) > 0 {
		_, _ = s.decideAs(ctx, s.cfg.Name, &wire.ControlCommand{MassChanges: &wire.MassChanges{Devices: found}})
	}
}
