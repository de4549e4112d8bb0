package files

import (
	"errors"
	"fmt"
	"syscall"

	"vouch/internal/device/verdict"
)

// syncHeld makes a held draft survive a power cut, since it may wait for days.
func (c *Core) syncHeld(n *node, w *work) {
	n.writing.RLock()
	defer n.writing.RUnlock()
	c.mu.Lock()
	held := n.work == w
	c.mu.Unlock()
	if held {
		_ = w.draft.Sync() // If that fails, recovery says what is left of it.
	}
}

// Accept publishes a held or still-open file as it stands.
func (c *Core) Accept(path string) error {
	var n *node
	var err error
	c.locked(func() {
		var e *file
		if e, err = c.findKnown(path); err != nil {
			return
		}
		switch {
		case !e.folder.Writer:
			err = syscall.EROFS
		case e.Draft != nil:
			n = c.nodeOf(e)
		case e.Refused != "":
			e.Refused = ""
			c.save(e)
		default:
			err = errors.New("it is neither held nor being written")
		}
	})
	if n != nil {
		err = c.conclude(n, true)
	}
	if err != nil {
		return fmt.Errorf("accept %s: %w", path, err)
	}
	return nil
}

// Discard quarantines a held file and goes back to its last save.
func (c *Core) Discard(path string) error {
	var n *node
	var err error
	c.locked(func() {
		var e *file
		if e, err = c.findKnown(path); err == nil && e.Draft != nil {
			n = c.nodeOf(e)
		}
	})
	if err == nil {
		err = c.discard(n)
	}
	if err == nil {
		err = c.runErrands()
	}
	if err != nil {
		return fmt.Errorf("discard %s: %w", path, err)
	}
	return nil
}

func (c *Core) discard(n *node) error {
	errNotHeld := errors.New("it is not held")
	if n == nil {
		return errNotHeld
	}
	n.writing.Lock()
	defer n.writing.Unlock()
	c.mu.Lock()
	defer c.unlock()
	switch {
	case n.beingWritten():
		return errors.New("a program is still writing it")
	case n.work == nil || n.work.Held == "" || n.orphan != nil:
		return errNotHeld
	}
	c.setAside(n, verdict.Held, n.work.Held)
	c.letGo(n)
	return nil
}
