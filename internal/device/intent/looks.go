package intent

import (
	"os"
	"time"

	"vouch/internal/device/ahead"
	"vouch/internal/device/finished"
)

// These come first in a call's transaction, and may unlock the core. They take the looks at programs that the rest will need.

func (j *Judge) lookAhead(p Process, plan ahead.Plan) {
	if j.seen.IsCrowded() {
		j.Prune()
	}
	if p != 0 && j.seen.WillDescribe(p) {
		plan.Described, plan.IsKnown = []Process{p}, j.seen.IsFresh
	}
	j.Looks.Take(plan, j.core.Unlocked)
}

// BeforeCall is for any call that names its process.
func (j *Judge) BeforeCall(p Process) {
	if j.lookAhead(p, ahead.Plan{}); p != 0 {
		j.Program(p)
	}
}

// BeforeLookup is that for a lookup.
func (j *Judge) BeforeLookup(p Process) {
	if !j.seen.IsFreshSearcher(p) {
		j.BeforeCall(0)
		j.Looks.Take(ahead.Plan{Described: []Process{p}, IsKnown: j.seen.IsFreshSearcher}, j.core.Unlocked)
		j.seen.MeetSearcher(p)
	}
}

// BeforeRemoval is for one that deletes a name.
func (j *Judge) BeforeRemoval(p Process) { j.lookAhead(p, ahead.Plan{Caller: p}) }

// BeforeOpen is for one that opens a file, or makes it.
func (j *Judge) BeforeOpen(p Process, flags int, isNew bool) {
	if flags&(os.O_WRONLY|os.O_TRUNC) == 0 && !isNew {
		j.BeforeCall(p)
		j.Program(p).Inquire(j.core.Unlocked)
	}
	var plan ahead.Plan
	if flags&(os.O_WRONLY|os.O_RDWR|os.O_TRUNC|os.O_CREATE) != 0 {
		plan = ahead.Plan{Caller: p, Feeders: true, Written: flags&os.O_TRUNC != 0 && !isNew}
	}
	j.lookAhead(p, plan)
}

// BeforeEdit looks only at a program's first.
func (j *Judge) BeforeEdit(p Process, h *Handle, change Edit) {
	if p != 0 && h.Use != nil && !change.Empties && !h.Use.HasWritten(finished.ID(p)) {
		j.lookAhead(p, ahead.Plan{Caller: p, Feeders: true, Errors: true, Watches: h.Use.Watches()})
	}
}

// BeforeFlush needs none for a file's only writer, whose Closer says it all.
func (j *Judge) BeforeFlush(p Process, h *Handle) {
	if h.Use == nil {
		return
	}
	if watches := h.Use.Watches(); len(watches) > 1 || !h.Use.HasWritten(finished.ID(p)) {
		j.lookAhead(0, ahead.Plan{Caller: p, Errors: true, Watches: watches})
	}
}

// BeforeRelease returns the time of its look.
func (j *Judge) BeforeRelease(h *Handle, waited time.Duration) time.Time {
	now := j.cfg.Stopwatch()
	if h.isJudged() {
		j.Looks.Take(ahead.Plan{Watches: h.Use.Watches(), Rests: waited > 0}, func(look func()) {
			j.core.Unlocked(func() {
				now = j.cfg.Stopwatch()
				look()
			})
		})
	}
	return now
}
