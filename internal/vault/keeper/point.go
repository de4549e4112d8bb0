package keeper

import (
	"cmp"
	"context"
	"errors"
	"time"

	"vouch/internal/vault"
	"vouch/internal/vault/points"
	"vouch/internal/wire"
)

// A shard's point is its state at a cut, and the objects that took the blocks which were still queued then.

// unreadPatience is how long a point waits for blocks that no server supplies, before it does without them.
const unreadPatience = 3 * Gather

// cut is a point that waits for its blocks. It ends with its term.
type cut struct {
	*wire.ShardPoint
	state *wire.VaultState
	lacks uint64
	// So many blocks have been shelved since, and so many of those rows have been copied.
	shelved, copied int
}

// longCut is how many blocks make a backlog: about two seconds' work.
func (k *Keeper) longCut() int { return 2 * int(cmp.Or(k.Page, 8192)) }

func (k *Keeper) store() points.Store { return points.Store{Vault: k.Vault, Owner: k.Owner().Restore} }

func (k *Keeper) follower(group uint32) *points.Follower {
	return &points.Follower{Store: k.store(), Groups: k.Shards, Group: group, Limit: k.PageBytes}
}

func ripe(status *wire.VaultPage, sinceNs int64) bool {
	return time.Duration(status.NowNs-sinceNs).Abs() >= Gather
}

func (k *Keeper) pointDue(status *wire.VaultPage) bool {
	s := status.State
	return s.ChangedNs != 0 && !s.Walk.GetFirst() && ripe(status, k.putOffNs) && (ripe(status, s.ChangedNs) || s.Point.GetChanges() < s.HurriedChanges)
}

// resume goes on from the shard's last point, unless that is this keeper's own.
func (k *Keeper) resume(ctx context.Context, last *wire.PointRef) error {
	if k.follows != nil && k.pointed == last.GetName() {
		return nil
	}
	follows := k.follower(k.Shard)
	if last != nil {
		if point, err := k.store().ShardPoint(ctx, k.Shard, last); err == nil {
			follows.Resume(point.Chain)
		} else if !errors.Is(err, vault.ErrDamaged) {
			return err
		}
	}
	k.follows, k.pointed, k.cut = follows, last.GetName(), nil
	return nil
}

// copyState takes a cut if one is due, and does some of any new base.
func (k *Keeper) copyState(status *wire.VaultPage) work {
	return func(ctx context.Context) (bool, error) {
		s := status.State
		if err := k.resume(ctx, s.Point); err != nil {
			return false, err
		} else if err := k.follows.Copy(ctx, s.ClockNs); err != nil || k.cut != nil || !k.pointDue(status) {
			return true, err
		}
		chain, page, err := k.follows.Cut(ctx, s.ClockNs)
		if chain != nil {
			k.cut = &cut{ShardPoint: &wire.ShardPoint{Chain: chain}, state: page.Vault}
		}
		return true, err
	}
}

// keepUp copies the rows that a backlog changes while they are still in the shard's memory, so the next point need not.
func (k *Keeper) keepUp(status *wire.VaultPage) work {
	return func(ctx context.Context) (bool, error) {
		if k.cut == nil || k.cut.shelved-k.cut.copied < k.longCut() {
			return false, nil
		}
		k.cut.copied = k.cut.shelved
		_, _, err := k.follows.Cut(ctx, status.State.ClockNs)
		return true, err
	}
}

// publish does nothing until the cut's blocks have been dealt with.
func (k *Keeper) publish(ctx context.Context) (bool, error) {
	if k.cut == nil {
		return false, nil
	}
	status, err := k.query(ctx, &wire.VaultQuery{})
	if err != nil || status.State.GetPassed() < k.cut.state.GetQueued() {
		return false, err
	}
	c, s := k.cut, status.State
	if k.cut = nil; c.lacks > 0 && time.Duration(status.NowNs-s.UnreadSinceNs).Abs() < unreadPatience {
		k.putOffNs = status.NowNs
		return false, nil
	}
	ref := &wire.PointRef{TimeNs: c.state.ClockNs, StartNs: c.Chain.StartNs, Index: c.Chain.Mark.Index, Changes: c.state.Changes, Lacks: c.lacks + s.Damaged}
	if c.shelved >= k.longCut() { // A restore would have to shelve them all again, so another point is due at once.
		ref.Changes--
	}
	if ref.Name, err = k.store().AddShardPoint(ctx, k.Shard, ref.TimeNs, c.ShardPoint); err != nil {
		return false, err
	}
	k.seen = append(k.seen, c.Chain.Mark)
	if err = k.tell(ctx, &wire.VaultCommand{Point: ref}); err == nil {
		k.pointed = ref.Name
	}
	return true, err
}

// checkPoint has the shard begin a new chain if its own is damaged.
func (k *Keeper) checkPoint(ctx context.Context, last *wire.PointRef, read bool) error {
	if last == nil {
		return nil
	}
	point, err := k.store().ShardPoint(ctx, k.Shard, last)
	sound := false
	if err == nil {
		sound, err = k.store().Sound(ctx, k.Shard, point.Chain, read)
	}
	if sound || err != nil && !errors.Is(err, vault.ErrDamaged) {
		return err
	} else if err := k.check(ctx); err != nil {
		return err
	}
	k.follows, k.cut = nil, nil
	return k.tell(ctx, &wire.VaultCommand{Point: &wire.PointRef{}})
}
