package files

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/store/verdict"
)

var errHotJournal = errors.New(held.ForJournal + ". Close it in its program, or open and close it with SQLite, and it syncs")

// subject is a file that a command acts on, with its path when that began.
type subject struct {
	key
	path string
}

// Accept publishes a held, still-open or once-ignored file as it stands, or all such files in a directory.
// Whoever accepts a directory is not thinking of each thing in it, so a likely secret has to be named.
func (c *Core) Accept(path string) error {
	var top key
	var namesSecret bool
	var err error
	c.locked(func() {
		var e *file
		if e, err = c.findKnown(path); err == nil {
			top, namesSecret, err = e.key, c.rules.LooksSecret(e.view()), c.acceptable(e)
		}
	})
	if err != nil {
		return fmt.Errorf("accept %s: %w", path, err)
	}
	var subjects []subject
	c.eachBeneath(top, func(e *file) {
		c.acceptDoubt(e, e.key == top)
		if c.rules.AcceptLate(e.view()); e.Agreed == nil && !namesSecret && c.rules.LooksSecret(e.view()) {
			c.revisit(e)
			return
		}
		if !c.isCompanion(e) && !c.rules.IsRuledOut(e.view()) {
			c.share(e)
		} else if e.key != top {
			return
		}
		if e.Draft != nil || c.journals.IsHeld(e.view()) {
			subjects = append(subjects, subject{e.key, c.path(e)})
		} else if e.Refused != "" {
			e.Refused = ""
			c.save(e)
		}
	})
	return c.actOn(subjects, "accept", c.accept)
}

// Removable fails for a file that holds work which no revision has yet, or that a program may be about to add to.
func (c *Core) Removable(path string) (err error) {
	c.locked(func() {
		var e *file
		if e, err = c.findKnown(path); err != nil {
			return
		}
		if n := c.byEntry[e.key]; n != nil && n.openForWriting() {
			err = fmt.Errorf("%s: %w. Close it first", path, errBeingWritten)
		} else if e.Draft != nil || c.journals.IsHeld(e.view()) {
			err = fmt.Errorf("%s is held. Run `vouch accept` or `vouch discard` on it first", path)
		} else {
			c.errands.Spare(e.inode(), path)
		}
	})
	return err
}

// AskForStores has the kernel send what programs have stored through mappings of the files at or beneath a path.
func (c *Core) AskForStores(path string) {
	c.locked(func() {
		top, _ := c.findKnown(path) // Accept reports a wrong path.
		for _, h := range c.handles {
			if top != nil && h.Access() == os.O_RDWR && slices.ContainsFunc(c.entriesOf(h.node), func(e *file) bool { return c.within(e, top) }) {
				c.cfg.Kernel.InvalidateNode(h.node.id)
			}
		}
	})
}

func (c *Core) acceptable(e *file) error {
	switch {
	case !e.folder.Writer:
		return syscall.EROFS
	case e.Agreed != nil && e.Doubt() != nil:
	case e.Draft != nil, c.journals.IsHeld(e.view()), c.rules.IsLate(e.view()):
	case c.rules.IsRuledOut(e.view()):
		return errors.New("it is ignored: change .vouchignore first")
	case !e.isDir() && e.Refused == "" && (!e.Ignored || c.isCompanion(e)):
		return errors.New("it is neither held, being written nor once ignored")
	}
	return nil
}

// accept publishes a draft as it stands, or a database whose journal has been taken away.
func (c *Core) accept(n *node) error { return errors.Join(c.lift(n), c.conclude(n, true)) }

// lift ends what would hold a file again once it is accepted.
func (c *Core) lift(n *node) (err error) {
	c.locked(func() {
		if n.work != nil {
			return
		}
		if c.journalOf(n, database.Directory.Journal).Needed() {
			err = errHotJournal
			return
		}
		for _, e := range c.entriesOf(n) {
			if e.AwaitsJournal() {
				e.Saved.NeedsJournal = false
				c.save(e)
			}
		}
	})
	return err
}

// Discard quarantines a held file and goes back to its last save, or does so for those in a directory that status lists as held.
func (c *Core) Discard(path string) error {
	subjects, err := c.heldAt(path)
	if err != nil {
		return fmt.Errorf("discard %s: %w", path, err)
	}
	return errors.Join(c.actOn(subjects, "discard", c.discard), c.errands.Run())
}

// CountHeld returns how many files Discard would take.
func (c *Core) CountHeld(path string) int {
	subjects, _ := c.heldAt(path) // Discard reports a wrong path.
	return len(subjects)
}

func (c *Core) heldAt(path string) (subjects []subject, err error) {
	c.locked(func() {
		var top *file
		switch top, err = c.findKnown(path); {
		case err != nil:
		case top.isDir():
			found := slices.DeleteFunc(c.heldDatabases(), c.staysHere)
			for n := range c.working {
				if n.work.Held != "" && !n.beingWritten() && c.sharedName(n) != nil {
					found = append(found, c.entriesOf(n)...)
				}
			}
			for _, e := range slices.DeleteFunc(found, func(e *file) bool { return !c.within(e, top) }) {
				subjects = append(subjects, subject{e.key, c.path(e)})
			}
		case top.Draft.GetHeld() != "" || c.journals.IsHeld(top.view()):
			subjects = []subject{{top.key, path}}
		case top.Draft != nil:
			err = errBeingWritten
		default:
			err = errNotHeld
		}
	})
	return subjects, err
}

var (
	errBeingWritten = errors.New("a program is still writing it, or has it open to write")
	errNotHeld      = errors.New("it is not held")
)

// IsNotHeld reports an error of Discard which says only that there was nothing for it to do.
func IsNotHeld(err error) bool { return errors.Is(err, errNotHeld) || errors.Is(err, syscall.ENOENT) }

// discard does nothing to a file that has stopped being held meanwhile.
func (c *Core) discard(n *node) error {
	n.writing.Lock()
	defer n.writing.Unlock()
	return c.discardAlone(n)
}

// discardAlone needs n.writing.
func (c *Core) discardAlone(n *node) error {
	c.mu.Lock()
	defer c.unlock()
	entries := c.entriesOf(n)
	switch {
	case n.beingWritten(), n.work != nil && n.openForWriting():
		return errBeingWritten
	case n.orphan == nil && n.work != nil && n.work.Held != "":
		c.setAside(n, verdict.Held, n.work.Held)
	}
	for _, e := range entries {
		c.discardDatabase(e)
	}
	return nil
}

// discardDatabase keeps a hot journal together with the bytes that it belongs to, and goes back to the last that were sent.
func (c *Core) discardDatabase(e *file) {
	if !c.journals.IsHeld(e.view()) {
		return
	}
	const reason = "discarded: it was held because " + held.ForJournal
	if e.AwaitsJournal() || ask(c, e.folder, e.Place, database.Directory.Journal).Needed() {
		c.quarantineSaved(e, &entry.Aside{Path: c.path(e), Reason: reason})
	}
	if c.setJournalsAside(e, reason); e.AwaitsJournal() {
		c.publish(e, true) // A move that has yet to be sent.
		e.Unsent = nil
		c.retireNode(e)
		c.withdraw(e)
	}
}

// actOn goes on past a failure.
func (c *Core) actOn(subjects []subject, verb string, act func(*node) error) (failures error) {
	for _, s := range subjects {
		if err := c.withNode(s.key, act); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s %s: %w", verb, s.path, err))
		}
	}
	return failures
}
