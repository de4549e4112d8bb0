package files

import (
	"errors"
	pathpkg "path"
	"syscall"

	"vouch/internal/device/detour"
	"vouch/internal/device/names"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Lookup finds a name in a directory.
func (c *Core) Lookup(directory Node, name string) (Attr, error) {
	return c.lookup(directory, name, false)
}

// LookupAgain is Lookup for an open that has had ESTALE. The kernel would pass a
// second one on to the program, so this node stays openable until it is forgotten.
func (c *Core) LookupAgain(directory Node, name string) (Attr, error) {
	return c.lookup(directory, name, true)
}

// LookupFor is either of those for a program. With isWatched, the core must hear of the next lookup of that name too.
func (c *Core) LookupFor(p Process, directory Node, name string, again bool) (attr Attr, isWatched bool, err error) {
	c.mu.LockEagerly()
	defer c.unlock()
	c.intent.BeforeLookup(p)
	if f := c.folderOf(directory); f != nil && f.detours.Follow(p, directory, name) != 0 {
		n := c.byNumber[f.detours.Follow(p, directory, name)]
		attr = c.countLookup(n)
		attr.ByFormerName = c.stepTo(n) != detour.Step{From: directory, Name: name, To: n.id}
		return attr, attr.ByFormerName, nil
	}
	name, kept := c.meantBy(p, directory, name)
	if kept != nil {
		kept.kept.noteLookup(p, false)
		return c.countLookup(kept), true, nil
	}
	if attr, err = c.lookupLocked(directory, name, again); attr.PerProgram && c.byNumber[attr.Node].kept != nil {
		c.byNumber[attr.Node].kept.noteLookup(p, true)
	}
	parent, _ := c.directory(directory)
	if parent == nil {
		return attr, false, err
	}
	switch place := placeIn(parent.id, name); {
	case errors.Is(err, syscall.ENOENT) && c.deniesRefresh(p, parent, name):
		return attr, true, syscall.EACCES
	case errors.Is(err, syscall.ENOENT):
		c.intent.Miss(p, parent.folder.shared(), place)
		c.showing.MakeNamesDurable(spotOf(parent.folder, place))
		return attr, true, err
	case err == nil && attr.Mode.IsRegular():
		isWatched = c.intent.Find(p, parent.folder.shared(), place, again)
		refresh := c.refreshOf(c.at(parent.folder, place))
		if refresh != nil && c.intent.Program(p).OnlyLooks() {
			found := c.byNumber[attr.Node]
			found.lookups--
			c.letGo(found)
			attr = c.countLookup(refresh)
		}
		return attr, refresh != nil || isWatched, nil
	}
	return attr, false, err
}

func (c *Core) lookup(directory Node, name string, again bool) (Attr, error) {
	c.mu.LockEagerly()
	defer c.unlock()
	return c.lookupLocked(directory, name, again)
}

func (c *Core) lookupLocked(directory Node, name string, again bool) (Attr, error) {
	if directory == Root {
		f, err := c.showing.KnownFolder(name)
		if err != nil {
			return Attr{}, err
		}
		return c.lookedUp(view{c}.file(f.Root())), nil
	}
	if again {
		c.awaitOpenable(directory, name)
	}
	c.showing.AwaitNames(c.folderOf(directory).shared())
	if e := c.fallbackAt(directory, name); e != nil {
		return c.countLookup(c.fallbackNode(e)), nil
	}
	e, err := c.child(directory, name)
	if err != nil {
		return Attr{}, err
	}
	n := c.nodeOf(e)
	n.lastChance = n.lastChance || again
	return c.countLookup(n), nil
}

// folderOf returns nil for the root.
func (c *Core) folderOf(number Node) *folder {
	if n := c.byNumber[number]; n != nil {
		return n.folder
	}
	return nil
}

// Resolve looks up a whole path, and counts one lookup of its last node.
func (c *Core) Resolve(path string) (Attr, error) {
	if path == "" {
		return c.GetAttr(Root)
	}
	c.mu.LockEagerly()
	defer c.unlock()
	e, err := c.findKnown(path)
	if above, name := pathpkg.Split(path); err != nil {
		directory, _ := names.Find(view{c}, pathpkg.Clean(above))
		if stuck := c.fallbackIn(c.own(directory), name); stuck != nil {
			return c.countLookup(c.fallbackNode(stuck)), nil
		}
		return Attr{}, err
	}
	return c.lookedUp(e), nil
}

func (c *Core) child(directory Node, name string) (*file, error) {
	parent, err := c.directory(directory)
	if err != nil {
		return nil, err
	}
	if len(name) > wire.MaxNameBytes {
		return nil, syscall.ENAMETOOLONG
	}
	e, err := c.showing.KnownAt(parent.folder.shared(), placeIn(parent.id, name))
	return c.own(e), err
}

// NameLike returns a name in a directory that differs from another only in case or composition, and is alike, or nothing.
func (c *Core) NameLike(directory Node, name string, alike func(a, b string) bool) (like string) {
	c.locked(func() {
		if parent, err := c.directory(directory); err == nil {
			like = string(c.names.Like(parent.folder.shared(), placeIn(parent.id, name), alike).GetPlace().GetName())
		}
	})
	return like
}

// firstCookie leaves the lower ones for "." and "..".
const firstCookie = 3

// ReadDir offers the names after a cookie (zero at first) until add returns
// false. With lookup set, each accepted entry counts one lookup; without, its
// Attr.Node is zero. add runs with the core locked. There is no "." or "..".
func (c *Core) ReadDir(directory Node, after uint64, lookup bool, add func(DirEntry) bool) error {
	c.mu.LockEagerly()
	defer c.unlock()
	if err := c.awaitListing(directory); err != nil {
		return err
	}
	offerNode := func(n *node, name string, cookie uint64) bool {
		defer c.letGo(n)
		attr := c.attrOf(n)
		if !lookup {
			attr.Node = 0
		}
		accepted := add(DirEntry{Name: name, Cookie: cookie, Attr: attr})
		if accepted && lookup {
			n.lookups++
		}
		return accepted
	}
	offer := func(e *file, name string, cookie uint64) bool {
		if c.byEntry[e.key] == nil && !lookup && e.Link == 0 {
			return add(DirEntry{Name: name, Cookie: cookie, Attr: describeEntry(e)})
		}
		return offerNode(c.nodeOf(e), name, cookie)
	}
	if directory == Root {
		for i, f := range c.all {
			if cookie := uint64(i + firstCookie); cookie > after && !offer(c.get(f.root()), f.Name, cookie) {
				break
			}
		}
		return nil
	}
	parent, err := c.directory(directory)
	if err != nil || !c.offerFallbacks(parent, after, offerNode) {
		return err
	}
	var unsynced []tree.File
	for id, cookie := range c.names.ListAfter(parent.shared(), after) {
		e := c.get(key{parent.folder, id})
		if !offer(e, string(e.Place.Name), cookie) {
			break
		}
		if c.showing.AwaitsLook(e.view()) {
			unsynced = append(unsynced, e.view())
		}
	}
	c.showing.MakeNamesDurable(tree.ListingOf(parent.folder.shared(), parent.id), unsynced...)
	return nil
}

// Readlink returns a symbolic link's target.
func (c *Core) Readlink(number Node) (string, error) {
	c.mu.LockEagerly()
	defer c.unlock()
	n, err := c.node(number)
	if err != nil {
		return "", err
	}
	if n.kind != wire.Kind_SYMLINK {
		return "", syscall.EINVAL
	}
	return string(c.savedOf(n).GetContent().GetLinkTarget()), nil
}

// awaitListing is awaitNames for a listing, and fails one that could be wrong.
func (c *Core) awaitListing(directory Node) error {
	f := c.folderOf(directory)
	if c.showing.AwaitNames(f.shared()); directory == Root {
		return c.showing.CheckKnown(nil, tree.Spot{})
	}
	e, err := c.directory(directory)
	if err != nil {
		return err
	}
	return c.showing.CheckKnown(f.shared(), tree.ListingOf(f.shared(), e.id))
}
