package files

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"syscall"

	"vouch/internal/device/ignore"
	"vouch/internal/device/plan"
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

func nameKey(f *folder, place *wire.Place, id uint64) []byte {
	return nameTable.in(f, place.Directory, plan.CookieOf(string(place.Name)), id)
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
		c.index.Delete(nameKey(e.folder, e.listed, e.id))
		c.index.Delete(oddNameTable.in(e.folder, e.id))
		c.wakeBlocked(key{e.folder, e.listed.Directory})
	}
	if e.listed = e.Place; e.Place != nil {
		c.locks.Named(e.folder.shared(), e.Place)
		if c.oddName(e) != "" {
			c.index.Put(oddNameTable.in(e.folder, e.id), present)
		}
		c.index.Put(nameKey(e.folder, e.Place, e.id), present)
		c.raiseHeights(e)
	}
}

// oddName says what a person should know about an entry's name, or returns "".
func (c *Core) oddName(e *file) string {
	name := string(e.Place.Name)
	if name == ignore.LocksFileName && e.Place.Directory != wire.RootDirectory {
		return "it has no effect here. Put its rules in the " + name + " at the top of the folder"
	}
	why := plan.Unportable(name)
	if other := c.neighbour(e.folder, e.Place); other != nil {
		why = "Windows and macOS would take the name for its neighbour " + string(other.Place.Name)
	}
	if why == "" {
		return ""
	}
	return why + ". It syncs, but rename it if it must work there"
}

// neighbour returns an entry whose name differs from a place's only in case or composition, or nil.
func (c *Core) neighbour(f *folder, place *wire.Place) *file {
	name := string(place.Name)
	first := plan.CookieOf(name) >> plan.ExactBits << plan.ExactBits
	for k := range c.index.From(nameTable.in(f, place.Directory), nameTable.in(f, place.Directory, first)) {
		if cookieIn(k)>>plan.ExactBits != first>>plan.ExactBits {
			break
		}
		if other := c.get(key{f, lastPart(k)}); other.exists() && string(other.Place.Name) != name && plan.Fold(string(other.Place.Name)) == plan.Fold(name) {
			return other
		}
	}
	return nil
}

func cookieIn(nameKey []byte) uint64 { return binary.BigEndian.Uint64(nameKey[len(nameKey)-16:]) }

// at returns the entry that has a place locally, or nil.
func (c *Core) at(f *folder, place *wire.Place) *file {
	prefix := nameTable.in(f, place.Directory, plan.CookieOf(string(place.Name)))
	for k := range c.index.From(prefix, prefix) {
		if e := c.get(key{f, lastPart(k)}); e.listed.EqualVT(place) {
			return e
		}
	}
	return nil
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

func whereabouts(e *file) *wire.Place { return e.view().Whereabouts() }

// pathWithin returns the path of a place from its folder's root.
func (c *Core) pathWithin(f *folder, place *wire.Place, locate func(*file) *wire.Place) string {
	names := make([][]byte, 0, 16)
	for place != nil && len(names) <= 2*wire.MaxDepth {
		names = append(names, place.Name)
		directory := c.get(key{f, place.Directory})
		if directory == nil {
			break
		}
		place = locate(directory)
	}
	slices.Reverse(names)
	return string(bytes.Join(names, []byte("/")))
}

func (c *Core) pathAt(f *folder, place *wire.Place) string {
	if place == nil {
		return f.Name
	}
	return f.Name + "/" + c.pathWithin(f, place, whereabouts)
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

// eachBeneath visits an entry and all that is under it, a chunk to each
// transaction. The core must not be locked.
func (c *Core) eachBeneath(top key, visit func(e *file)) {
	for level := []key{top}; len(level) > 0; {
		var next []key
		inChunks(c, level, func(k key) {
			if e := c.get(k); e.exists() {
				visit(e)
				for _, id := range c.lastParts(nameTable.in(k.folder, k.id)) {
					next = append(next, key{k.folder, id})
				}
			}
		})
		level = next
	}
}
