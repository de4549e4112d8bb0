package files

import (
	"context"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/catchup"
	"vouch/internal/device/tree"
)

// forCatchUp is the core as a catchup.Core.
type forCatchUp struct{ view }

func (c *Core) newWaiter() *catchup.Waiter {
	return catchup.New(catchup.Config{
		Core: forCatchUp{view{c}}, Remote: c.cfg.Remote, Backlog: c.backlog, Transfers: c.transfers, Health: c.health, Errands: c.errands, Rebuilder: c.rebuilder,
		Rounds: c.rounds, Mirror: c.mirror, Rules: c.rules, Supply: c.supply, Space: c.space, Locks: c.locks, Stopped: c.Commands, OwnSaves: &c.ownSaves, Device: c.cfg.Device,
	})
}

func (v view) HasOps(f *tree.Folder) bool               { return len(ownFolder(f).queue.Ops) > 0 }
func (v view) CountOps(f *tree.Folder, upTo uint64) int { return ownFolder(f).opsUpTo(upTo) }
func (v forCatchUp) IsResending(f *tree.Folder) bool    { return ownFolder(f).isResending() }
func (v forCatchUp) SetBehind(f *tree.Folder, is bool)  { ownFolder(f).queue.Behind = is }

func (v view) WantSending() {
	v.c.outbox.Sendable.Raise()
	v.c.outbox.Uploadable.Raise()
}

func (v forCatchUp) AwaitOps(ctx context.Context) error {
	c := v.c
	if err := c.AwaitWriters(ctx); err != nil {
		return err
	}
	c.space.Refill()
	var sealing []*work
	c.locked(func() {
		for n := range c.working {
			if n.work.Ending {
				sealing = append(sealing, n.work)
			}
		}
		c.transfers.DoubtRoom()
		c.retryDeferred()
		c.retryNow = true
		c.attend.Raise()
	})
	mayDelete := func(f *tree.Folder) bool { return c.moves().AreUnderWay(f) || c.owed().AreComing(f) }
	if err := c.until(ctx, func() bool {
		return !slices.ContainsFunc(sealing, func(w *work) bool { return w.Ending }) &&
			c.reviews == 0 && c.showing.Welcomed && !c.rules.IsAwaited() && !slices.ContainsFunc(c.views, mayDelete)
	}); err != nil {
		return err
	}
	if err := c.awaitSettling(ctx); err != nil {
		return err
	}
	return c.awaitCopies(ctx)
}

// awaitSettling lets what is settling take its time, since it may be the first step of somebody's save.
func (c *Core) awaitSettling(ctx context.Context) error {
	for began := c.cfg.Stopwatch(); ; {
		var settled time.Time
		var mayGoOn bool
		c.locked(func() { settled, mayGoOn = c.due.Last(began) })
		if left := settled.Sub(c.cfg.Stopwatch()); left > 0 && !clock.Sleep(ctx, left) {
			return ctx.Err()
		}
		if c.publishDue(false); !mayGoOn || c.cfg.Stopwatch().Before(settled) {
			return nil
		}
	}
}
