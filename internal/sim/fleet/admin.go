package fleet

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"time"

	"vouch/internal/collect"
	"vouch/internal/sim/check"
	"vouch/internal/sim/report"
	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

// The first load machine is also the administrator. On the others these do nothing.

// createFolders returns the ids of the plan's folders, as JSON.
func (m *machine) createFolders(ctx context.Context) ([]byte, error) {
	if m.admin == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	names := make([]string, len(m.Plan.Shares))
	for number := range names {
		names[number] = workload.FolderName(number)
	}
	var ids []uint64
	for batch := range slices.Chunk(names, changeBatch) {
		reply, err := m.admin.Meta.Change(ctx, &wire.Change{CreateFolders: batch})
		if err != nil {
			return nil, err
		}
		for _, folder := range reply.Folders {
			ids = append(ids, folder.Id)
		}
	}
	return json.Marshal(ids)
}

func (m *machine) collector() collect.Collector {
	return collect.Collector{Meta: m.admin.Meta, Blocks: m.admin.Blocks}
}

// collect plays the gc events: one collection each, or one after another for as
// long as the event lasts. They have no grace period, so safety is on trial.
func (m *machine) collect(ctx context.Context) {
	for _, hit := range m.Plan.Hits {
		if hit.Kind != workload.GC || m.admin == nil || !m.sleepUntil(ctx, hit.From) {
			continue
		}
		m.recorder.Record(func(h *check.History) { h.Collected = true })
		for again := true; again && ctx.Err() == nil; again = m.recorder.Now() < m.start.Add(hit.To) {
			patient, cancel := context.WithTimeout(ctx, m.Plan.Duration.Duration+drainTimeout)
			_, err := m.collector().Whole(patient, 0)
			if cancel(); err != nil {
				slog.Warn("a collection did not finish", "error", err) // As it may not, while a server is down.
			} else {
				m.note(func(r *report.Record) { r.Collections++ })
			}
			if m.recorder.Now() < m.start.Add(hit.To) {
				time.Sleep(time.Second)
			}
		}
	}
}

// checkBlocks has every copy of every retained block read.
func (m *machine) checkBlocks(ctx context.Context) error {
	if m.admin == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	health, err := m.collector().Fsck(ctx, false)
	m.recorder.Record(func(h *check.History) { h.MissingBlocks = int(health.Missing) })
	m.note(func(r *report.Record) { r.Blocks = &health })
	return err
}
