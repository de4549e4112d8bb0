//go:build !race

package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/blocks/pack"
	"vouch/internal/vault"
	"vouch/internal/wire"
)

// In the vault's world a block has one copy, with a stamp. shed_test.go has the real stores.

var errShed = errors.New("no server has it")

func (w *site) store(block pack.Block) { w.stamps[block.Key] = max(w.stamps[block.Key], block.Stamp) }

// supply is a device that has what no promise covers.
func (w *site) supply(keys ...wire.BlockKey) {
	for _, key := range keys {
		w.store(pack.Block{Key: key, Stamp: 1 << 62})
	}
}

func (w *site) Put(_ context.Context, folder, epoch uint64, blocks ...blockclient.Block) error {
	_, err := call(w.scheduler, func() (any, error) {
		for _, block := range blocks {
			w.store(pack.Block{Key: wire.BlockKey{Folder: folder, Hash: wire.Sum(block.Data)}, Stamp: epoch})
			w.seen.returned++
		}
		return nil, nil
	})
	return err
}

func (w *site) setLocalFor(localFor time.Duration) {
	w.apply(&wire.ShardCommand{Vault: &wire.VaultCommand{Vault: w.vault.ID(), LocalForNs: new(int64(localFor))}})
}

// shed takes a collector's steps. Its deletes may be very late.
func (w *site) shed() {
	for ; w.stormy; w.sleep(400) {
		floor, mark := w.apply(&wire.ShardCommand{RaiseFloor: true}).State.Epoch, &wire.HistoryMark{Reign: w.reign, Index: w.index}
		page, _ := w.QueryVault(w.ctx, &wire.VaultQuery{Kind: wire.VaultQuery_COLD, Keys: wire.JoinKeys(w.retained())})
		for _, key := range page.Shed() {
			w.floors[key], w.changed = max(w.floors[key], floor), true
			late := &lateDelete{key, floor, mark}
			w.deletes[late] = true
			w.spawn("network", func() {
				w.sleep([]int{5, 3000}[w.random.IntN(2)])
				if delete(w.deletes, late); w.wouldObey(late) {
					delete(w.stamps, key)
					w.seen.shed++
				}
			})
		}
	}
}

// checkCopies holds a block to a copy that no delete can take, unless it is in a cold object that has been read back.
func (w *site) checkCopies(key wire.BlockKey, at *wire.VaultPage) {
	stamp, stored := w.stamps[key]
	if len(at.Objects) > 0 && at.Objects[0].Cold {
		if name := vault.ObjectName(shardID, at.Objects[0].Id); !w.verified[name] {
			w.breaks("%s is cold, and has never been read back", name)
		}
	} else if (!stored || stamp < w.floors[key]) && !w.wentBack {
		w.breaks("retained block %s is not cold, and has no safe copy on the servers", key)
	}
}

func (w *site) noteDeaths(before []wire.BlockKey) {
	for _, key := range wire.Without(before, w.retained()) {
		w.died[key] = w.step
	}
}

// goBack owes the shard every block that has been retained ever since, unless the deletion of its object may be on its way.
func (w *site) goBack(to shardCopy, step int) {
	going := w.query(&wire.VaultQuery{Kind: wire.VaultQuery_RETIRED}).Objects
	w.shardCopy, w.wentBack = to, true
	w.reopen()
	for _, key := range w.retained() {
		at := w.locate(key)
		isGoing := len(at.Objects) > 0 && w.bucket.Bytes(vault.ObjectName(shardID, at.Objects[0].Id)) != nil &&
			(w.doomed[vault.ObjectName(shardID, at.Objects[0].Id)] || slices.ContainsFunc(going, func(o *wire.VaultObject) bool { return o.Id.EqualVT(at.Objects[0].Id) }))
		if died, did := w.died[key]; did && died >= step || isGoing {
			w.supply(key)
		}
	}
	w.spawn("reader", w.tryOff)
}
