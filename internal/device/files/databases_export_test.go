package files

import (
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/verdict"
)

// RecordAsTheThirdRelease leaves a database and its hot journal in the index as that release would have.
func (c *Core) RecordAsTheThirdRelease(database, journal string) {
	c.locked(func() {
		owner, _ := c.find(database)
		n := c.nodeOf(owner)
		n.work.Recovery = entry.Recovery_UNRECOVERABLE
		c.saveWork(n)
		e, _ := c.find(journal)
		e.JournalOf, e.OldJournal = 0, 2
		c.save(e)
	})
}

// TakeBack sets a draft aside whoever has it open, as when it turns out to be damaged.
func (c *Core) TakeBack(path string) {
	c.locked(func() {
		e, _ := c.findKnown(path)
		c.setAside(c.nodeOf(e), verdict.Held, "the test says so")
	})
}
