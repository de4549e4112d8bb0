package files

import (
	"vouch/internal/device/finished"
	"vouch/internal/device/settle"
	"vouch/internal/wire"
)

// A copier that is cut short never makes the new file that it has deleted one for.

const maxCopiers = 16

// keepCopier takes over a watch. One that began too late knows less than an earlier one.
func (c *Core) keepCopier(p Process, watch Watch) {
	if watch.Status().State == finished.Unknown {
		watch.Close()
		return
	}
	c.copiers.Remove(p)
	c.copiers.Add(p, watch)
}

// clearsItsWay runs before a program removes a name. One that has read the file may be moving it away.
func (c *Core) clearsItsWay(p Process, e *file) bool {
	if e.Agreed == nil || e.Kind != wire.Kind_FILE || e.Vacated() {
		return false
	}
	watch := c.cfg.Processes.Watch(p)
	if !settle.ClearsItsWay(watch.Status().Command.Name) || c.seen.Program(p).KnowsFirstHand(c.targetOf(e)) {
		watch.Close()
		return false
	}
	c.keepCopier(p, watch)
	return true
}

// moverByDeletion returns a program whose deletion shows that it has finished its last file, or zero. Any other may be cleaning up after a failure. The core is not locked.
func (c *Core) moverByDeletion(p Process) Process {
	var isAwaited bool
	if c.locked(func() { isAwaited = len(c.awaited) > 0 }); !isAwaited {
		return 0
	}
	watch := c.cfg.Processes.Watch(p)
	defer watch.Close()
	if !settle.DeletesWhenDone(watch.Status().Command.Name) {
		return 0
	}
	return p
}

// allowForCopier runs as a step's wait ends.
func (c *Core) allowForCopier(k key, copier Process) {
	watch, _ := c.copiers.Peek(copier)
	if e := c.get(k); watch != nil && e != nil && e.Place == nil && watch.Status().WasCutShort() {
		c.undoDeletion(k)
	}
}
