package files

import (
	"strings"
	"syscall"

	"vouch/internal/device/files/names"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

func placeIn(directory uint64, name string) *wire.Place {
	return &wire.Place{Directory: directory, Name: []byte(name)}
}

// spot is a place in a folder. The zero directory with no name is the folder itself.
type spot struct {
	folder    *folder
	directory uint64
	name      string
}

func spotOf(f *folder, place *wire.Place) spot {
	return spot{f, place.GetDirectory(), string(place.GetName())}
}

type ties = names.Ties

func (c *Core) names() names.Table {
	return names.Table{Core: view{c}, Index: c.index, Rows: tree.Table(nameTable), Absence: &c.absence}
}

func (c *Core) oddName(e *file) string { return c.names().Oddity(e.view()) }

func (c *Core) eachBeneath(top key, visit func(e *file)) {
	c.names().EachBeneath(top.shared(), func(e tree.File) { visit(c.get(ownKey(e.Key))) })
}

// relist moves an entry's name in the name table.
func (c *Core) relist(e *file) {
	if e.listed == nil {
		e.folder.names++
	} else if e.Place == nil {
		e.folder.names--
	}
	c.index.Put(countTable.in(e.folder), encodeCount(e.folder.names))
	if e.listed != nil {
		c.rules.LeaveName(e.view(), e.listed)
		c.index.Delete(c.names().Key(e.shared(), e.listed))
		c.index.Delete(oddNameTable.in(e.folder, e.id))
		c.wakeBlocked(key{e.folder, e.listed.Directory})
	}
	if e.listed = e.Place; e.Place != nil {
		c.locks.Named(e.folder.shared(), e.Place)
		if c.oddName(e) != "" {
			c.index.Put(oddNameTable.in(e.folder, e.id), present)
		}
		c.names().Add(e.shared(), e.Place)
		c.raiseHeights(e)
	}
}

// at returns the entry that has a place locally, or nil.
func (c *Core) at(f *folder, place *wire.Place) *file {
	var e *file
	if !c.names().Find(f.shared(), place, func(id uint64) bool { e = c.get(key{f, id}); return e.listed.EqualVT(place) }) {
		return nil
	}
	return e
}

func (c *Core) children(directory key) []*file {
	var children []*file
	for _, id := range c.lastParts(nameTable.in(directory.folder, directory.id)) {
		children = append(children, c.get(key{directory.folder, id}))
	}
	return children
}

// anyChild returns one of a directory's children, or nil if it is empty.
func (c *Core) anyChild(directory key) *file {
	prefix := nameTable.in(directory.folder, directory.id)
	for k := range c.index.From(prefix, prefix) {
		return c.get(key{directory.folder, lastPart(k)})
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

func (c *Core) within(e, directory *file) bool {
	return tree.Within(view{c}, e.view(), directory.view())
}
func (c *Core) depth(e *file) int { return tree.Depth(view{c}, e.view()) }

func whereabouts(e *file) *wire.Place { return e.view().Whereabouts() }

func (c *Core) pathAt(f *folder, place *wire.Place) string {
	if place == nil {
		return f.Name
	}
	return f.Name + "/" + c.names().PathWithin(f.shared(), place)
}

func (c *Core) path(e *file) string { return c.pathAt(e.folder, whereabouts(e)) }

// find walks a path without following links.
func (c *Core) find(path string) (*file, error) {
	return c.walk(path, func(f *folder, place *wire.Place) (*file, error) {
		if e := c.at(f, place); e != nil {
			return e, nil
		}
		return nil, syscall.ENOENT
	})
}

func (c *Core) walk(path string, step func(*folder, *wire.Place) (*file, error)) (e *file, err error) {
	names := strings.FieldsFunc(path, func(r rune) bool { return r == '/' })
	if len(names) == 0 {
		return nil, syscall.EISDIR
	}
	f := c.folderNamed(names[0])
	if f == nil {
		return nil, syscall.ENOENT
	}
	e = c.get(f.root())
	for _, name := range names[1:] {
		if !e.isDir() {
			return nil, syscall.ENOTDIR
		}
		if e, err = step(f, placeIn(e.id, name)); err != nil {
			return nil, err
		}
	}
	return e, nil
}
