package meta

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/health"
	"vouch/internal/meta/activity"
	"vouch/internal/meta/control"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/formats"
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
	// unrecalled is how far each folder's log went then, if it had news that still counts.
	unrecalled map[uint64]uint64

	harms folder.Harms // Needs no lock.
}

// withActivity counts the commits applied so far, and then lends the tally.
func (m *shardMachine) withActivity(use func(_ *activity.Tally, leading bool)) {
	m.recent.mu.Lock()
	defer m.recent.mu.Unlock()
	m.mu.Lock()
	commits, leading := m.uncounted, m.resign != nil
	m.uncounted = nil
	m.mu.Unlock()
	m.count(&m.recent.Tally, commits...)
	use(&m.recent.Tally, leading)
}

// count takes a commit whole if the log cannot say more of it.
func (m *shardMachine) count(tally *activity.Tally, commits ...*wire.FolderCommit) {
	if len(commits) == 0 {
		return
	}
	_, _ = view(m.server, m.id, func(r kv.Reader) (none struct{}, _ error) {
		r = m.runner.Recent(r)
		for i, commit := range commits {
			if rest, err := folder.WithoutFinishing(r, commit); err == nil {
				commits[i] = rest
			}
			if rest, err := folder.WithoutKept(r, commits[i]); err == nil {
				commits[i] = rest
			}
		}
		return none, nil
	})
	for _, commit := range commits {
		tally.Count(commit)
	}
}

// busiest first forgets what administrators have approved, which is no news to them.
func (m *shardMachine) busiest(tally *activity.Tally, device string, limit int) []*wire.Activity {
	found := tally.Busiest(m.server.now(), device, limit)
	forgot, _ := view(m.server, m.id, func(r kv.Reader) (forgot bool, _ error) {
		r = m.runner.Recent(r)
		for _, a := range found {
			if until, _ := folder.ApprovedUntil(r, a.Folder, a.Device); until >= a.FirstTimeNs { // If that is unknown, they count.
				tally.ForgetIn(a.Folder, a.Device, until)
				forgot = true
			}
		}
		return forgot, nil
	})
	if forgot {
		return tally.Busiest(m.server.now(), device, limit)
	}
	return found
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

// countedSince is the earliest time that a tally can cover.
func countedSince(now time.Time) int64 {
	return (now.UnixNano()/int64(activity.Window) - 1) * int64(activity.Window)
}

// recallActivity has leaders count what was committed before they started, from the folders' logs.
func (s *Server) recallActivity(ctx context.Context) {
	for _, m := range s.ledShards() {
		m.recent.mu.Lock()
		heads := maps.Clone(m.recent.unrecalled)
		m.recent.mu.Unlock()
		for id, head := range heads {
			earlier, err := m.recall(ctx, id, head)
			if err != nil { // The next round tries again.
				break
			}
			m.withActivity(func(tally *activity.Tally, _ bool) {
				tally.Absorb(earlier, s.now())
				delete(m.recent.unrecalled, id)
			})
		}
	}
}

// recall rests for as long as it reads, since a server that has just started has better things to do.
func (m *shardMachine) recall(ctx context.Context, id, head uint64) (*activity.Tally, error) {
	const page = 1024
	var tally activity.Tally
	commit := &wire.FolderCommit{Folder: id}
	for after, since := uint64(0), countedSince(m.server.now()); ; {
		began := time.Now()
		entries, err := view(m.server, m.id, func(r kv.Reader) ([]*wire.LogEntry, error) {
			return folder.EntriesSince(r, id, since, after, head, page)
		})
		for _, entry := range entries {
			if after = entry.Revision.Seq; entry.Revision.TimeNs >= since {
				commit.Revisions, commit.VersionControl = append(commit.Revisions, entry.Revision), commit.VersionControl || entry.VersionControl
			}
			if !entry.Continues {
				m.count(&tally, commit)
				commit = &wire.FolderCommit{Folder: id}
			}
		}
		if !clock.Sleep(ctx, time.Since(began)) || len(entries) < page {
			return &tally, cmp.Or(err, ctx.Err())
		}
	}
}

func (s *Server) activity(_ context.Context, _ *rpc.Conn, request *wire.ActivityRequest) (*wire.ActivityReply, error) {
	report := &wire.ActivityReply{Commits: s.metrics.commits.Load()}
	limit := min(cmp.Or(request.Limit, wire.MaxActivity), wire.MaxActivity)
	for _, m := range s.hostedShards() {
		m.withActivity(func(tally *activity.Tally, leading bool) {
			if tally.Forget(request.ClearedNs); leading {
				report.Devices = append(report.Devices, m.busiest(tally, request.Device, int(limit))...)
				if len(m.recent.unrecalled) > 0 {
					report.SinceNs = max(report.SinceNs, m.recent.sinceNs)
				}
			}
		})
	}
	return wire.MergeActivity(limit, report), nil
}

// storeMassChanges has the control group's leader join the shards' counts, since a device
// writes to many. What fails is found again in the next round.
func (s *Server) storeMassChanges(ctx context.Context) {
	if s.host.Leader(wire.ControlGroup) != s.cfg.Name || s.controlFormat() < formats.Alarms {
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
