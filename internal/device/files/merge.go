package files

import (
	"cmp"
	"maps"
	"slices"

	"vouch/internal/device/rules/entry"
)

// merge folds an entry into the file that the servers took it for.
func (c *Core) merge(e *file) {
	survivor := c.get(key{e.folder, e.Landed})
	e.Landed = 0
	switch {
	case survivor == nil || !survivor.Alive() || survivor.Kind != e.Kind || survivor.Place == nil && (survivor.Agreed != nil || len(c.queued[survivor.key]) > 0):
		// It is gone again, there or here. This one then goes the same way.
	case survivor.Place == nil:
		place, agreed := e.Place, e.Agreed
		c.rebind(e, survivor)
		survivor.Saved, survivor.Earlier, survivor.AttributesUnsent, survivor.TouchedNs = e.Saved, e.Earlier, e.AttributesUnsent, e.TouchedNs
		c.inherit(survivor, e)
		survivor.Place, survivor.Agreed = place, agreed
		c.save(survivor)
	case e.isDir() && !c.within(survivor, e):
		c.absorb(survivor, e)
	}
	c.save(e)
}

// absorb moves all that is in one directory into another, and drops the first.
func (c *Core) absorb(survivor, e *file) {
	c.invalidate(e, e.Place)
	if survivor.Place == nil && c.byEntry[survivor.key] == nil {
		c.rebind(e, survivor) // Programs that are working in it notice nothing.
	} else {
		c.retireNode(e)
	}
	c.inherit(survivor, e)
}

// vacateShared publishes the departures from one directory whose names the other uses. A name has one history.
func (c *Core) vacateShared(from, other *file) {
	f := from.folder
	for _, name := range slices.Sorted(maps.Keys(f.vacated[from.id])) {
		leaver, there := c.leaver(f, placeIn(from.id, name)), placeIn(other.id, name)
		if leaver != nil && (c.at(f, there) != nil || c.leaver(f, there) != nil) {
			c.publish(leaver, true)
		}
	}
}

// inherit gives survivor the children and queued ops of e, which ends.
func (c *Core) inherit(survivor, e *file) {
	f := e.folder
	if e.onceIgnored() {
		survivor.Sharing = entry.Sharing_PARTLY_ACCEPTED
		c.save(survivor)
	}
	c.vacateShared(e, survivor)
	c.vacateShared(survivor, e)
	c.watchers.Succeed(survivor.shared(), e.shared())
	leavers := slices.Collect(func(yield func(*file) bool) {
		for _, id := range f.vacated[e.id] {
			yield(c.get(key{f, id}))
		}
	})
	for _, child := range append(c.children(e.key), leavers...) {
		if child.Agreed != nil && child.Agreed.Place.Directory == e.id {
			child.Agreed = &entry.Agreed{Parent: child.Agreed.Parent, Place: placeIn(survivor.id, string(child.Agreed.Place.Name))}
		}
		if child.Place.GetDirectory() == e.id {
			settled := !child.Vacated() || child.Agreed.Place.Directory == survivor.id && string(child.Agreed.Place.Name) == string(child.Place.Name)
			child.Place = placeIn(survivor.id, string(child.Place.Name))
			if c.at(f, child.Place) != nil {
				child.Place = c.freePlace(f, child.Place)
			}
			if settled && child.Agreed != nil {
				child.Agreed.Place = child.Place
			}
			c.noteRelocated(child, nil, child.Place)
		}
		c.save(child)
	}
	for _, o := range c.queued[e.key] {
		c.changeOp(o, func() { o.Entry = survivor.id })
		c.queued[survivor.key] = append(c.queued[survivor.key], o)
	}
	slices.SortFunc(c.queued[survivor.key], func(a, b *op) int { return cmp.Compare(a.Position, b.Position) })
	delete(c.queued, e.key)
	e.Place, e.Agreed, e.Saved = nil, nil, nil
	c.save(e)
}
