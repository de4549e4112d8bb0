package files

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/sync/losthistory"
	"vouch/internal/device/upkeep/rounds"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// errRoomUnknown has Wait see one more try at what did not fit.
var errRoomUnknown = errors.New("there was no room for it, and it is being tried again")

// Wait returns once earlier saves are acknowledged, earlier revisions are applied,
// and repairs are done. It asks the servers for their heads itself.
func (c *Core) Wait(ctx context.Context) error { return c.wait(ctx, everyFolder) }

// WaitIn is Wait for one folder's changes, and does not wait for those that the servers refuse for now.
func (c *Core) WaitIn(ctx context.Context, id uint64) error {
	return c.wait(ctx, scope{
		covers: func(f *folder) bool { return f.Id == id },
		stuck: func(f *folder) bool {
			return f.waitsForPerson() || f.queue.Deferral.Resting() && !f.queue.Deferral.Braked()
		},
	})
}

// scope is which folders a wait covers, and whose unsent changes it gives up on.
type scope struct{ covers, stuck func(*folder) bool }

var everyFolder = scope{covers: func(*folder) bool { return true }, stuck: (*folder).waitsForPerson}

func (c *Core) wait(ctx context.Context, in scope) error {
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
		for k, err := range c.stalled {
			if errors.Is(err, syscall.ENOSPC) {
				c.stalled[k] = errRoomUnknown
			}
		}
		c.retryDeferred()
		c.retryNow = true
		c.attend.raise()
	})
	if err := c.until(ctx, func() bool {
		if slices.ContainsFunc(sealing, func(w *work) bool { return w.Ending }) {
			return false
		}
		return c.reviews == 0 && c.welcomed && !c.rules.IsAwaited() && !c.fetchesOwed()
	}); err != nil {
		return err
	}

	if err := c.awaitSettling(ctx); err != nil {
		return err
	}
	if err := c.awaitCopies(ctx); err != nil {
		return err
	}
	var last uint64
	c.locked(func() { last = c.lastPosition })
	// Only now can the heads cover what those ops caused, such as conflict copies.
	if err := c.until(ctx, func() bool {
		return !slices.ContainsFunc(c.all, func(f *folder) bool {
			return in.covers(f) && !in.stuck(f) && (len(f.queue.Ops) > 0 && f.queue.Ops[0].Position <= last || c.postponed.HoldsUp(f.shared(), last))
		})
	}); err != nil {
		return err
	}
	var heads map[*folder]uint64
	for {
		granted := heads == nil
		if err := c.until(ctx, func() bool {
			granted = granted || slices.ContainsFunc(c.all, func(f *folder) bool { _, asked := heads[f]; return f.Member && in.covers(f) && !asked })
			return granted || c.reached(heads, in)
		}); err != nil {
			return err
		} else if granted {
			if heads, err = c.heads(ctx, in); err != nil {
				return err
			}
			continue
		}
		// So that files/ shows it all, and any damage found on the way is dealt with too.
		var repaired int
		c.locked(func() {
			c.mirror.Retry()
			repaired = c.repaired
		})
		err := c.rounds.Run(false)
		done := false
		c.locked(func() { done = c.reached(heads, in) && c.repaired == repaired }) // A repair that has just ended may have a link to make.
		if done && err == nil {
			return nil
		}
		if !clock.Sleep(ctx, rounds.Delay) {
			return ctx.Err()
		}
	}
}

// awaitSettling lets what is settling take its time, since it may be the first step of somebody's save.
func (c *Core) awaitSettling(ctx context.Context) error {
	for began := c.cfg.Stopwatch(); ; {
		var settled time.Time
		var mayGoOn bool
		c.locked(func() { settled, mayGoOn = c.due.Await(nil).Last(began) })
		if left := settled.Sub(c.cfg.Stopwatch()); left > 0 && !clock.Sleep(ctx, left) {
			return ctx.Err()
		}
		if c.publishDue(false); !mayGoOn || c.cfg.Stopwatch().Before(settled) {
			return nil
		}
	}
}

func (c *Core) until(ctx context.Context, ready func() bool) error {
	err := c.await(ctx, ready)
	if err == nil {
		c.unlock()
	}
	return err
}

// heads asks, until it has an answer, how far each folder's log goes.
func (c *Core) heads(ctx context.Context, in scope) (map[*folder]uint64, error) {
	return losthistory.AskHeads(ctx, c.cfg.Remote.Heads, rounds.Delay, func(ask func(f *folder, id uint64, known *wire.Cursor)) {
		c.locked(func() {
			for _, f := range c.all {
				if f.Member && in.covers(f) {
					ask(f, f.Id, f.Cursor)
				}
			}
		})
	})
}

func hasLearned(heads map[*folder]uint64) bool {
	for f, head := range heads {
		if f.Member && (f.Cursor == nil || f.Cursor.Seq < head) {
			return false
		}
	}
	return true
}

// reached reports whether the device shows everything up to the heads.
func (c *Core) reached(heads map[*folder]uint64, in scope) bool {
	c.hearDamage()
	resending := func(f *folder) bool { return in.covers(f) && f.isResending() && (f.queue.Held || !in.stuck(f)) }
	if c.errands.Len() > 0 || c.rebuilder.HasWork() || c.rounds.MayLack() || c.listing.IsBusy() || !hasLearned(heads) || slices.ContainsFunc(c.all, resending) {
		return false
	}
	for k := range c.damaged {
		if e := c.get(k); e != nil && e.Agreed != nil && k.folder.Member && e.Draft.GetHeld() == "" && !c.beyondRepair(k) {
			return false
		}
	}
	for k, behind := range c.incoming {
		if head, ok := heads[k.folder]; ok && k.folder.Member && behind.seq <= head && !c.excusedIn(k, in) {
			return false
		}
	}
	// What is left is files that are being filled in, or that will be tried again.
	for k := range c.wanted {
		if c.filling(k) {
			return false
		}
	}
	for k := range c.stalled {
		if c.filling(k) {
			return false
		}
	}
	return true
}

// beyondRepair reports a lost save that only a person can make way for the last good revision.
func (c *Core) beyondRepair(k key) bool {
	return c.incoming[k].held && rpc.CodeOf(c.stalled[k]) == rpc.NotFound
}

// filling reports whether a transfer is for bytes that a file should have here, and that there is room for.
func (c *Core) filling(k key) bool {
	_, behind := c.incoming[k]
	return !behind && k.folder.Member && c.damaged[k] == nil && !errors.Is(c.stalled[k], syscall.ENOSPC) && !c.isGone(k)
}

// excused reports whether an entry that is behind waits, in the end, for a person.
func (c *Core) excused(k key) bool { return c.excusedIn(k, everyFolder) }

func (c *Core) excusedIn(k key, in scope) bool {
	for range len(c.incoming) + 1 {
		behind, ok := c.incoming[k]
		_, settling := c.due[k]
		switch {
		case len(c.queued[k]) > 0:
			return in.stuck(k.folder)
		case settling:
			return false
		case !ok || behind.held:
			return c.get(k) != nil
		case behind.blocker == 0:
			return false
		}
		k.id = behind.blocker
	}
	return false
}
