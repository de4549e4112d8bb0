package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/brake"
	"vouch/internal/collect"
	"vouch/internal/meta/metaclient"
	"vouch/internal/sim/check"
	"vouch/internal/sim/report"
	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

const (
	fsckTimeout = 20 * time.Second
	// fsckSaves is more than fsck could read in that time.
	fsckSaves = 900_000
)

// The leading machine is also the administrator. On the others these do nothing.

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
	if err := m.raiseThresholds(ctx, ids); err != nil {
		return nil, fmt.Errorf("raise the brake's thresholds: %w", err)
	}
	if err := m.createSites(ctx); err != nil {
		return nil, fmt.Errorf("name the sites: %w", err)
	}
	return json.Marshal(ids)
}

// raiseThresholds leaves the brake counting every commit, since that is part of a commit's cost.
func (m *machine) raiseThresholds(ctx context.Context, ids []uint64) error {
	busiest := m.Plan.BusiestFolders()
	m.note(func(r *report.Record) { r.RaisedThresholds = len(busiest) })
	return inParallel(ctx, 64, busiest, func(folder int, ctx context.Context) error {
		_, err := m.admin.Meta.Brake(ctx, &wire.BrakeRequest{Folder: ids[folder], Verb: wire.BrakeRequest_SET_THRESHOLD, Threshold: brake.MaxThreshold})
		return err
	})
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
			patient, cancel := context.WithTimeout(ctx, m.start.Add(m.Plan.Duration.Duration+m.patience()).Sub(m.recorder.Now()))
			_, err := m.collector().Whole(patient, 0)
			if cancel(); err != nil {
				m.warn("a collection did not finish: " + err.Error()) // As it may not, while a server is down.
			} else {
				m.note(func(r *report.Record) { r.Collections++ })
			}
			if m.recorder.Now() < m.start.Add(hit.To) {
				time.Sleep(time.Second)
			}
		}
	}
}

// checkBlocks has fsck read every copy of every retained block. A large run
// cannot wait for that, and settles for asking the servers' indexes.
func (m *machine) checkBlocks(ctx context.Context) error {
	if m.admin == nil {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, fsckTimeout)
	defer cancel()
	if float64(m.Plan.Folders.Count*m.Plan.Folders.Files)+m.Plan.Saves.PerSecond*m.Plan.Duration.Seconds() > fsckSaves {
		cancel()
	}
	health, err := m.collector().Fsck(brief, false)
	read := brief.Err() == nil
	if !read {
		health, err = m.lookUpBlocks(ctx)
	}
	m.recorder.Record(func(h *check.History) { h.MissingBlocks = int(health.Missing) })
	m.note(func(r *report.Record) { r.Blocks = &report.Blocks{Health: health, Read: read} })
	return err
}

// lookUpBlocks counts the retained blocks, and those that two servers do not both list.
func (m *machine) lookUpBlocks(ctx context.Context) (collect.Health, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	var blocks, missing atomic.Uint64
	shards := metaclient.Shards(m.admin.Meta.Map())
	err := inParallel(ctx, len(shards), shards, func(shard uint32, ctx context.Context) error {
		for after := (wire.BlockKey{}); ; {
			keys, more, err := m.admin.Meta.Retained(ctx, shard, after)
			if err != nil || len(keys) == 0 {
				return err
			}
			byFolder := map[uint64][]wire.Hash{}
			for _, key := range keys {
				byFolder[key.Folder] = append(byFolder[key.Folder], key.Hash)
			}
			blocks.Add(uint64(len(keys)))
			err = inParallel(ctx, 64, slices.Collect(maps.Keys(byFolder)), func(folder uint64, ctx context.Context) error {
				absent, err := m.admin.Blocks.Present(ctx, folder, 0, byFolder[folder])
				if m.SkipRefill { // A block that had two copies may have one until then, which is read instead.
					absent = slices.DeleteFunc(absent, func(hash wire.Hash) bool {
						data, err := m.admin.Blocks.Get(ctx, folder, hash)
						return err == nil && wire.Sum(data) == hash
					})
				}
				missing.Add(uint64(len(absent)))
				return err
			})
			if after = keys[len(keys)-1]; err != nil || !more {
				return err
			}
		}
	})
	return collect.Health{Blocks: blocks.Load(), Missing: missing.Load()}, err
}
