//go:build !race

package simulation

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"vouch/internal/meta/changes"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/history"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/pages"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/points"
	"vouch/internal/wire"
)

func (w *vaultWorld) newSite(owner uint64, shard shardCopy, control *kv.Memory) *site {
	s := &site{vaultWorld: w, shardCopy: shard, owner: owner, control: control, stamps: map[wire.BlockKey]uint64{}, floors: map[wire.BlockKey]uint64{}, deletes: map[*lateDelete]bool{}}
	s.index = 1
	s.reopen()
	return s
}

// owns is false from the moment that a later restore begins its claim.
func (w *site) owns() bool { return w.owner == w.owners }

// reopen is a new leader that has just started, and so remembers no change.
func (w *site) reopen() {
	w.reign = w.random.Uint64() | 1
	for group, keys := range []*kv.Memory{w.control, w.keys} {
		log, err := changes.NewLog(keys, new(atomic.Int64))
		w.must(err)
		w.logs[group] = log
	}
	w.decide()
	w.apply(&wire.ShardCommand{})
}

// decide changes the control group, whose keys mean nothing here.
func (w *site) decide() {
	w.decided++
	tx := &changes.Tx{Tx: w.control}
	history.Note(tx, w.reign, w.decided)
	tx.Delete(fmt.Append(nil, "key ", w.random.IntN(30)))
	tx.Set(fmt.Append(nil, "key ", w.random.IntN(30)), fmt.Append(nil, w.random.Uint64()))
	w.logs[wire.ControlGroup].Add(w.decided, tx)
}

func (w *site) dropPoints() {
	w.apply(&wire.ShardCommand{Vault: &wire.VaultCommand{Vault: w.vault.ID(), AskPoints: &wire.VaultPoints{DropNs: w.time()}}})
}

func markKey(group uint32, mark *wire.HistoryMark) [2]uint64 {
	return [2]uint64{mark.Reign + uint64(group), mark.Index}
}

func (w *site) State(_ context.Context, request *wire.StateRequest) (*wire.StatePage, error) {
	request = request.CloneVT()
	return call(w.scheduler, func() (*wire.StatePage, error) {
		state := w.clone()
		if request.Group == wire.ControlGroup {
			state.keys = w.control.Clone()
		}
		page, err := w.logs[request.Group].Read(state.keys, w.reign, request)
		if w.must(err); page.Gap {
			w.seen.gaps++
		}
		w.states[markKey(request.Group, page.Mark)], page.Vault = state, w.state()
		return page, nil
	})
}

func (w *site) VaultStates(ctx context.Context) ([]*wire.VaultPage, error) {
	page, err := w.QueryVault(ctx, &wire.VaultQuery{})
	return []*wire.VaultPage{page}, err
}

// spared is the bucket once every delete that has been sent has arrived.
type spared struct {
	bucket.Bucket
	doomed map[string]bool
}

func (s spared) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if s.doomed[name] {
		return nil, bucket.ErrAbsent
	}
	return s.Bucket.Get(ctx, name, offset, length)
}

func (w *vaultWorld) through(b bucket.Bucket) *vault.Vault {
	v := *w.vault
	v.Bucket = b
	return &v
}

func all(keys *kv.Memory) (entries []pages.Entry) {
	kv.Scan(keys, nil, kv.Table(0xff), func(key, value []byte) bool {
		entries = append(entries, pages.Entry{Key: key, Value: value})
		return true
	})
	return entries
}

// load makes a cluster from a point, which must be what each group was, key for key.
func (w *vaultWorld) load(point *points.Point, owner uint64) (*site, error) {
	shard, err := point.Store.ShardPoint(w.ctx, shardID, point.Shards[0])
	if err != nil {
		return nil, err
	}
	var was [2]shardCopy
	for group, chain := range []*wire.Chain{point.Control, shard.Chain} {
		var entries []pages.Entry
		if err := point.Scan(w.ctx, uint32(group), func(key, value []byte) bool {
			entries = append(entries, pages.Entry{Key: key, Value: value})
			return true
		}); err != nil {
			return nil, err
		}
		was[group] = w.states[markKey(uint32(group), chain.Mark)].clone()
		if !slices.EqualFunc(entries, all(was[group].keys), func(a, b pages.Entry) bool { return slices.Equal(a.Key, b.Key) && slices.Equal(a.Value, b.Value) }) {
			w.breaks("a point does not have group %d as it was", group)
		}
	}
	keys := kv.NewMemory()
	for e := range folder.Restored(slices.Values(all(was[shardID].keys)), &wire.Restore{Number: owner, FromVault: true}) {
		keys.Set(e.Key, e.Value)
	}
	was[shardID].keys = keys
	return w.newSite(owner, was[shardID], was[wire.ControlGroup].keys), nil
}

