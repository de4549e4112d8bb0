package files

import (
	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/verdict"
)

// A sound index can still lack its last unsynced changes, to a power cut or to rot
// that looks like one. A save begun in that time is in the content store's journal
// alone, just like one that the index has finished with. Their order tells them apart.

func (c *Core) noteOrder() { c.index.Put(orderTable.key(), encodeCount(c.store.LastOrder())) }

func (c *Core) isUnheardOf(found content.Recovered) bool {
	later := found.Order > decodeCount(c.index.Get(orderTable.key())) || !c.index.Preceded() // With no witness, it may be any age.
	return !found.Download && (later || c.index.Get(unheardTable.key(uint64(found.ID))) != nil)
}

func (c *Core) keepUnheardOf(found content.Recovered) {
	switch {
	case found.Version != nil: // It may have been sent, which only the servers know.
		c.index.Put(unheardTable.key(uint64(found.ID)), present)
		c.unclaimed = append(c.unclaimed, found)
	case found.IsEmpty():
		found.Draft.Discard()
	default:
		judged := verdict.OfWrite(verdict.Write{})
		c.noteIncident(found.Name.Path, judged)
		c.quarantineDraft(found.Draft, &entry.Aside{Path: found.Name.Path, Reason: string(judged) + ": the device stopped while it was being written"})
	}
}

// judgeUnheardOf quarantines those saves that the servers did not get.
func (c *Core) judgeUnheardOf() error {
	for _, f := range c.allFolders() {
		r := c.newRebuilder(f)
		member := false
		if c.locked(func() { member = f.Member }); !member {
			continue
		}
		if err := r.recallHistory(); err != nil {
			return err
		}
		if err := r.settleInFlight(); err != nil {
			return err
		}
	}
	return c.settleUnclaimed(c.unclaimedOf(nil), nil)
}
