package files

import (
	"maps"
	"slices"
	"time"

	"vouch/internal/device/seen"
	"vouch/internal/device/settle"
	"vouch/internal/device/timings"
)

// A change that may begin a longer save waits to become an op. Package settle has the rule.

// settling is such a wait.
type settling struct {
	until time.Time
	step  *step // If set, its job is looked at then, and the wait may go on.
}

// step is a program's change, for as long as evidence may end its wait. It never changes.
type step struct {
	settle.Evidence
	made    time.Time
	lineage seen.Lineage
	copier  Process // Set if the change is only right once that has taken its next step.
}

// noteStep runs once a program has made a change. Any other change waits for as long as its plan says.
func (c *Core) noteStep(e *file, program *seen.Program, evidence settle.Evidence) {
	if program != nil && evidence.Step != settle.Aside && !c.copies.Has(e.inode()) {
		now := c.cfg.Stopwatch()
		c.settleAt(e.key, settling{settle.Deadline(now, evidence.Left(0)), &step{Evidence: evidence, made: now, lineage: program.Lineage()}})
	}
}

func (c *Core) settleAt(k key, wait settling) {
	if c.due[k] = wait; c.wakeAt.IsZero() || wait.until.Before(c.wakeAt) {
		c.wakeAt = wait.until
		c.attend.raise()
	}
}

func (c *Core) hasSettled(k key, longest time.Duration) bool {
	wait, waiting := c.due[k]
	if !waiting {
		c.settleAt(k, settling{until: settle.Deadline(c.cfg.Stopwatch(), longest)})
	}
	return waiting && wait.step == nil && !c.cfg.Stopwatch().Before(wait.until)
}

// publishDue publishes what has settled, or everything that is waiting to.
func (c *Core) publishDue(all bool) {
	ready, now := map[key]settling{}, c.cfg.Stopwatch()
	c.locked(func() {
		for k, wait := range c.due {
			if all || !now.Before(wait.until) {
				ready[k] = wait
			}
		}
	})
	jobs, left := seen.NewJobs(c.cfg.Processes.Describe), map[key]time.Duration{}
	for k, wait := range ready {
		if wait.step != nil && !all {
			evidence := wait.step.Evidence
			evidence.Job = jobs.Of(wait.step.lineage)
			left[k] = evidence.Left(now.Sub(wait.step.made))
		}
	}
	made := func(k key) time.Time {
		if wait := ready[k]; wait.step != nil {
			return wait.step.made
		}
		return ready[k].until.Add(-timings.LongStep)
	}
	inChunks(c, slices.SortedFunc(maps.Keys(ready), func(a, b key) int { return made(a).Compare(made(b)) }), func(k key) {
		if wait := c.due[k]; wait.step != nil && wait.step == ready[k].step {
			if left[k] > 0 {
				c.settleAt(k, settling{settle.Deadline(now, left[k]), wait.step})
				return
			}
			c.due[k] = settling{until: now}
			c.allowForCopier(k, wait.step.copier)
		}
		if e := c.get(k); e != nil {
			c.publish(e, all)
		} else {
			delete(c.due, k)
		}
	})
}
