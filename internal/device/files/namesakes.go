package files

import (
	"slices"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/viewfile"
	"vouch/internal/wire"
)

// A view is of a file, but a program saves to a path, which may lead to another file by then:
// the name has changed hands, or a directory above it has. That file is one that it never read.

// alias is a name or a path by which a process knows, or may know, an entry.
type alias struct {
	kind viewfile.Flags // OtherName for a file's nameHash, or Directory for a directory's pathHash.
	hash uint64
	id   uint64
}

// formerName is where sync took a node from. The kernel does not say by which name an
// open came, and one that had found the node there may be held up for any time.
type formerName struct {
	hash     uint64 // As in alias.
	mayStill func(started uint64) bool
}

// noteFormerName runs once the kernel has been told that a node has left a place.
func (c *Core) noteFormerName(n *node, place *wire.Place) {
	hash := nameHash(n.folder, place)
	if n.kind == wire.Kind_DIRECTORY {
		hash = pathHash(c.pathsTo(c.get(key{n.folder, place.Directory}), nil)[0], place)
	}
	n.formerNames = slices.DeleteFunc(n.formerNames, func(former formerName) bool { return former.hash == hash })
	n.formerNames = append(n.formerNames, formerName{hash, c.cfg.Kernel.Fence()})
}

func pathHash(parent uint64, place *wire.Place) uint64 { return xxh3.HashSeed(place.Name, parent) }

// pathsTo returns the hash of a directory's path, and then those that a viewer may have taken instead.
func (c *Core) pathsTo(directory *file, v *viewer) []uint64 {
	if directory == nil {
		return []uint64{0}
	} else if directory.Place == nil {
		return []uint64{directory.folder.Id}
	}
	paths := c.pathsTo(c.parent(directory), v)
	for i, parent := range paths {
		paths[i] = pathHash(parent, directory.Place)
	}
	return append(paths, c.formerNames(directory, v)...)
}

func (c *Core) formerNames(e *file, v *viewer) (hashes []uint64) {
	if n := c.byEntry[e.key]; n != nil && v != nil {
		for _, former := range n.formerNames {
			if former.mayStill(v.started) {
				hashes = append(hashes, former.hash)
			}
		}
	}
	return hashes
}

// noteWays records each way by which a process may have reached a file.
func (c *Core) noteWays(v *viewer, e *file) {
	if !e.exists() {
		return
	}
	for _, name := range c.formerNames(e, v) {
		c.addAlias(v, alias{viewfile.OtherName, name, e.id})
	}
	if e.Place.Directory != wire.RootDirectory {
		for _, path := range c.pathsTo(c.parent(e), v) {
			c.addAlias(v, alias{viewfile.Directory, path, e.Place.Directory})
		}
	}
}

func (c *Core) addAlias(v *viewer, a alias) {
	if _, known := v.aliases[a]; !known {
		var slot viewfile.Slot
		c.storeRecord(v, &slot, viewfile.Record{Flags: a.kind, File: a.id, Name: a.hash})
		v.recallAlias(a, slot)
	}
}

func (v *viewer) recallAlias(a alias, slot viewfile.Slot) {
	if v.aliases[a] = slot; a.kind == viewfile.Directory {
		v.directories[a.hash] = append(v.directories[a.hash], a.id)
	} else {
		v.names[a.hash] = a.id
	}
}

// formerPlaces returns where a place's path led when a process read by it, if that was in other directories.
func (c *Core) formerPlaces(v *viewer, f *folder, place *wire.Place) (places []*wire.Place) {
	if len(v.directories) == 0 {
		return nil
	}
	for _, id := range v.directories[c.pathsTo(c.get(key{f, place.Directory}), nil)[0]] {
		if id != place.Directory {
			places = append(places, &wire.Place{Directory: id, Name: place.Name})
		}
	}
	return places
}

// readNamesake reports whether a process, which has no view of a file, may have read another at its path.
func (c *Core) readNamesake(v *viewer, e *file) bool {
	knows := func(place *wire.Place) bool { return v.names[nameHash(e.folder, place)] != 0 }
	former := c.formerPlaces(v, e.folder, whereabouts(e))
	return knows(whereabouts(e)) || slices.ContainsFunc(former, knows) || len(former) > 0 && v.flags&viewfile.ReadAll != 0
}
