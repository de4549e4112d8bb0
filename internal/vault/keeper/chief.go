package keeper

import (
	"context"
	"math"
	"slices"
	"time"

	"vouch/internal/vault/points"
	"vouch/internal/wire"
)

// The first shard's keeper is also the chief. It copies the control group, joins the shards' points into restore points, and drops old ones.

// Chief is the shard whose keeper that is.
const Chief = 1

const pruneEvery = time.Hour

// chief lasts for one term.
type chief struct {
	follows *points.Follower
	last    *wire.RestorePoint // Nil if there is none, or it is damaged.
	floorNs int64              // The time of the last, even then.
	pruneNs int64              // When it last finished that.
}

// lookDue spaces out the chief's looks at the other groups.
func (k *Keeper) lookDue(status *wire.VaultPage) bool {
	p := status.State.Points
	return k.Shard == Chief && (p.GetAsked() > p.GetAnswered() || p.GetDropNs() > p.GetDroppedNs() ||
		time.Duration(status.NowNs-k.lookedNs).Abs() >= Gather/2 || k.chief != nil && k.chief.follows.Copying())
}

func (k *Keeper) becomeChief(ctx context.Context) error {
	if k.chief != nil {
		return nil
	}
	last, _, err := k.store().At(ctx, math.MaxInt64)
	if err == nil {
		k.chief = &chief{follows: k.follower(wire.ControlGroup), last: last, floorNs: last.GetTimeNs()}
		k.chief.follows.Resume(last.GetControl())
	}
	return err
}

// join publishes a restore point if any group has changed, or someone waits for one.
func (k *Keeper) join(status *wire.VaultPage) work {
	return func(ctx context.Context) (bool, error) {
		k.lookedNs = status.NowNs
		if err := k.becomeChief(ctx); err != nil {
			return false, err
		}
		shards, err := k.Shards.VaultStates(ctx)
		if err != nil {
			return false, err
		}
		c, asked := k.chief, status.State.Points
		next := &wire.RestorePoint{WholeNs: status.NowNs, RunningNs: status.RunningNs, ControlFloorNs: c.last.GetControl().GetStartNs()}
		told := &wire.VaultPoints{Answered: asked.GetAsked()}
		for i, shard := range shards {
			s := shard.State
			if s.GetPoint() == nil || !slices.Equal(s.Vault, status.State.Vault) || c.last != nil && s.Point.Precedes(c.last.Shards[i]) {
				return false, k.tellListed(ctx, shards)
			} else if next.Shards, told.Lacks = append(next.Shards, s.Point), told.Lacks+s.Point.Lacks; s.ChangedNs != 0 {
				next.WholeNs = min(next.WholeNs, s.ChangedNs)
			}
		}
		clock := max(status.State.ClockNs, c.floorNs)
		if err := c.follows.Copy(ctx, clock); err != nil {
			return false, err
		}
		if next.Control, _, err = c.follows.Cut(ctx, clock); next.Control == nil {
			return true, err
		}
		if c.last == nil || told.Answered > asked.GetAnswered() || asked.GetNewestNs() != c.last.TimeNs ||
			!next.Control.EqualVT(c.last.Control) || !slices.EqualFunc(next.Shards, c.last.Shards, (*wire.PointRef).EqualVT) {
			// Its time is taken in the term, so it is earlier than any successor's however late it lands.
			state, err := k.told(ctx, &wire.VaultCommand{})
			if err != nil {
				return false, err
			}
			next.TimeNs = max(state.ClockNs, c.floorNs+1)
			if err := k.store().Publish(ctx, next); err != nil {
				return false, err
			}
			c.last, c.floorNs, told.NewestNs = next, next.TimeNs, next.TimeNs
			if asked.GetOldestNs() == 0 { // A former owner may have left some.
				if told.OldestNs, err = points.Oldest(ctx, k.Vault); err != nil {
					return false, err
				}
			}
			if err := k.tell(ctx, &wire.VaultCommand{Points: told}); err != nil {
				return false, err
			}
		}
		if err := k.tellListed(ctx, shards); err != nil {
			return false, err
		}
		more, err := k.prune(ctx, status, shards)
		return more || c.follows.Copying(), err
	}
}

