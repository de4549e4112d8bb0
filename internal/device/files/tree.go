package files

import (
	"vouch/internal/device/plan"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

func placeIn(directory uint64, name string) *wire.Place {
	return &wire.Place{Directory: directory, Name: []byte(name)}
}

// at returns the entry that has a place locally, or nil.
func (c *Core) at(f *folder, place *wire.Place) *file {
	if c.misses.Has(f.shared(), place) {
		return nil
	}
	prefix := nameTable.In(f.shared(), place.Directory, plan.CookieOf(string(place.Name)))
	for k := range c.index.From(prefix, prefix) {
		if e := c.get(key{f, tree.LastPart(k)}); e.listed.EqualVT(place) {
			return e
		}
	}
	c.misses.Add(f.shared(), place)
	return nil
}

func (c *Core) children(directory key) []*file {
	var children []*file
	for _, id := range c.lastParts(nameTable.In(directory.folder.shared(), directory.id)) {
		children = append(children, c.get(key{directory.folder, id}))
	}
	return children
}

// anyChild returns one of a directory's children, or nil if it is empty.
func (c *Core) anyChild(directory key) *file {
	prefix := nameTable.In(directory.folder.shared(), directory.id)
	for k := range c.index.From(prefix, prefix) {
		return c.get(key{directory.folder, tree.LastPart(k)})
	}
	return nil
}

// parent returns nil for a folder's root, and for an entry that has no name.
func (c *Core) parent(e *file) *file {
	if e.Place == nil {
		return nil
	}
	return c.get(key{e.folder, e.Place.Directory})
}

// within reports whether e is directory or lies beneath it.
func (c *Core) within(e, directory *file) bool {
	for ; e != nil; e = c.parent(e) {
		if e == directory {
			return true
		}
	}
	return false
}

// depth counts the names between the folder's root and e.
func (c *Core) depth(e *file) (depth int) {
	for ; e != nil && !e.isRoot(); e = c.parent(e) {
		depth++
	}
	return depth
}

func (c *Core) path(e *file) string { return c.pathAt(e.folder, e.view().Whereabouts()) }

func spotOf(f *folder, place *wire.Place) tree.Spot { return tree.SpotOf(f.shared(), place) }

// relist runs when an entry's name has changed.
func (c *Core) relist(e *file) {
	from := e.listed
	if from != nil {
		c.rules.LeaveName(e.view(), from)
		c.backlog.Wake(e.folder.shared().Key(from.Directory))
	}
	e.listed = e.Place
	if c.names.Move(e.view(), from); e.Place != nil {
		c.misses.Remove(e.folder.shared(), e.Place)
		c.locks.Named(e.folder.shared(), e.Place)
		c.raiseHeights(e)
	}
}

// findKnown is for a path that a person or an application named.
func (c *Core) findKnown(path string) (*file, error) {
	e, err := c.showing.Find(path)
	return c.own(e), err
}

func (c *Core) pathAt(f *folder, at *wire.Place) string { return tree.PathAt(view{c}, f.shared(), at) }
