package files

import (
	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

// noteClaim keeps track of which file the remote tree gives each name to, until it has that name here.
func (c *Core) noteClaim(k key, before, after *wire.Place) {
	if before != nil && c.claims[spotOf(k.folder, before)] == k.id {
		delete(c.claims, spotOf(k.folder, before))
	}
	if after != nil {
		c.claims[spotOf(k.folder, after)] = k.id
	}
}

// handOver runs before sync takes a file from a name. If a new file is to have that name, these bytes are
// what it goes back to offline. They are no revision of it, so a save made on them is a conflict copy.
func (c *Core) handOver(e *file) {
	at, whole := spotOf(e.folder, e.Place), e.LastWhole()
	successor, claimed := c.claims[at]
	if !claimed || e.Kind != wire.Kind_FILE || whole == nil || e.OpenedNs != 0 || e.Unsent != nil {
		return
	}
	if c.handed == nil {
		c.handed = map[spot]*entry.Stored{}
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