func (k *Keeper) tellListed(ctx context.Context, shards []*wire.VaultPage) error {
	last := k.chief.last
	return each(k.Slots, len(last.GetShards()), func(i int) (err error) {
		s, listed := shards[i].State, last.Shards[i]
		if s.GetPoint() != nil && (s.Point.Precedes(listed) || s.UnlistedNs != 0 && (s.UnlistedNs < listed.TimeNs || s.Point.TimeNs == listed.TimeNs)) {
			_, err = k.Shards.ChangeVault(ctx, &wire.VaultCommand{Shard: uint32(i + 1), Vault: k.Vault.ID(), Listed: listed})
		}
		return err
	})
}

// prune keeps the point that stands for the earliest time that is wanted, and all later ones.
func (k *Keeper) prune(ctx context.Context, status *wire.VaultPage, shards []*wire.VaultPage) (more bool, _ error) {
	c, asked := k.chief, status.State.Points
	if asked.GetDropNs() <= asked.GetDroppedNs() && time.Duration(status.NowNs-c.pruneNs).Abs() < pruneEvery {
		return false, nil
	}
	oldest, _, err := k.store().At(ctx, status.NowNs-int64(points.Kept))
	// No change of the time moves the running clock, which is stored only once an hour.
	if time.Duration(status.RunningNs-oldest.GetRunningNs()) < points.Kept-2*time.Hour {
		oldest = nil
	}
	if err == nil && oldest.GetTimeNs() < asked.GetDropNs() {
		oldest, _, err = k.store().At(ctx, asked.GetDropNs())
	}
	if err == nil && oldest != nil {
		more, err = k.dropBefore(ctx, oldest, shards)
	}
	if err != nil || more {
		k.lookedNs = 0
		return more, err
	}
	if c.pruneNs = status.NowNs; oldest.GetTimeNs() <= asked.GetOldestNs() && asked.GetDropNs() <= asked.GetDroppedNs() {
		return false, nil
	}
	return false, k.tell(ctx, &wire.VaultCommand{Points: &wire.VaultPoints{OldestNs: max(oldest.GetTimeNs(), asked.GetOldestNs()), DroppedNs: asked.GetDropNs()}})
}

func (k *Keeper) dropBefore(ctx context.Context, oldest *wire.RestorePoint, shards []*wire.VaultPage) (more bool, _ error) {
	if err := k.store().SetHorizon(ctx, oldest); err != nil {
		return false, err
	} else if err := k.check(ctx); err != nil { // After the horizon: see package points.
		return false, err
	}
	if err := each(k.Slots, len(shards), func(i int) (err error) {
		if horizon := oldest.Shards[i].TimeNs; shards[i].State.HorizonNs < horizon {
			_, err = k.Shards.ChangeVault(ctx, &wire.VaultCommand{Shard: uint32(i + 1), Vault: k.Vault.ID(), HorizonNs: horizon})
		}
		return err
	}); err != nil {
		return false, err
	}
	names, err := k.store().Unneeded(ctx, oldest)
	if err != nil {
		return false, err
	}
	return len(names) > 0, each(k.Slots, len(names), func(i int) error { return k.Vault.Bucket.Delete(ctx, names[i]) })
}

// checkRestorePoint has the chief begin anew if the newest, or the control group's chain, is damaged.
func (k *Keeper) checkRestorePoint(ctx context.Context, read bool) error {
	if err := k.becomeChief(ctx); err != nil {
		return err
	}
	sound, err := k.store().Sound(ctx, wire.ControlGroup, k.chief.last.GetControl(), read)
	if err == nil && !sound {
		k.chief.follows.Resume(nil)
	}
	return err
}
