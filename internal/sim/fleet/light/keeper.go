package light

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/link"
	"vouch/internal/sim/check"
	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

// readBackTimeout is how long a block may stay unavailable once every fault is over.
const readBackTimeout = 30 * time.Second

// Keeper fills folders before a run, and reads them back after it. It follows none.
type Keeper struct{ device *Device }

// NewKeeper connects a keeper that lives until ctx ends. cfg needs no number or folders.
func NewKeeper(ctx context.Context, cfg Config) Keeper {
	cfg.Number = check.Keeper
	d := New(ctx, cfg)
	d.connect()
	return Keeper{d}
}

// Fill creates files.
func (k Keeper) Fill(ctx context.Context, f *Folder, files []workload.Save) error {
	for chunk := range slices.Chunk(files, batchOps) {
		saves, now := make([]queued, len(chunk)), k.device.Recorder.Now()
		for i, save := range chunk {
			saves[i] = queued{Save: save, record: check.Save{Started: now, Finished: now}}
		}
		if _, err := k.device.commit(ctx, f, 0, saves); err != nil {
			return err
		}
	}
	return nil
}

// Audit records a folder's whole log, and reads content back while budget has
// bytes left. numberOf names the devices.
func (k Keeper) Audit(ctx context.Context, f *Folder, budget *atomic.Int64, numberOf func(device string) int32) error {
	history, err := k.device.link.History(ctx, &wire.HistoryRequest{Folder: f.ID})
	if err != nil {
		return err
	}
	audited, seen := &check.Folder{}, map[wire.Hash]bool{}
	for _, r := range history.Revisions {
		audited.Log = append(audited.Log, check.Note(r, numberOf(r.Device)))
	}
	const mostFailures, mostReads = 3, 200 // Each takes a round trip at least.
	for _, r := range slices.Backward(history.Revisions) {
		for i, hash := range wire.SplitHashes(r.Content.GetHashes()) {
			size := r.Content.BlockLength(i)
			if seen[hash] || len(seen) >= mostReads || len(audited.Unreadable) >= mostFailures || budget.Add(-int64(max(size, 32<<10))) < 0 {
				continue
			}
			if seen[hash] = true; !k.readable(ctx, link.Want{Folder: f.ID, Hash: hash, Size: size}) {
				audited.Unreadable = append(audited.Unreadable, uint32(r.Seq))
			}
		}
	}
	k.device.Recorder.Record(func(h *check.History) { h.Merge(&check.History{Folders: map[int]*check.Folder{f.Number: audited}}) })
	return ctx.Err()
}

func (k Keeper) readable(ctx context.Context, want link.Want) bool {
	ctx, cancel := context.WithTimeout(ctx, readBackTimeout)
	defer cancel()
	data, err := k.device.link.Fetch(ctx, want)
	return err == nil && wire.Sum(data) == want.Hash
}
