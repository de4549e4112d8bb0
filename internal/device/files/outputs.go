package files

import (
	"bytes"

	"vouch/internal/device/store/verdict"
)

// yieldHeldOutput sends a held output to quarantine once another device has a later revision at its name, so that this one shows that.
func (c *Core) yieldHeldOutput(e *file) {
	if len(c.working) == 0 || e.Remote == nil || e.Remote.Device == c.cfg.Device || bytes.Equal(e.Remote.Id, e.Agreed.GetParent()) {
		return
	}
	half := e
	if e.Agreed == nil { // It has yet to show, and a new file may have its name.
		if half = c.at(e.folder, e.Remote.Place); half == nil || half.Agreed != nil || !e.Alive() {
			return
		}
	}
	n := c.byEntry[half.key]
	if half.Draft.GetHeld() == "" || n == nil || n.work == nil || n.work.Ending || n.openForWriting() || len(n.names) != 1 || len(c.queued[half.key]) > 0 {
		return
	}
	if c.intent.IsOutput(half.folder.shared(), half.Place, false) {
		c.setAside(n, verdict.Held, n.work.Held+", and "+e.Remote.Device+" has replaced that output since")
		c.letGo(n)
	}
}
