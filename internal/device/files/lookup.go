package files

import (
	"errors"
	pathpkg "path"
	"syscall"

	"vouch/internal/device/programs/detour"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Lookup finds a name in a directory.
func (c *Core) Lookup(directory Node, name string) (Attr, error) {
	c.mu.Lock()
	defer c.unlock()
	return c.lookupLocked(directory, name, false)
}

// LookupAgain is Lookup for an open that has had ESTALE.
func (c *Core) LookupAgain(directory Node, name string) (attr Attr, err error) {
	c.locked(func() { attr, err = c.lookupLocked(directory, name, true) })
	return attr, err
}

// LookupFor is Lookup for a program. With isWatched, the core must hear of the next lookup of that name too.
// again follows an open that has had ESTALE. The kernel would pass a second one on, so that node stays openable until it is forgotten.
func (c *Core) LookupFor(p Process, directory Node, name string, again bool) (attr Attr, isWatched bool, err error) {
	c.mu.Lock()
	defer c.unlock()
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
	place := placeIn(parent.id, name)
	switch c.intent.LookUp(p, parent.folder.shared(), place, err); {
	case errors.Is(err, syscall.ENOENT) && c.deniesRefresh(p, parent, name):
		return attr, true, syscall.EACCES
	case errors.Is(err, syscall.ENOENT):
		c.intent.Miss(p, parent.folder.shared(), place)
		c.makeNamesDurable(spot{parent.folder, parent.id, name})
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

func (c *Core) lookupLocked(directory Node, name string, again bool) (Attr, error) {
	if directory == Root {
		f, err := c.knownFolder(name)
		if err != nil {
			return Attr{}, err
		}
		return c.lookedUp(c.get(f.root())), nil
	}
	if again {
		c.awaitOpenable(directory, name)
	}
	c.awaitNames(c.folderOf(directory))
	c.askFor(directory, name)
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
	c.mu.Lock()
	defer c.unlock()
	e, err := c.findKnown(path)
	if above, name := pathpkg.Split(path); err != nil {
		directory, _ := c.find(pathpkg.Clean(above))
		if stuck := c.fallbackIn(directory, name); stuck != nil {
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
	return c.knownAt(parent.folder, placeIn(parent.id, name))
}

// firstCookie leaves the lower ones for "." and "..".
const firstCookie = 3

// ReadDir offers the names after a cookie (zero at first) until add returns
// false. With lookup set, each accepted entry counts one lookup; without, its
// Attr.Node is zero. add runs with the core locked. There is no "." or "..".
func (c *Core) ReadDir(directory Node, after uint64, lookup bool, add func(DirEntry) bool) error {
	c.mu.Lock()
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
			return add(DirEntry{Name: name, Cookie: cookie, Attr: tree.DescribeEntry(e.view())})
		}
		return offerNode(c.nodeOf(e), name, cookie)
	}
	if directory == Root {
		for i, f := range c.all {
			if cookie := uint64(i + firstCookie); cookie > after && !f.Forgotten && !offer(c.get(f.root()), f.Name, cookie) {
				break
			}
		}
		return nil
	}
	parent, err := c.directory(directory)
	if err != nil || !c.offerFallbacks(parent, after, offerNode) {
		return err
	}
	var unsynced []*file
	for id, cookie := range c.names().ListAfter(parent.shared(), after, &c.ties) {
		e := c.get(key{parent.folder, id})
		if !offer(e, string(e.Place.Name), cookie) {
			break
		}
		if c.awaitsLook(e) {
			unsynced = append(unsynced, e)
		}
	}
	c.makeNamesDurable(listingOf(parent.folder, parent.id), unsynced...)
	return nil
}

// NoteListing follows a program's first ReadDir of a listing, and any that fails.
func (c *Core) NoteListing(p Process, directory Node, err error) {
	c.locked(func() { e, _ := c.directory(directory); c.intent.List(p, e.view(), err) })
}

// Readlink returns a symbolic link's target.
func (c *Core) Readlink(number Node) (string, error) {
	c.mu.Lock()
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
