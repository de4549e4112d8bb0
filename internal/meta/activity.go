package meta

import (
	"context"
	"strings"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const activityWindow = int64(10 * time.Minute)

// recentActivity counts revisions by device, in this window and the last. Every
// replica counts, so that a new leader knows too, and nothing goes to disk.
type recentActivity struct {
	window            int64
	current, previous map[string]*wire.Activity
}

func (a *recentActivity) turnTo(timeNs int64) {
	window := timeNs / activityWindow
	switch {
	case a.current != nil && (window == a.window || window == a.window-1):
		return
	case window == a.window+1:
		a.previous = a.current
	default:
		a.previous = nil
	}
	a.window, a.current = window, map[string]*wire.Activity{}
}

func (a *recentActivity) count(commit *wire.FolderCommit) {
	first := commit.Revisions[0]
	a.turnTo(first.TimeNs)
	device := a.current[first.Device]
	if device == nil {
		device = &wire.Activity{Device: strings.Clone(first.Device)} // The name points into the command.
		a.current[device.Device] = device
	}
	device.LastTimeNs = first.TimeNs
	for _, r := range commit.Revisions {
		switch {
		case r.Deleted:
			device.Deleted++
		case len(r.Parent) == 0:
			device.Created++
		default:
			device.Changed++
		}
	}
}

func (s *Server) activity(_ context.Context, _ *rpc.Conn, request *wire.ActivityRequest) (*wire.ActivityReply, error) {
	report := &wire.ActivityReply{Commits: s.metrics.commits.Load()}
	for _, m := range s.ledShards() {
		m.mu.Lock()
		m.recent.turnTo(s.now().UnixNano())
		for _, window := range []map[string]*wire.Activity{m.recent.current, m.recent.previous} {
			for name, device := range window {
				if request.Device == "" || request.Device == name {
					report.Devices = append(report.Devices, device.CloneVT())
				}
			}
		}
		m.mu.Unlock()
	}
	return wire.MergeActivity(wire.MaxActivity, report), nil
}
