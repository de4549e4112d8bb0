package files

import (
	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/wire"
)

// An entry that cannot take its remote place waits for the one in its way.

// hasWay reports whether an entry can take a place. If not, it is tried again when that may have changed.
func (c *Core) hasWay(e *file, place *wire.Place) bool {
	parent := c.get(key{e.folder, place.Directory})
	if !parent.exists() || !parent.isDir() {
		if parent != nil && parent.isDir() && parent.Agreed != nil && c.awaitsCopy(parent) {
			c.moves().KeepDirectory(parent.shared())
		}
		c.noteHider(parent)
		c.block(e, place.Directory, false)
		return false
	}
	if e.isDir() && c.within(parent, e) {
		for between := parent; between != e; between = c.parent(between) {
			if between.Remote.GetPlace().EqualVT(between.Place) { // It is not about to leave, so no circle passes through it.
				c.wakeOnChange(e, between.key)
			} else {
				c.block(e, between.id, false)
			}
		}
		return false
	}
	if leaver := c.leaver(e.folder, place); leaver != nil {
		c.block(e, leaver.id, false) // A save may be about to put it back.
		return false
	}
	occupant := c.at(e.folder, place)
	if occupant == nil {
		return true
	}
	_, settling := c.due[occupant.key]
	busy := settling || len(c.queued[occupant.key]) > 0 || occupant.Draft != nil || occupant.Landed != 0 || c.inUse(occupant) ||
		c.rules.IsAboutToJudge(occupant.shared()) && (!occupant.isDir() || !e.isDir())
	onlyHere := occupant.Ignored || occupant.Refused != "" || occupant.isDir() && occupant.Agreed != nil && !occupant.Alive()
	if busy || !onlyHere {
		c.noteHider(occupant)
		c.block(e, occupant.id, true)
		return false
	} else if occupant.isDir() && e.folder.placing.Clears(e.folder.Cursor == nil && !e.folder.Rebuilding, len(c.incoming)) {
		c.block(e, wholeSnapshot, false)
		return false
	}
	return true
}

// clearWay empties a place that an entry can take, and is about to.
func (c *Core) clearWay(e *file, place *wire.Place) {
	if e.Kind == wire.Kind_FILE {
		c.clearJournals(e.folder, place)
	}
	switch occupant := c.at(e.folder, place); {
	case occupant == nil:
	case occupant.isDir() && e.isDir() && !c.within(e, occupant):
		c.absorb(e, occupant)
	default:
		c.displace(occupant)
	}
}

// displace moves an entry aside, here only.
func (c *Core) displace(e *file) {
	place, aside := e.Place, c.freePlace(e.folder, e.Place)
	c.postponed.Displace(e.view(), aside)
	if c.relocate(e, aside); e.isPrivate() && e.Agreed == nil && !sharing.IsWorkingName(string(place.Name), e.isDir()) {
		c.rules.KeepName(e.folder.shared(), place)
	}
}

// block has an entry wait for another to change. If they wait in a circle, as
// after a swap, one of them steps aside.
func (c *Core) block(e *file, blocker uint64, byName bool) {
	behind := c.incoming[e.key]
	behind.blocker, behind.byName = blocker, byName
	c.incoming[e.key] = behind
	c.wakeOnChange(e, key{e.folder, blocker})
	if len(c.blocked[e.key]) == 0 {
		return // No circle, and a long chain is spared a search for each of its files.
	}

	waitOf := func(id uint64) (uint64, bool) {
		behind := c.incoming[key{e.folder, id}]
		return behind.blocker, behind.byName
	}
	if inTheWay := order.InTheWay(e.id, len(c.incoming), waitOf); inTheWay != 0 {
		if occupant := c.get(key{e.folder, inTheWay}); occupant.exists() {
			c.displace(occupant)
		}
		c.again = append(c.again, e)
	}
}

func (c *Core) wakeOnChange(e *file, of key) {
	if c.blocked[of] == nil {
		c.blocked[of] = map[uint64]struct{}{}
	}
	c.blocked[of][e.id] = struct{}{}
}

func (c *Core) wakeBlocked(k key) {
	if waiting := c.blocked[k]; waiting != nil {
		delete(c.blocked, k)
		for id := range waiting {
			if c.incoming[key{k.folder, id}].byName || !k.folder.placing.Defers(id, len(c.todo)) { // A name passes in one transaction.
				c.wake(key{k.folder, id})
			}
		}
	}
}

func (c *Core) wake(k key) {
	if behind, ok := c.incoming[k]; ok {
		c.incoming[k] = arrival{seq: behind.seq, since: behind.since}
	}
	c.revisit(c.get(k))
}
