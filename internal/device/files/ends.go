package files

import (
	"io"

	"vouch/internal/device/programs/intent"
	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/format"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/store/content"
)

// A cut file replaces no whole one. Package intent finds those that would.

// bytesToCheck fetches only for a file on demand that was shortened, which need not have been read.
func (c *Core) bytesToCheck(n *node) (_ io.ReaderAt, fetches bool) {
	w, ctx := n.work, withoutFetch(c.ctx)
	if fetches = w.draft.Size() < w.baseSize && c.savedOf(n).GetPartial() && c.connected.Load(); fetches {
		ctx = c.ctx
	}
	return database.ReaderFunc(func(p []byte, at int64) (int, error) { return w.draft.ReadAt(ctx, p, at) }), fetches
}

// surveyAhead has a slow check postpone the release, since every open waits for that. It may unlock the core.
func (c *Core) surveyAhead(h *handle) {
	n, w := h.node, h.node.work
	if w == nil || !h.Wrote || h.Use == nil || max(w.draft.Size(), w.baseSize) <= format.Small {
		return
	}
	source, fetches := c.bytesToCheck(n)
	c.unlock()
	isDear := fetches || format.IsDear(source, w.draft.Size())
	if isDear {
		n.writing.Lock() // So that no edit has been noted, and is yet to be made.
		defer n.writing.Unlock()
	}
	if c.mu.Lock(); isDear && n.work == w {
		w.Survey = held.NewSurvey(source, w.draft.Size())
	}
}

// findStumps may unlock the core, so it runs first.
func (c *Core) findStumps(plan func() []intent.Replacement) (stumps []*file) {
	for _, k := range c.intent.FindStumps(plan) {
		stumps = append(stumps, c.get(ownKey(k)))
	}
	return stumps
}

// stumpsInRename is findStumps for two names. It passes over errors, which the rename reports.
func (c *Core) stumpsInRename(from Node, fromName string, to Node, toName string, mode RenameMode) []*file {
	return c.findStumps(func() []intent.Replacement {
		e, err := c.child(from, fromName)
		if err != nil {
			return nil
		}
		plan := c.planReplacement(e, to, toName)
		if mode == Exchange {
			if other, err := c.child(to, toName); err == nil {
				plan = append(plan, c.planReplacement(other, from, fromName)...)
			}
		}
		return plan
	})
}

func (c *Core) stumpsInLink(number, directory Node, name string) []*file {
	return c.findStumps(func() []intent.Replacement {
		if n := c.byNumber[number]; n != nil && len(n.names) > 0 {
			return c.planReplacement(c.entryOf(n), directory, name)
		}
		return nil
	})
}

func (c *Core) planReplacement(e *file, directory Node, name string) []intent.Replacement {
	if parent, err := c.directory(directory); err == nil && parent.folder == e.folder {
		return []intent.Replacement{{File: e.view(), Place: placeIn(parent.id, name), IsUncut: c.byEntry[e.key] != nil && c.byEntry[e.key].isUncut}}
	}
	return nil
}

// holdStumps makes each one's save the mere beginning of a draft.
func (c *Core) holdStumps(stumps []*file) error { return c.holdAsStumps(held.Endless, stumps...) }

func (c *Core) holdAsStumps(why finished.Verdict, stumps ...*file) error {
	for _, e := range stumps {
		if e.Draft == nil {
			if err := c.holdSave(e, why); err != nil {
				return content.AsErrno(err)
			}
		}
		e.MakeBeginning()
		c.save(e)
	}
	return nil
}
