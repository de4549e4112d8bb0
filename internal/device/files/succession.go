package files

import (
	"vouch/internal/device/entry"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// handOver runs before sync takes a file from a name. If a new file is to have that name, these bytes are
// what it goes back to offline. They are no revision of it, so a save made on them is a conflict copy.
func (c *Core) handOver(e *file) {
	at, whole := spotOf(e.folder, e.Place), e.LastWhole()
	successor := c.backlog.Claimant(at.Folder, e.Place)
	if successor == 0 || e.Kind != wire.Kind_FILE || whole == nil || e.OpenedNs != 0 || e.Unsent != nil {
		return
	}
	if c.handed == nil {
		c.handed = map[tree.Spot]*entry.Stored{}
	}
	c.handed[at] = whole.CloneVT()
	c.handed[at].Parent = besideCopy
	c.revisit(c.get(key{e.folder, successor}))
}

// wholeSnapshot stands for the end of a snapshot, among the ids that an entry can wait for.
const wholeSnapshot = 0

// awaitsSnapshot keeps an entry at its name while a later page may yet bring its successor.
func (c *Core) awaitsSnapshot(e *file) bool {
	if e.folder.Cursor != nil || e.folder.Rebuilding {
		return false
	}
	c.block(e, wholeSnapshot, false)
	return true
}
