package files

import "vouch/internal/wire"

// A move to another folder fails with EXDEV, and its program then copies. What that rename would have kept here stays.

const maxCrossings = 4096

// noteCrossing runs as such a move is refused.
func (c *Core) noteCrossing(e *file, to *folder, place *wire.Place) {
	if !e.isPrivate() || !c.rules.Renaming(e.view(), place).Frees() {
		c.crossings.Add(spotOf(to, place), e.key)
	} else {
		c.crossings.Remove(spotOf(to, place))
	}
}

// crossedFrom returns the entry of which a new one is such a copy, or nil.
func (c *Core) crossedFrom(e *file) *file {
	if c.crossings.Len() == 0 || e.isRoot() {
		return nil
	}
	at := spotOf(e.folder, e.Place)
	if k, ok := c.crossings.Peek(at); ok {
		if source := c.get(k); source.exists() {
			return source
		}
		c.crossings.Remove(at)
	}
	if directory := c.crossedFrom(c.parent(e)); directory != nil {
		return c.at(directory.folder, placeIn(directory.id, at.name))
	}
	return nil
}
