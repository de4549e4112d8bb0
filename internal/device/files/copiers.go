package files

import (
	"vouch/internal/device/rules/finished"
)

// A copier that is cut short never makes the new file that it has deleted one for.

// moverByDeletion returns a program whose deletion shows that it has finished its last file, or zero. Any other may be cleaning up after a failure. The core is not locked.
func (c *Core) moverByDeletion(p Process) Process {
	var isAwaited bool
	if c.locked(func() { isAwaited = len(c.awaited) > 0 }); !isAwaited || !c.intent.DeletesWhenDone(p) {
		return 0
	}
	return p
}

// awaitsCopier runs as a step's wait would end. If it may not go on, a deletion that is not known to be meant is undone.
func (c *Core) awaitsCopier(k key, copier Process, mayGoOn bool) bool {
	switch outcome := c.intent.Copiers().Judge(finished.ID(copier), k.shared()); {
	case outcome == finished.Finished || c.get(k) == nil || c.get(k).Place != nil || !c.couldComeBack(c.get(k)):
		return false
	case outcome == finished.Undecided && mayGoOn:
		return true
	case outcome == finished.Undecided && !c.closed && c.intent.IsVersionControl(copier):
		c.setTurn(c.get(k), 0) // Its filter may take any time, and it would fail on finding the file back. Other work need not wait.
		return true
	}
	c.undoDeletion(k)
	return false
}
