//go:build !race

package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/blocks/pack"
	"vouch/internal/blocks/placement"
	"vouch/internal/meta/folder"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/vault/keeper"
	"vouch/internal/wire"
)

// Here collection's world, with its real stores and repair, also has a real keeper. Its bucket never fails, and its points are empty.

func (w *world) vaultPage(q *wire.VaultQuery) *wire.VaultPage {
	page, err := folder.QueryVault(w.shard.View(), q)
	require.NoError(w.t, err)
	page.NowNs = w.shard.Clock().UnixNano()
	return page
}

func (w *world) tellVault(command *wire.VaultCommand) {
	command.Vault, w.changed = w.vault.Vault.ID(), true
	w.shard.Apply(&wire.ShardCommand{Vault: command})
}

// cold returns the blocks that the servers may lack, whatever the policy is now.
func (w *world) cold() []wire.BlockKey {
	if w.vault == nil {
		return nil
	}
	return wire.SplitKeys(w.vaultPage(&wire.VaultQuery{Kind: wire.VaultQuery_COLD, Keys: wire.JoinKeys(w.retainedKeys())}).Blocks.Keys)
}

func (w *world) allMoved() bool {
	s := w.vaultPage(&wire.VaultQuery{}).State
	return s.LocalFor() == 0 && s.ColdObjects == 0 || s.LocalFor() != 0 && s.ColdObjects == s.Objects && s.Passed == s.Queued
}

func (n metaNetwork) QueryVault(_ context.Context, q *wire.VaultQuery) (*wire.VaultPage, error) {
	q = q.CloneVT()
	return call(n.scheduler, func() (*wire.VaultPage, error) { return n.vaultPage(q), nil })
}

func (n metaNetwork) Cold(ctx context.Context, _ uint32, keys []wire.BlockKey) ([]wire.BlockKey, time.Duration, error) {
	if n.vault == nil {
		return nil, 0, nil
	}
	page, err := n.QueryVault(ctx, &wire.VaultQuery{Kind: wire.VaultQuery_COLD, Keys: wire.JoinKeys(keys)})
	return page.Shed(), page.GetState().LocalFor(), err
}

func (n metaNetwork) ChangeVault(_ context.Context, command *wire.VaultCommand) (*wire.VaultState, error) {
	command = command.CloneVT()
	return call(n.scheduler, func() (*wire.VaultState, error) {
		n.changed = true
		return n.shard.Apply(&wire.ShardCommand{Vault: command}).State.Vault, nil
	})
}

func (n metaNetwork) VaultStates(ctx context.Context) ([]*wire.VaultPage, error) {
	page, err := n.QueryVault(ctx, &wire.VaultQuery{})
	return []*wire.VaultPage{page}, err
}

func (n metaNetwork) State(context.Context, *wire.StateRequest) (*wire.StatePage, error) {
	return &wire.StatePage{Mark: &wire.HistoryMark{}, Entries: &wire.Entries{}, Vault: n.vaultPage(&wire.VaultQuery{}).State}, nil
}

func (n blockNetwork) GetBlock(_ context.Context, folder uint64, hash wire.Hash) (blockclient.Block, error) {
	key := wire.BlockKey{Folder: folder, Hash: hash}
	n.travel()
	for _, s := range n.servers {
		if data, err := s.store.Read(key); err == nil && n.step >= s.upAt {
			return blockclient.Block{Hash: hash, Data: data}, nil
		}
	}
	return blockclient.Block{}, blockclient.ErrUnavailable
}

func (n blockNetwork) Put(_ context.Context, _, epoch uint64, blocks ...blockclient.Block) error {
	if slices.ContainsFunc(blocks, func(block blockclient.Block) bool { return !n.confirm(block.Data, epoch) }) {
		return errLost
	}
	return nil
}

// collectable is what a block server tells its repair of cold blocks.
func (w *world) collectable(ctx context.Context, blocks []pack.Block) map[wire.BlockKey]bool {
	if w.vault == nil {
		return nil
	}
	var keys []wire.BlockKey
	floor, _ := metaNetwork{w}.Epoch(ctx, shardID)
	for _, block := range blocks {
		if block.Stamp < floor {
			keys = append(keys, block.Key)
		}
	}
	cold, _, _ := metaNetwork{w}.Cold(ctx, shardID, keys)
	found := map[wire.BlockKey]bool{}
	for _, key := range cold {
		found[key] = true
	}
	return found
}

// recall requires a cold block's own bytes, and leaves a copy as a server does.
func (w *world) recall(key wire.BlockKey) {
	block, err := w.vault.Recall(w.ctx, &wire.RecallRequest{Key: key.Append(nil), Purpose: wire.RecallRequest_READ}, func(block pack.Block) {
		_ = blockNetwork{w}.put(w.layout.Homes(placement.PartitionOf(key.Hash))[0], block) // It is only a spare.
	})
	if err == nil && keyOf(block.Data) != key {
		w.t.Fatalf("%s at step %d: a recall of %s gave other bytes", broken, w.step, key)
	}
}

func (w *world) keepVault() {
	v, err := vault.Open(vault.NewKey(bucket.Address{Place: "/"}))
	require.NoError(w.t, err)
	v.Bucket = buckettest.NewMemory()
	require.NoError(w.t, v.Claim(w.ctx, vault.Owner{}))
	w.vault = &keeper.Config{Vault: v, Owner: func() vault.Owner { return vault.Owner{} }, Shards: metaNetwork{w}, Blocks: blockNetwork{w}}
	w.tellVault(&wire.VaultCommand{Attach: &v.Place})
	w.spawn("keeper", func() {
		for k := (&keeper.Keeper{Config: *w.vault, Shard: shardID}); ; {
			if more, _ := k.Step(w.ctx); !more { // It fails when a message is lost.
				w.sleep(20)
			}
		}
	})
	w.spawn("administrator", func() {
		for localFor := time.Second; w.stormy; w.sleep(1500) {
			w.tellVault(&wire.VaultCommand{LocalForNs: new(int64(localFor))})
			localFor = time.Second - localFor
		}
	})
	w.spawn("reader", func() {
		for ; w.stormy; w.sleep(100) {
			if cold := w.cold(); len(cold) > 0 {
				w.recall(cold[w.random.IntN(len(cold))])
			}
		}
	})
}

func TestBlocksLeaveTheServersOnlyWhileTheyAreCold(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/3); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.mildness = []int{0, 3, 10}[seed%3]
			w.keepVault()
			w.storm(false)
			for _, localFor := range []time.Duration{time.Second, 0} {
				w.tellVault(&wire.VaultCommand{LocalForNs: new(int64(localFor))})
				w.calm()
			}
			t.Logf("%d steps: %+v", w.step, w.seen)
		})
	}
}
