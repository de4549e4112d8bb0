package files

import "vouch/internal/wire"

// A restore can bring back a stop that has since been ended, and an order to discard with it. What is
// queued then is later work. Only the device can tell, so it remembers how far it is past the brake.

// noteUnbraked records that every stop up to a time of the servers' is over.
func (c *Core) noteUnbraked(f *folder, untilNs int64) {
	c.index.Put(unbrakedTable.in(f), append(encodeCount(f.restored), encodeCount(uint64(untilNs))...))
}

// NoteStopEnded records that the stop which began at a time is over.
func (c *Core) NoteStopEnded(folder uint64, stopNs int64) {
	c.locked(func() { c.noteUnbraked(c.folderWithID(folder), stopNs) })
}

// IsPastStop reports whether the stop which began at a time has been over. Times are
// compared only across a restore, so that a clock that steps back releases no new stop.
func (c *Core) IsPastStop(folder uint64, stopNs int64) (is bool) {
	c.locked(func() {
		f := c.folderWithID(folder)
		if value := c.index.Get(unbrakedTable.in(f)); value != nil {
			restored, untilNs := decodeCount(value[:8]), int64(lastPart(value))
			is = stopNs == untilNs || stopNs < untilNs && restored != f.restored
		}
	})
	return is
}

// isClear runs at a welcome. A folder that came back clear under a stop that it knew of stays so: no later work can have caused that.
func (f *folder) isClear() bool {
	return len(f.unsent()) == 0 || f.cameClear && f.queue.Deferral.Last().GetReason() == wire.Braked
}

// mayInheritStop reports a folder whose brake this index knows nothing of. A stop from before it is only heard of by asking.
func (c *Core) mayInheritStop(f *folder) bool {
	return f.Writer && f.cameClear && c.index.Get(unbrakedTable.in(f)) == nil
}

// NoteStopAsked records that the servers have said how a folder's brake stands.
func (c *Core) NoteStopAsked(folder uint64) {
	c.locked(func() {
		if f := c.folderWithID(folder); c.mayInheritStop(f) {
			c.noteUnbraked(f, 0)
		}
	})
}

// HasOnlyLaterWork reports that whatever the brake stopped in a folder had gone by the time that the device connected.
func (c *Core) HasOnlyLaterWork(folder uint64) (has bool) {
	c.locked(func() { has = c.folderWithID(folder).cameClear })
	return has
}
