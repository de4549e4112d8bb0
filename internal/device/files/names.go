package files

import (
	"io/fs"
	"syscall"
	"time"

	"vouch/internal/device/entry"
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

func (c *Core) lookup(directory Node, name string, again bool) (Attr, error) {
	c.mu.Lock()
	defer c.unlock()
	if directory == Root {
		f, err := c.knownFolder(name)
		if err != nil {
			return Attr{}, err
		}
		return c.lookedUp(c.get(f.root())), nil
	}
	c.awaitNames(c.folderOf(directory))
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
	if err != nil {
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
	if err := c.awaitListing(directory, after < firstCookie); err != nil {
		return err
	}
	offer := func(e *file, name string, cookie uint64) bool {
		lookup := lookup && (e.isRoot() || c.mayShow(e.folder, e.Place))
		n := c.byEntry[e.key]
		if n == nil && !lookup && e.Link == 0 {
			return add(DirEntry{name, cookie, describeEntry(e)})
		}
		n = c.nodeOf(e)
		defer c.letGo(n)
		attr := c.attrOf(n)
		if !lookup {
			attr.Node = 0
		}
		accepted := add(DirEntry{name, cookie, attr})
		if accepted && lookup {
			n.lookups, n.left = n.lookups+1, nil
		}
		return accepted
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
	if err != nil {
		return err
	}
	for k := range c.index.From(nameTable.in(parent.folder, parent.id), nameTable.in(parent.folder, parent.id, after+1)) {
		if e := c.get(key{parent.folder, lastPart(k)}); !offer(e, string(e.Place.Name), cookieIn(k)) {
			break
		}
	}
	return nil
}

// target checks that a name could be put in a directory.
func (c *Core) target(directory Node, name string) (*file, *wire.Place, error) {
	parent, err := c.directory(directory)
	switch {
	case err != nil:
		return nil, nil, err
	case !parent.folder.Writer:
		return nil, nil, syscall.EROFS
	case len(name) > wire.MaxNameBytes, c.depth(parent) >= wire.MaxDepth:
		return nil, nil, syscall.ENAMETOOLONG
	case wire.CheckName([]byte(name)) != nil:
		return nil, nil, syscall.EINVAL
	}
	return parent, placeIn(parent.id, name), nil
}

// MaxNames is how many files, directories and links a folder may have. A device
// refuses to make more, but takes in all that others made at the same time.
const MaxNames = 2_000_000

func (f *folder) full() bool { return f.names >= MaxNames }

// freeTarget is target for a name that must not exist yet.
func (c *Core) freeTarget(directory Node, name string) (*file, *wire.Place, error) {
	parent, place, err := c.target(directory, name)
	if err == nil && c.at(parent.folder, place) != nil {
		err = syscall.EEXIST
	} else if err == nil && parent.folder.full() {
		err = syscall.EDQUOT
	}
	return parent, place, err
}

// touch updates a directory's time here. That never syncs: every device sees
// the changes that cause it.
func (c *Core) touch(directory *file) {
	directory.TouchedNs = c.now()
	c.save(directory)
}

// arrive returns the entry for a new inode at a free place. If a file of the same
// kind has just left that place, it is that file's entry: history follows the name.
func (c *Core) arrive(parent *file, place *wire.Place, kind wire.Kind) *file {
	e := c.reclaim(parent.folder, place, kind)
	if e == nil {
		e = c.add(key{parent.folder, c.newID()}, kind)
	}
	e.Place = place
	c.touch(parent)
	c.save(e)
	return e
}

// reclaim returns, without an inode, the entry whose history a newcomer at a
// free place continues, or nil if there is none.
func (c *Core) reclaim(f *folder, place *wire.Place, kind wire.Kind) *file {
	e := c.leaver(f, place)
	switch {
	case e == nil:
		return nil
	case e.Kind != kind:
		c.publish(e, true)
		return nil
	case e.Place != nil:
		c.split(e)
	}
	delete(c.unseen, e.key)
	return e
}

// split gives what an entry holds here to a new entry with no history, and
// leaves it as if deleted.
func (c *Core) split(e *file) *file {
	twin := c.add(key{e.folder, c.newID()}, e.Kind)
	twin.Place, e.Place = e.Place, nil
	twin.Keep, twin.TouchedNs = e.Keep, e.TouchedNs
	c.save(e)
	// It keeps its last save too, for as long as what takes its name is unfinished.
	kept := e.CloneVT()
	c.transfer(e, twin)
	e.Saved, e.Earlier, e.Unsent, e.AttributesUnsent = kept.Saved, kept.Earlier, kept.Unsent, kept.AttributesUnsent
	c.save(e)
	return twin
}

// transfer moves an inode, with its saved bytes and its draft, to an entry that has none.
func (c *Core) transfer(from, to *file) {
	c.rebind(from, to)
	if from.Saved != nil {
		known := from.Saved.Content
		if from.Unsent != nil || from.Agreed == nil {
			known = to.Saved.GetContent()
		}
		copies := from.Copies()
		to.Earlier = append(to.Earlier, to.keepForFallback()...)
		for _, earlier := range copies[:len(copies)-1] {
			earlier.Parent = to.Agreed.GetParent() // Its own belongs to another file's chain.
			to.Earlier = append(to.Earlier, earlier)
		}
		c.noteSave(to, from.Saved, c.newOpID(), nil, known)
	}
	from.Saved, from.Unsent, from.AttributesUnsent = nil, nil, false
	c.save(from)
	c.save(to)
}

// keepForFallback returns the saved content as it should be kept in Earlier.
func (e *file) keepForFallback() []*entry.Stored {
	if e.Saved == nil {
		return nil
	}
	old := e.Saved.CloneVT()
	old.Parent = e.Agreed.GetParent()
	return []*entry.Stored{old}
}

// Mkdir makes a directory.
func (c *Core) Mkdir(directory Node, name string, mode fs.FileMode) (Attr, error) {
	return c.makeWhole(directory, name, wire.Kind_DIRECTORY, mode, nil)
}

// Symlink makes a symbolic link. Sync never follows one.
func (c *Core) Symlink(directory Node, name, target string) (Attr, error) {
	switch {
	case target == "":
		return Attr{}, syscall.ENOENT
	case len(target) > wire.MaxLinkBytes:
		return Attr{}, syscall.ENAMETOOLONG
	}
	return c.makeWhole(directory, name, wire.Kind_SYMLINK, fs.ModePerm, &wire.Content{LinkTarget: []byte(target)})
}

// makeWhole makes something that is complete at once, and so needs no draft.
func (c *Core) makeWhole(directory Node, name string, kind wire.Kind, mode fs.FileMode, content *wire.Content) (Attr, error) {
	c.mu.Lock()
	defer c.unlock()
	parent, place, err := c.freeTarget(directory, name)
	if err != nil {
		return Attr{}, err
	}
	e := c.arrive(parent, place, kind)
	e.TouchedNs = 0
	c.noteSave(e, &entry.Stored{Attributes: c.newAttributes(mode), Content: content}, c.newOpID(), nil, nil)
	return c.lookedUp(e), nil
}

func (c *Core) newAttributes(mode fs.FileMode) *wire.Attributes {
	return &wire.Attributes{Mode: uint32(mode.Perm()), MtimeNs: c.now()}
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

// current returns a node unless sync has given its name to another. The kernel
// answers ESTALE by looking the name up again.
func (c *Core) current(number Node) (*node, error) {
	n, err := c.node(number)
	if err == nil && n.orphan != nil && !n.lingers() && (n.orphan.place != nil || len(n.handles) == 0) {
		return nil, syscall.ESTALE
	}
	return n, err
}

// Link gives an inode another name. Here the names share every change. Other
// devices get each as a file of its own.
func (c *Core) Link(number, directory Node, name string) (Attr, error) {
	c.mu.Lock()
	defer c.unlock()
	n, err := c.current(number)
	if err != nil {
		return Attr{}, err
	}
	parent, place, err := c.freeTarget(directory, name)
	switch {
	case err != nil:
		return Attr{}, err
	case n.kind == wire.Kind_DIRECTORY:
		return Attr{}, syscall.EPERM
	case n.folder != parent.folder:
		return Attr{}, syscall.EXDEV
	case n.orphan != nil:
		return Attr{}, syscall.ENOENT
	}
	e := c.arrive(parent, place, n.kind)
	source := c.entryOf(n)
	if source.Link == 0 {
		source.Link = c.newID()
	}
	e.Link, e.Inode, e.Draft, e.Database = source.Link, n.inode, source.Draft, source.Database
	n.names = append(n.names, e.id)
	c.byEntry[e.key] = n
	if source.Saved != nil {
		e.Earlier = append(e.Earlier, e.keepForFallback()...)
		c.noteSave(e, source.Saved.CloneVT(), c.newOpID(), nil, nil)
	}
	c.save(source)
	return c.lookedUp(e), nil
}

// Unlink removes a name that is not a directory's.
func (c *Core) Unlink(p Process, directory Node, name string) error {
	return c.remove(p, directory, name, false)
}

// Rmdir removes an empty directory.
func (c *Core) Rmdir(directory Node, name string) error { return c.remove(0, directory, name, true) }

func (c *Core) remove(p Process, directory Node, name string, isDir bool) error {
	c.mu.Lock()
	defer c.unlock()
	e, err := c.child(directory, name)
	if err != nil {
		return err
	}
	if err := c.removable(e, isDir); err != nil {
		return err
	}
	c.touch(c.parent(e))
	atOnce := c.noteUnlink(p, e)
	c.lingerIfLastChance(e)
	if c.unlink(e); atOnce {
		c.publish(e, true)
	}
	return nil
}

func (c *Core) removable(e *file, isDir bool) error {
	switch {
	case !e.folder.Writer:
		return syscall.EROFS
	case isDir && !e.isDir():
		return syscall.ENOTDIR
	case !isDir && e.isDir():
		return syscall.EISDIR
	case isDir && c.anyChild(e.key) != nil:
		return syscall.ENOTEMPTY
	}
	return nil
}

// unlink takes an entry's name. It keeps its last save until the deletion is
// published, in case this is the first step of saving it anew.
func (c *Core) unlink(e *file) {
	c.disown(e)
	e.Place, e.Journal = nil, entry.Journal_NO_JOURNAL
	delete(c.due, e.key) // Each step of a save gets the whole time to be followed by the next.
	c.save(e)
}

var rootAttr = Attr{Node: Root, Inode: uint64(Root), Mode: fs.ModeDir | 0o755, Links: 1, Mtime: time.Unix(0, 0), Ctime: time.Unix(0, 0)}
