package files

import (
	"slices"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/rules/report"
)

// syncHeld makes a held draft survive a power cut, since it may wait for days.
func (c *Core) syncHeld(n *node, w *work) {
	n.writing.RLock()
	defer n.writing.RUnlock()
	c.mu.Lock()
	current := n.work == w
	c.mu.Unlock()
	if current {
		_ = w.draft.Sync() // If that fails, recovery says what is left of it.
	}
}

func (c *Core) reportDrafts(s *report.Status) {
	for n := range c.working {
		switch e := c.sharedName(n); {
		case e == nil:
		case n.work.Held == "" || n.beingWritten():
			s.Open++
		default:
			s.AddHeld(c.path(e), "%s", n.work.Advice(c.journalOf(n, database.Directory.Journal)))
		}
	}
	s.Open += len(slices.DeleteFunc(c.journals.Open(), c.rules.StaysHere))
	c.reportKept(s)
	for _, e := range c.heldDatabases() {
		if !c.staysHere(e) {
			s.AddHeld(c.path(e), "%s", held.DatabaseAdvice(ask(c, e.folder, e.Place, database.Directory.Journal)))
		}
	}
}

// sharedName returns one of a node's entries that does not stay here, or nil.
func (c *Core) sharedName(n *node) *file {
	for _, e := range c.entriesOf(n) {
		if !c.staysHere(e) {
			return e
		}
	}
	return nil
}

func (c *Core) staysHere(e *file) bool { return c.rules.StaysHere(e.view()) }

func (c *Core) heldDatabases() (held []*file) {
	for _, e := range c.journals.Held() {
		held = append(held, c.own(e))
	}
	return held
}
