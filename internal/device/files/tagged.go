package files

import (
	"errors"
	"fmt"
	"syscall"

	"vouch/internal/device/entry"
	"vouch/internal/device/report"
	"vouch/internal/device/status"
	"vouch/internal/wire"
)

// These settle a matter only as its person was shown it.

// heldTag is empty unless a file is held and at rest.
func (c *Core) heldTag(e *file) string {
	switch n := c.byEntry[e.key]; {
	case e.Draft == nil && (e.Refused != "" || c.journals.IsHeld(e.view())):
		return report.TagOf(report.Held, e.id, entry.SumOf(e.Saved.GetContent()))
	case e.Draft.GetHeld() == "" || n == nil || n.work == nil || n.beingWritten():
		return ""
	default:
		return report.TagOf(report.Held, e.id, n.work.Id, n.work.Changes, n.work.draft.Size(), n.work.Attributes.GetMtimeNs())
	}
}

// AcceptIf settles a mark and leaves any draft alone, or else publishes a held file.
func (c *Core) AcceptIf(named report.Named) (err error) {
	isMark := false
	c.locked(func() {
		var e *file
		if e, err = c.findKnown(named.Path); err == nil && !e.folder.Writer {
			err = syscall.EROFS
		} else if isMark = err == nil && named.Check(status.DoubtTag(e.id, e.Saved.GetContent(), e.Doubt())) == nil; isMark {
			c.sendDoubt(e, new(wire.Doubt))
		}
	})
	if err != nil {
		return fmt.Errorf("accept %s: %w", named.Path, err)
	} else if isMark {
		return nil
	}
	return c.ifStillHeld(named, func(n *node) error { return c.concludeAlone(n, true) }, c.Accept)
}

// DiscardIf is Discard for one file.
func (c *Core) DiscardIf(named report.Named) error {
	return errors.Join(c.ifStillHeld(named, c.discardAlone, c.Discard), c.errands.Run())
}

// ifStillHeld lets no edit come between its check and what it does to a draft.
func (c *Core) ifStillHeld(named report.Named, onDraft func(*node) error, onSave func(path string) error) (err error) {
	var k key
	var hasDraft bool
	check := func() {
		var e *file
		if e, err = c.findKnown(named.Path); err == nil {
			k, hasDraft, err = e.key, e.Draft != nil, named.Check(c.heldTag(e))
		} else {
			err = fmt.Errorf("%s: %w", named.Path, err)
		}
	}
	if c.locked(check); err != nil {
		return err
	} else if !hasDraft {
		return onSave(named.Path)
	}
	return c.withNode(k, func(n *node) error {
		n.writing.Lock()
		defer n.writing.Unlock()
		if c.locked(check); err != nil {
			return err
		}
		return onDraft(n)
	})
}

// AcceptMarks is Accept for marks and notices alone. It publishes nothing.
func (c *Core) AcceptMarks(path string) (err error) {
	var top key
	c.locked(func() {
		var e *file
		if e, err = c.findKnown(path); err == nil {
			top, err = e.key, c.acceptable(e)
		}
	})
	if err != nil {
		return fmt.Errorf("accept %s: %w", path, err)
	}
	c.eachBeneath(top, func(e *file) {
		if c.rules.AcceptLate(e.view()); e.Doubt() != nil && (e.key == top || c.status.IsDoubted(e.view())) {
			c.sendDoubt(e, new(wire.Doubt))
		}
	})
	return nil
}
