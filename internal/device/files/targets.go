package files

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/entry"
	"vouch/internal/device/seen"
	"vouch/internal/wire"
)

// These describe entries as package seen wants them.

// targetOf describes an entry's last save, under the name by which its writer knows it.
func (c *Core) targetOf(e *file) seen.Target {
	place := cmp.Or(e.Intended, whereabouts(e))
	t := seen.Target{Path: c.pathOf(e.folder, place), Name: string(place.GetName()), File: e.id, Version: entry.VersionOf(e.Saved)}
	if copy(t.Revision[:], e.Agreed.GetParent()); e.Unsent != nil {
		copy(t.Revision[:], e.Unsent.Op)
	}
	if copy(t.Revision[:], c.endOfCopy(e)); e.isPrivate() {
		copy(t.Revision[:], privateParent)
	}
	for ; e != nil; e = c.get(key{e.folder, whereabouts(e).GetDirectory()}) { // One that a save is replacing has left its place.
		if t.Arrived = max(t.Arrived, e.Saved.GetArrivedNs()); whereabouts(e) == nil {
			break
		}
	}
	return t
}

// rivalOf is what a new file's first save would lose to: another that has the name its writer meant, if any.
func (c *Core) rivalOf(e *file, place *wire.Place) seen.Target {
	if rival := c.at(e.folder, place); rival != nil && rival != e {
		return c.targetOf(rival)
	}
	return seen.Target{Path: c.pathOf(e.folder, place)}
}

// setOrigin says whose content sync brings to an entry.
func (c *Core) setOrigin(e *file, stored *entry.Stored) {
	if c.stampArrival(stored); e.Kind != wire.Kind_FILE {
		return
	}
	v := c.seen.Arriving(e.id, entry.SumOf(stored.Content))
	if stored.Foreign = v.Theirs == v.Content; !stored.Foreign {
		stored.BuiltOn = uint64(v.Theirs)
	} else if e.Agreed != nil && e.Remote.Device != c.cfg.Device && bytes.Equal(e.Remote.Parent, e.Agreed.Parent) {
		stored.BuiltOn = uint64(seen.Undone(entry.VersionOf(e.Saved), v.Content))
	}
}

// ExpectRestore hears of ops that this device is about to commit past the core. They
// are the same person's doing, like any local save, so they make no program stale.
func (c *Core) ExpectRestore(folder uint64, ops []*wire.Op) {
	inChunks(c, ops, func(op *wire.Op) {
		f := c.folderWithID(folder)
		if f == nil {
			return
		}
		if e := c.get(key{f, op.File}); e.exists() && bytes.Equal(op.Parent, e.Agreed.GetParent()) {
			c.seen.Sent(e.id, seen.Version{Content: entry.SumOf(op.Content), Theirs: entry.VersionOf(e.Saved).Theirs})
		}
	})
}

// formerPath is where sync took a node from. The kernel does not say by which path an
// open came, and one that had found the node there may be held up for any time.
type formerPath struct {
	hash     uint64
	mayStill func(started uint64) bool
}

// noteFormerPath runs once the kernel has been told that a node has left a place.
func (c *Core) noteFormerPath(n *node, place *wire.Place) {
	hash := c.pathOf(n.folder, place)
	n.formerPaths = slices.DeleteFunc(n.formerPaths, func(former formerPath) bool { return former.hash == hash })
	n.formerPaths = append(n.formerPaths, formerPath{hash, c.cfg.Kernel.Fence()})
}

// pathsTo returns the hash of a place's path, and then of those by which a program, if given, may have come there.
func (c *Core) pathsTo(f *folder, place *wire.Place, program *seen.Program) []uint64 {
	if place == nil {
		return []uint64{f.Id}
	}
	directory, paths := key{f, place.Directory}, []uint64{place.Directory} // One that is gone must not pass for the top.
	if e := c.get(directory); e.exists() {
		paths = c.pathsTo(f, e.Place, program)
	}
	paths = append(paths, c.byEntry[directory].pathsBefore(program)...)
	for i, parent := range paths {
		paths[i] = xxh3.HashSeed(place.Name, parent)
	}
	return paths
}

// formerPathsTo returns the paths, other than its place's, by which a program may have come to a node.
func (c *Core) formerPathsTo(n *node, place *wire.Place, program *seen.Program) []uint64 {
	return append(c.pathsTo(n.folder, place, program)[1:], n.pathsBefore(program)...)
}

func (n *node) pathsBefore(program *seen.Program) (hashes []uint64) {
	if n == nil || program == nil {
		return nil
	}
	for _, former := range n.formerPaths {
		if former.mayStill(program.Started()) {
			hashes = append(hashes, former.hash)
		}
	}
	return hashes
}
