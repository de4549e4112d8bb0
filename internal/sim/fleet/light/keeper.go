package light

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/device/sync/syncer"
	"vouch/internal/link"
	"vouch/internal/sim/check"
	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

const (
	// readBackTimeout is how long a block may stay unavailable once every fault is over.
	readBackTimeout = 30 * time.Second
	fillOps         = 128 // Held in memory at once.
)

// Keeper fills folders before a run, and reads them back after it. It follows none.
type Keeper struct {
	link     *link.Client
	recorder *check.Recorder
}

// NewKeeper connects a keeper that lives until ctx ends. cfg needs only a dialer, gateways and a recorder.
func NewKeeper(ctx context.Context, cfg Config) Keeper {
	k := Keeper{link.New(link.Config{Gateways: cfg.Gateways, Dialer: cfg.Dialer, Build: "light", Logger: discard}), cfg.Recorder}
	go k.link.Run(ctx)
	return k
}

// Fill creates files.
func (k Keeper) Fill(ctx context.Context, f *Folder, files []workload.Save) error {
	for chunk := range slices.Chunk(files, fillOps) {
		bytes, blocks := &saved{fresh: map[wire.Hash]func() []byte{}}, new(Blocks)
		batch := syncer.Batch{Folder: f.ID, Read: func(hash wire.Hash) ([]byte, error) { return bytes.fresh[hash](), nil }}
		records, now := make([]check.Save, len(chunk)), k.recorder.Now()
		for i, save := range chunk {
			records[i] = check.Save{Device: check.Keeper, Started: now, Finished: now}
			w := work{Save: save, record: &records[i]}
			o := w.op()
			bytes.generate(blocks, save.Content)
			o.write(w, bytes)
			batch.Ops = append(batch.Ops, o.Op)
		}
		outcomes, err := syncer.Commit(ctx, k.link, batch)
		if err != nil {
			return err
		}
		for i, outcome := range outcomes {
			k.recorder.Saved(f.Number, answered(records[i], outcome, k.recorder.Now()))
		}
	}
	return nil
}

// Audit records a folder's whole log, and reads content back while budget has
// bytes left. numberOf names the devices.
func (k Keeper) Audit(ctx context.Context, f *Folder, budget *atomic.Int64, numberOf func(device string) int32) error {
	history, err := k.link.History(ctx, &wire.HistoryRequest{Folder: f.ID})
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
			if seen[hash] = true; !k.readable(ctx, f.ID, hash, size) {
				audited.Unreadable = append(audited.Unreadable, uint32(r.Seq))
			}
		}
	}
	k.recorder.Record(func(h *check.History) { h.Merge(&check.History{Folders: map[int]*check.Folder{f.Number: audited}}) })
	return ctx.Err()
}

func (k Keeper) readable(ctx context.Context, folder uint64, hash wire.Hash, size int) bool {
	ctx, cancel := context.WithTimeout(ctx, readBackTimeout)
	defer cancel()
	data, err := k.link.Fetch(ctx, folder, hash, size)
	return err == nil && wire.Sum(data) == hash
}