func (w *site) adopt(point *points.Point) (damaged uint64, _ error) {
	return point.Adopt(w.ctx, shardID, func(command *wire.VaultCommand) error {
		w.apply(&wire.ShardCommand{Vault: command})
		return nil
	})
}

// restore takes any point, while the clusters go on.
func (w *vaultWorld) restore() {
	when := int64(math.MaxInt64)
	if w.stormy && w.oneIn(2) {
		when = w.time() - w.random.Int64N(int64(1500*10*stepTime))
	}
	w.restoreAt(when)
}

func (w *vaultWorld) restoreAt(timeNs int64) {
	point, _, err := points.Find(w.ctx, w.through(bucketNetwork{w}), timeNs)
	if err != nil {
		return
	}
	if w.stormy && w.oneIn(2) { // People are slow to start servers.
		w.sleep(1000)
	}
	w.owners++
	owner := w.owners
	if point.Claim(w.ctx, vault.Owner{Restore: owner}) != nil {
		return
	}
	point.Store.Vault = w.through(spared{w.bucket, w.doomed})
	s, err := w.load(point, owner)
	if err == nil {
		s.begin()
		w.sleep(300)
		var damaged uint64
		if damaged, err = s.adopt(point); damaged > 0 {
			err = vault.ErrDamaged
		}
	}
	if owner != w.owners {
		return
	} else if err != nil {
		w.breaks("a point that was claimed cannot be restored: %v", err)
	}
	for _, key := range s.retained() {
		if at := s.locate(key); len(at.Objects) == 0 { // The point lacks it, as its count says.
			s.supply(key)
		} else {
			w.verified[vault.ObjectName(shardID, at.Objects[0].Id)] = true
		}
	}
	w.sites, w.changed = append(w.sites, s), true
	w.seen.restores++
	if point.Shards[0].Lacks == 0 {
		s.checkBlocks(point.Store.Vault)
	}
}

func (w *site) checkBlocks(v *vault.Vault) {
	for _, key := range w.retained() {
		if at := w.locate(key); len(at.Objects) == 0 {
			w.breaks("a point lacks retained block %s", key)
		} else if _, _, err := v.Block(w.ctx, at.Objects[0].Id, key, at.Offset, at.Length); err != nil {
			w.breaks("a point's block %s cannot be read: %v", key, err)
		}
	}
}

// checkSomePoint prefers the oldest, which deletions threaten.
func (w *vaultWorld) checkSomePoint() {
	ids, err := points.List(w.ctx, w.vault)
	if w.must(err); len(ids) > 0 && len(w.spoilt) == 0 {
		w.checkPoint(ids[min(len(ids)-1, w.random.IntN(2*len(ids)))], !w.wentBack)
	}
}

func (w *vaultWorld) checkPoint(id points.ID, withBlocks bool) {
	w.seen.points++
	v := w.through(spared{w.bucket, w.doomed})
	point, err := points.Open(w.ctx, v, id)
	var s *site
	if err == nil {
		s, err = w.load(point, math.MaxInt32)
	}
	if err == nil {
		_, err = s.adopt(point)
	}
	if err != nil {
		w.breaks("a point that is kept cannot be restored: %v", err)
	} else if withBlocks && point.Shards[0].Lacks == 0 {
		s.checkBlocks(v)
	}
}

// checkLastPoint is for a cluster that has been calm, and has dropped all the others.
func (w *site) checkLastPoint() {
	ids, err := points.List(w.ctx, w.vault)
	if w.must(err); len(ids) != 1 || ids[0].Owner != w.owner || w.state().Points.Lacks != 0 {
		w.breaks("the points that are left are %v", ids)
	}
	w.checkPoint(ids[0], true)
	point, err := points.Open(w.ctx, w.vault, ids[0])
	w.must(err)
	restored, err := w.load(point, math.MaxInt32)
	if w.must(err); !slices.Equal(restored.retained(), w.retained()) {
		w.breaks("the last point is not current")
	}
}
