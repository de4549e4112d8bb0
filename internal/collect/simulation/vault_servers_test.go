//go:build !race

package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/meta/changes"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/history"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/vault/keeper"
	"vouch/internal/wire"
)

// The fake servers of the vault's world: its shard, block servers and bucket, as a keeper reaches them.

func (w *site) apply(command *wire.ShardCommand) *folder.Result {
	command = command.CloneVT()
	command.Format, command.TimeNs, command.RunningNs, command.Reign = formats.Shard, w.time(), w.time(), w.reign
	w.index, w.changed = w.index+1, true
	if command.Usage != nil || command.Purge != nil {
		defer w.noteDeaths(w.retained())
	}
	for tx := (&changes.Tx{Tx: w.keys}); ; {
		history.Note(tx, w.reign, w.index)
		result, err := folder.Apply(tx, command)
		if err != nil {
			w.breaks("%v", err)
		} else if !result.More {
			w.logs[shardID].Add(w.index, tx)
			w.logs[shardID].Forget(result.State.Vault.GetPoint().GetIndex())
			return result
		}
	}
}

func (w *site) query(q *wire.VaultQuery) *wire.VaultPage {
	page, err := folder.QueryVault(w.keys, q)
	if err != nil {
		w.breaks("%v", err)
	}
	page.NowNs = w.time()
	return page
}

func (w *site) state() *wire.VaultState { return w.query(&wire.VaultQuery{}).State }

func (w *site) locate(key wire.BlockKey) *wire.VaultPage {
	return w.query(&wire.VaultQuery{Kind: wire.VaultQuery_LOCATE, Keys: key.Append(nil)})
}

func (w *site) retained() []wire.BlockKey {
	page, err := folder.Retained(w.keys, wire.BlockKey{})
	w.must(err)
	return wire.SplitKeys(page.Keys)
}

func (w *site) QueryVault(_ context.Context, q *wire.VaultQuery) (*wire.VaultPage, error) {
	q = q.CloneVT()
	w.beforeQuery(q)
	return call(w.scheduler, func() (*wire.VaultPage, error) { return w.query(q), nil })
}

// ChangeVault sometimes delivers a second copy, much later, as a client that retries does.
func (w *site) ChangeVault(_ context.Context, command *wire.VaultCommand) (*wire.VaultState, error) {
	command = command.CloneVT()
	w.beforeCommand(command)
	serve := func() *wire.VaultState {
		state := w.apply(&wire.ShardCommand{Vault: command}).State.Vault
		if w.seen.shelved += len(command.Shelve); w.goesBack && w.steered {
			w.lately, w.latelyStep = w.clone(), w.step
		}
		return state
	}
	if w.stormy && w.oneIn(8) {
		w.spawn("network", func() {
			w.sleep(1500)
			serve()
		})
	}
	return call(w.scheduler, func() (*wire.VaultState, error) { return serve(), nil })
}

func (w *site) GetBlock(_ context.Context, folder uint64, hash wire.Hash) (blockclient.Block, error) {
	key := wire.BlockKey{Folder: folder, Hash: hash}
	block, err := call(w.scheduler, func() (blockclient.Block, error) {
		if _, stored := w.stamps[key]; !stored {
			return blockclient.Block{}, errShed
		} else if w.lost[key] || !w.locate(key).Retained && w.oneIn(2) {
			return blockclient.Block{}, blockclient.ErrNotFound
		}
		return blockclient.Block{Hash: hash, Data: w.content[key]}, nil
	})
	if !errors.Is(err, errShed) {
		return block, err
	}
	recalled, err := w.config().Recall(w.ctx, &wire.RecallRequest{Key: key.Append(nil), Purpose: wire.RecallRequest_PASS}, w.store)
	if errors.Is(err, keeper.ErrNoCopy) {
		err = blockclient.ErrNotFound
	}
	return blockclient.Block{Hash: hash, Data: recalled.Data}, err
}

// bucketNetwork reaches the bucket.
type bucketNetwork struct{ *vaultWorld }

var errAway = errors.New("the mount point is read-only")

func (n bucketNetwork) Put(_ context.Context, name string, data []byte) error {
	data = slices.Clone(data)
	n.last().beforePut(name)
	_, err := call(n.scheduler, func() (any, error) {
		if n.away {
			return nil, errAway
		} else if _, used := n.landed[name]; used && !strings.HasPrefix(name, "horizons/") {
			n.breaks("the name %s is used twice", name)
		}
		n.landed[name], n.changed = n.step, true
		if n.must(n.bucket.Put(n.ctx, name, data)); !strings.HasPrefix(name, "blocks/") {
			return nil, nil
		}
		n.must(n.vault.Read(n.ctx, shardID, wire.ParseObjectID(strings.TrimPrefix(name, "blocks/1/")), uint32(len(data)), func(key wire.BlockKey, _ []byte) {
			n.held[name] = append(n.held[name], key)
		}))
		return nil, nil
	})
	return err
}

func (n bucketNetwork) shown() bucket.Bucket {
	if n.away {
		return buckettest.NewMemory()
	}
	return n.bucket
}

func (n bucketNetwork) Get(_ context.Context, name string, offset, length int64) ([]byte, error) {
	if n.stormy && n.current.owner == "reader" && n.oneIn(2) { // Long enough for its block to move.
		n.last().beforeRead(name)
		n.sleep(3000)
	}
	return call(n.scheduler, func() ([]byte, error) {
		if id, size := wire.ParseObjectID(strings.TrimPrefix(name, "blocks/1/")), len(n.bucket.Bytes(name)); id != nil && !n.away && offset == 0 && length > int64(size) {
			n.verified[name] = n.verified[name] || n.vault.Read(n.ctx, shardID, id, uint32(size), func(wire.BlockKey, []byte) {}) == nil
		}
		return n.shown().Get(n.ctx, name, offset, length)
	})
}

func (n bucketNetwork) List(_ context.Context, dir, after string, limit int) ([]bucket.Object, error) {
	return call(n.scheduler, func() ([]bucket.Object, error) { return n.shown().List(n.ctx, dir, after, limit) })
}

func (n bucketNetwork) Delete(_ context.Context, name string) error {
	n.doomed[name], n.changed = true, true
	_, err := call(n.scheduler, func() (any, error) {
		if n.away {
			return nil, errAway
		}
		n.seen.deleted++
		return nil, n.bucket.Delete(n.ctx, name)
	})
	return err
}

func (w *site) config() keeper.Config {
	v, err := vault.Open(w.key)
	w.must(err)
	v.Bucket = bucketNetwork{w.vaultWorld}
	return keeper.Config{Vault: v, Owner: func() vault.Owner { return vault.Owner{Restore: w.owner} }, Shards: w, Blocks: w, Page: uint32(2 + w.random.IntN(16)), PageBytes: 600 << w.random.IntN(6)}
}
