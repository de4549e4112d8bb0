package files

import (
	"errors"
	"maps"
	"os"
	"slices"

	"vouch/internal/device/accepting"
	"vouch/internal/device/database"
	"vouch/internal/device/entry"
	"vouch/internal/device/held"
	"vouch/internal/device/report"
	"vouch/internal/device/tree"
	"vouch/internal/device/verdict"
	"vouch/internal/wire"
)

var errHotJournal = errors.New(held.ForJournal + ". Close it in its program, or open and close it with SQLite, and it syncs")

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

// lift ends what would hold a file again once it is accepted.
func (c *Core) lift(n *node) (err error) {
	c.locked(func() {
		if w := n.work; w != nil {
			if w.draft != nil && !w.Ending {
				c.intent.Accept(n)
			}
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

// discardAlone needs n.writing.
func (c *Core) discardAlone(n *node) error {
	c.mu.Lock()
	defer c.unlock()
	entries := c.entriesOf(n)
	switch {
	case n.beingWritten(), n.work != nil && n.openForWriting():
		return accepting.ErrBeingWritten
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

// forDesk is the core as an accepting.Core.
type forDesk struct{ view }

func (v forDesk) AcceptDoubt(k tree.Key, isNamed bool) { v.c.acceptDoubt(v.file(k), isNamed) }
func (v forDesk) Share(k tree.Key)                     { v.c.share(v.file(k)) }
func (v view) ReportDrafts(s *report.Status)           { v.c.reportDrafts(s) }

func (v forDesk) DraftAttributes(k tree.Key) *wire.Attributes {
	return v.c.byEntry[ownKey(k)].work.Attributes
}

func (v forDesk) HeldDrafts() (found []tree.File) {
	for n := range v.c.working {
		if n.work.Held != "" && !n.beingWritten() && v.c.sharedName(n) != nil {
			found = slices.AppendSeq(found, mapped(slices.Values(v.c.entriesOf(n)), (*file).view))
		}
	}
	return found
}

func (v view) Refused() []tree.File {
	return slices.Collect(mapped(maps.Keys(v.c.refusals), func(k key) tree.File { return v.c.get(k).view() }))
}

func (v forDesk) OfferAgain(k tree.Key) {
	v.file(k).Refused = ""
	v.c.save(v.file(k))
}

// Accept publishes a draft as it stands, or a database whose journal has been taken away.
func (v forDesk) Accept(k tree.Key) error {
	return v.c.withNode(ownKey(k), func(n *node) error { return errors.Join(v.c.lift(n), v.c.conclude(n, true)) })
}

// Discard does nothing to a file that has stopped being held meanwhile.
func (v forDesk) Discard(k tree.Key) error {
	return v.c.withNode(ownKey(k), func(n *node) error {
		n.writing.Lock()
		defer n.writing.Unlock()
		return v.c.discardAlone(n)
	})
}

// DecideHeld accepts or discards a file only as Held listed it. Unlike Accept, it shares nothing that was ignored.
func (c *Core) DecideHeld(listed *wire.HeldFile) (err error) {
	var found *file
	if c.locked(func() { found, err = c.findKnown(string(listed.Path)) }); err != nil {
		return err
	}
	err = c.withNode(found.key, func(n *node) (err error) {
		n.writing.Lock() // No write comes between the check and the save.
		defer n.writing.Unlock()
		refused := false
		c.locked(func() {
			e := c.get(found.key)
			if err = errors.New("it has changed since it was listed"); !e.exists() || c.byEntry[e.key] != n || n.beingWritten() {
				return
			}
			_, version := c.desk.HeldVersion(e.view())
			switch refused = e.Draft == nil && e.Refused != ""; {
			case version != listed.Version:
			case listed.Quarantine && refused:
				err = errors.New("it is a finished save, which only the device's person can move or delete")
			case listed.Quarantine:
				err = nil
			default:
				if err = c.desk.Acceptable(e.view()); err == nil && refused {
					e.Refused = ""
					c.save(e)
				}
			}
		})
		if err != nil || refused {
			return err
		} else if listed.Quarantine {
			return c.discardAlone(n)
		}
		return errors.Join(c.lift(n), c.concludeAlone(n, true))
	})
	if err == nil && listed.Quarantine {
		return c.errands.Run()
	}
	return err
}
