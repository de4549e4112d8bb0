package files

import (
	"maps"
	"time"

	"vouch/internal/device/outbox"
)

const retryDelay = time.Second

// upkeep is the work that waits for a time, or for another try.
type upkeep struct {
	refusals map[key]struct{}
	examined map[*op]time.Time // See ExamineResting.
	reviews  int               // Walks under way that may find more to publish or follow.
	retryNow bool
	attend   outbox.Signal
	wakeAt   time.Time // When upkeep runs next if nothing attends to it. Zero for never.
}

// upkeepLoop does what waits for a time or has to be tried again. It sleeps while there is none.
func (c *Core) upkeepLoop() {
	var retryAt time.Time
	for {
		var retry bool
		var timer <-chan time.Time
		c.publishDue(false)
		c.locked(func() {
			c.health.HearDamage()
			c.endLingering()
			c.moves().Review()
			if !c.transfers.IsBusy() {
				c.supply.Release()
			}
			if retry = c.retryNow || !time.Now().Before(retryAt); retry {
				c.retryNow, retryAt = false, time.Now().Add(retryDelay)
				c.retry()
			}
			c.errands.Start(retry)
			c.rebuilder.Step(c.showing.Welcomed && c.connected.Load())
			if c.wakeAt = c.nextDeadline(retryAt); !c.wakeAt.IsZero() {
				timer = time.After(c.wakeAt.Sub(c.cfg.Stopwatch()))
			}
		})
		select {
		case <-timer:
		case <-c.attend:
		case <-c.ctx.Done():
			return
		}
	}
}

// nextDeadline returns when, by the stopwatch, upkeep next has work, or zero. Waking
// any later would leave that work to whatever else happens to wake it, such as a read.
func (c *Core) nextDeadline(retryAt time.Time) (first time.Time) {
	consider := func(deadline time.Time) {
		if first.IsZero() || deadline.Before(first) {
			first = deadline
		}
	}
	for _, wait := range c.due {
		consider(wait.Until)
	}
	now := c.cfg.Stopwatch()
	if len(c.lingering) > 0 {
		consider(now.Add(time.Until(c.lingering[0].lingerUntil)))
	}
	if c.troubled() {
		consider(now.Add(time.Until(retryAt)))
	}
	return first
}

func (c *Core) troubled() bool {
	return c.transfers.IsTroubled() || c.errands.Len()+c.supply.Kept()+c.rounds.Unhashed()+c.rules.Undecided()+c.postponed.Files()+len(c.defeats) > 0 || c.mirror.Failing() || c.rebuilder.HasWork() || c.showing.IsHalted()
}

// retry has another go at whatever failed.
func (c *Core) retry() {
	maps.DeleteFunc(c.examined, func(_ *op, at time.Time) bool { return time.Since(at) > examineAgain })
	c.transfers.Retry()
	if c.showing.IsHalted() {
		c.unsettled.Raise()
	}
	c.mirror.Retry()
	c.rounds.RetryHashing()
	c.rules.Retry()
	c.postponed.Sweep()
	c.reviewDefeats()
}
