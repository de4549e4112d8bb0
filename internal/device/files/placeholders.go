package files

import (
	"time"

	"vouch/internal/device/entry"
	"vouch/internal/device/finished"
	"vouch/internal/device/outbox"
	"vouch/internal/device/timings"
)

// reviewPlaceholder takes back an empty file that is being filled, if that has only just been queued. One that has left is marked if its filling is held.
func (c *Core) reviewPlaceholder(e *file) {
	if !e.Saved.GetPlaceholder() || e.Draft == nil || e.Unsent != nil {
		return
	}
	if o, isQueued := outbox.LastUntriedSave(c.queued[e.key], e.Entry); isQueued && time.Since(o.saved) < timings.LongStep {
		e.Unsent = &entry.Unsent{Op: c.newOpID()}
		c.unwind(o)
		c.save(e)
	} else if e.Draft.Held != "" && e.Remote.GetContent().GetSize() == 0 {
		e.Saved.Placeholder = false
		c.markDoubt(e, finished.Unfilled)
	}
}
