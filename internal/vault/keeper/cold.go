package keeper

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/vault"
	"vouch/internal/wire"
)

const (
	// CrowdedFor is the longest that servers which are short of room keep a block that the vault has.
	CrowdedFor  = time.Hour
	movedAtOnce = 16
)

// LocalFor applies that to a shard's policy.
func (c Config) LocalFor(policy time.Duration) time.Duration {
	if c.Crowded != nil && c.Crowded() {
		return min(policy, CrowdedFor)
	}
	return policy
}

// dueInTurn returns the work that can wait.
func (k *Keeper) dueInTurn(status *wire.VaultPage) (due []work) {
	if !ripe(status, k.restedNs) {
		return nil
	}
	s, dueNs := status.State, status.NowNs-int64(k.LocalFor(status.State.LocalFor()))
	if s.Salvaging() {
		due = append(due, k.salvage)
	}
	if status.CoolestNs != 0 && status.CoolestNs <= dueNs || s.LocalFor() == 0 && s.ColdObjects > 0 {
		due = append(due, k.move(s.Policy, dueNs))
	}
	if len(due) == 0 {
		k.Trouble = nil
	}
	return due
}

// putOff is for a failure that has left nothing in doubt, and so need not end the term.
func (k *Keeper) putOff(page *wire.VaultPage, err error) (bool, error) {
	k.Trouble, k.restedNs = err, page.NowNs
	return false, nil
}

// move reads some objects whole. It then makes them cold, or gives their blocks back to the servers, as the policy has it.
func (k *Keeper) move(policy uint64, dueNs int64) work {
	return func(ctx context.Context) (bool, error) {
		page, err := k.query(ctx, &wire.VaultQuery{Kind: wire.VaultQuery_TO_MOVE, DueNs: dueNs, Limit: movedAtOnce})
		if err != nil || page.Move.GetPolicy() != policy || !page.State.Attached() {
			return false, err
		}
		opened, err := k.openAll(ctx, page.Objects, func(*wire.VaultObject) bool { return true })
		if err == nil && page.State.LocalFor() == 0 {
			err = each(k.Slots, len(opened), func(i int) error { return k.bringBack(ctx, opened[i], page.Epoch) })
		}
		if err != nil {
			return k.putOff(page, err)
		}
		for i, o := range opened {
			if !o.damaged {
				page.Move.Objects = append(page.Move.Objects, page.Objects[i].Id)
			}
		}
		if k.Trouble = nil; page.Move.Through == "" {
			k.restedNs = page.NowNs
		}
		return true, k.tell(ctx, &wire.VaultCommand{Move: page.Move})
	}
}

// bringBack stores an object's cold blocks with a stamp that no delete of a cold block can reach.
func (k *Keeper) bringBack(ctx context.Context, o opened, epoch uint64) error {
	cold := func(keys []wire.BlockKey) ([]wire.BlockKey, error) {
		page, err := k.ask(ctx, &wire.VaultQuery{Shard: k.Shard, Kind: wire.VaultQuery_COLD, Keys: wire.JoinKeys(keys)})
		return wire.SplitKeys(page.GetBlocks().GetKeys()), err
	}
	keys, err := cold(o.keys)
	if err != nil || o.damaged {
		return err
	}
	byFolder := map[uint64][]blockclient.Block{}
	for _, key := range keys {
		byFolder[key.Folder] = append(byFolder[key.Folder], o.blocks[key])
	}
	var failure error
	for _, folder := range slices.Sorted(maps.Keys(byFolder)) {
		if failure == nil {
			failure = k.Blocks.Put(ctx, folder, epoch, byFolder[folder]...)
		}
	}
	still, _ := cold(keys)     // In doubt, all have gone.
	for _, key := range keys { // A purge's erasure may have come just before the copy.
		if !slices.Contains(still, key) && byFolder[key.Folder] != nil {
			delete(byFolder, key.Folder)
			_, err := k.Shards.ChangeVault(ctx, &wire.VaultCommand{Shard: k.Shard, EraseAgain: key.Folder})
			failure = errors.Join(failure, err)
		}
	}
	return failure
}

// salvage uploads what some strays have, and the shard wants.
func (k *Keeper) salvage(ctx context.Context) (bool, error) {
	strays, err := k.query(ctx, &wire.VaultQuery{Kind: wire.VaultQuery_STRAYS, Limit: movedAtOnce})
	if err != nil {
		return false, err
	}
	wanted := func(from []opened) (*wire.VaultPage, error) {
		q := &wire.VaultQuery{Kind: wire.VaultQuery_KEYS}
		for _, o := range from {
			q.Keys = append(q.Keys, wire.JoinKeys(o.keys)...)
		}
		return k.query(ctx, q)
	}
	opened, err := k.openAll(ctx, strays.Objects, func(*wire.VaultObject) bool { return false })
	if err != nil {
		return k.putOff(strays, err)
	}
	page, err := wanted(opened)
	atHand := blocksByKey{}
	if err == nil && page.Blocks.Len() > 0 {
		if opened, err = k.openAll(ctx, strays.Objects, func(*wire.VaultObject) bool { return true }); err != nil {
			return k.putOff(strays, err)
		}
		for _, o := range opened {
			maps.Copy(atHand, o.blocks)
		}
	}
	if err != nil {
		return false, err
	}
	_, err = k.upload(ctx, page, strays.Pass, atHand)
	return true, err
}

type blocksByKey = map[wire.BlockKey]blockclient.Block

// opened is what could be read of an object.
type opened struct {
	keys    []wire.BlockKey
	blocks  blocksByKey // Unless only its table was read.
	damaged bool
}

// openAll reads objects whole, or only their tables, and reports the damaged ones to the shard.
func (k *Keeper) openAll(ctx context.Context, objects []*wire.VaultObject, whole func(*wire.VaultObject) bool) ([]opened, error) {
	all := make([]opened, len(objects))
	err := each(k.Slots, len(objects), func(i int) (err error) {
		o, into := objects[i], &all[i]
		if into.blocks = (blocksByKey{}); whole(o) {
			err = k.Vault.Read(ctx, k.Shard, o.Id, o.Size, func(key wire.BlockKey, data []byte) {
				into.keys, into.blocks[key] = append(into.keys, key), blockclient.Block{Hash: key.Hash, Data: data}
			})
			if k.GiveWay != nil {
				k.GiveWay(ctx, int(o.Size))
			}
		} else {
			var records *wire.VaultBlocks
			records, err = k.Vault.Records(ctx, k.Shard, o.Id, o.Size)
			into.keys = wire.SplitKeys(records.GetKeys())
		}
		if into.damaged = errors.Is(err, vault.ErrDamaged); into.damaged {
			return nil
		}
		return err
	})
	if err == nil && slices.ContainsFunc(all, func(o opened) bool { return o.damaged }) {
		err = k.check(ctx) // What is absent from an empty mount point is not missing.
	}
	for i := 0; i < len(all) && err == nil; i++ {
		if all[i].damaged && !objects[i].Stray {
			err = k.reportDamage(ctx, k.Shard, objects[i].Id)
		}
	}
	return all, err
}
