package files

import (
	"fmt"
	"syscall"

	"vouch/internal/device/entry"
	"vouch/internal/device/outbox"
	"vouch/internal/device/report"
	"vouch/internal/doubt"
	"vouch/internal/wire"
)

// StateOf says how it stands with the file or the directory at a path.
func (c *Core) StateOf(path string) (report.State, error) {
	c.mu.Lock()
	defer c.unlock()
	e, err := c.findKnown(path)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	return c.stateBeneath(e), nil
}

func (c *Core) stateAttribute(number Node) ([]byte, error) {
	c.mu.Lock()
	defer c.unlock()
	if n := c.byNumber[number]; n != nil && c.entryOf(n) != nil {
		return []byte(c.stateBeneath(c.entryOf(n)).String()), nil
	}
	return nil, syscall.ENODATA
}

func (c *Core) stateOf(e *file) report.State {
	n, ops := c.byEntry[e.key], c.queued[e.key]
	isUnsent := len(ops) > 0 && ops[len(ops)-1].State != outbox.Answered
	switch {
	case e.exists() && c.staysHere(e):
		return report.StateIgnored
	case e.Draft.GetHeld() != "" && (n == nil || !n.beingWritten()), e.Refused != "", e.exists() && c.isHeldDatabase(e):
		return report.StateHeld
	case isUnsent && e.folder.queue.Deferral.Braked():
		return report.StateBraked
	case e.Draft != nil:
		return report.StateOpen
	case isUnsent || e.Unsent != nil || e.AttributesUnsent || e.Vacated():
		return report.StatePending
	case doubt.Words(e.Doubt()) != "":
		return report.StateDoubted
	case entry.IsConflict(e.Entry):
		return report.StateConflict
	case e.Saved.GetPartial() && !e.Saved.Coming:
		return report.StateOnDemand
	}
	return report.StateSynced
}

// stateBeneath has a directory answer for all in it that is unsent or needs a person. That costs what those number, and not what it holds.
func (c *Core) stateBeneath(top *file) report.State {
	state, f := c.stateOf(top), top.folder
	if !top.isDir() {
		return state
	}
	add := func(k key, atBest report.State) {
		if k.folder != f || state <= atBest {
			return
		}
		if e := c.get(k); e != nil && c.wasWithin(e, top) && c.stateOf(e) != report.StateIgnored {
			state = min(state, c.stateOf(e))
		}
	}
	for _, id := range c.lastParts(unsettledTable.in(f)) {
		add(key{f, id}, report.StateHeld)
	}
	for _, e := range c.heldDatabases() {
		add(e.key, report.StateHeld)
	}
	for _, id := range append(c.lastParts(markedTable.in(f)), c.lastParts(conflictTable.in(f))...) {
		add(key{f, id}, report.StateDoubted)
	}
	return state
}

// wasWithin is within, but also for what has been deleted there. Such places may form a ring.
func (c *Core) wasWithin(e, directory *file) bool {
	for left := 2 * wire.MaxDepth; left > 0 && e != nil && e != directory && whereabouts(e) != nil; left-- {
		e = c.get(key{e.folder, whereabouts(e).Directory})
	}
	return e == directory
}
