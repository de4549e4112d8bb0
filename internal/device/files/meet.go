package files

import (
	"bytes"
	"iter"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/entry"
	"vouch/internal/device/seen"
	"vouch/internal/wire"
)

// A path can come to lead to another file while neither changes. These keep what a program knows in step with that.

// meet runs before a program's call on a file is judged. If a colleague has put the file behind
// a path by which the program knows another, its content is the colleague's, as if they had moved the file itself.
func (c *Core) meet(program *seen.Program, e *file) {
	if e.Kind != wire.Kind_FILE || e.Saved == nil {
		return
	}
	if c.noteSuccessor(program, e); !program.KnowsAnything() {
		return
	}
	t, ways := c.targetOf(e), c.waysTo(e.folder, whereabouts(e))
	if ways[0].Until = t.Arrived; t.Arrived == e.Saved.ArrivedNs { // No directory has brought it here.
		ways = ways[1:]
	}
	if program.Mistakes(t, ways) {
		c.markAsTheirs(e)
	}
}

// noteSuccessor has a file that was made here count as a colleague's if it may be made from theirs, which left its path unread.
func (c *Core) noteSuccessor(program *seen.Program, e *file) {
	if entry.VersionOf(e.Saved).Theirs != 0 {
		return
	}
	isUnsent := e.Unsent != nil && e.Unsent.Parent == nil && !bytes.Equal(e.Agreed.GetParent(), noRevision)
	if label := program.Succeeds(c.targetOf(e), isUnsent); label != 0 {
		c.markAsBuiltOn(e, label)
	}
}

// meetToChange is meet for a call that may write over the file's content.
func (c *Core) meetToChange(program *seen.Program, e *file) {
	program.BeginChange(e.id)
	c.meet(program, e)
	program.BeginOverwrite(c.targetOf(e))
}

// meetToRemove is meet for a call that takes the file from its place.
func (c *Core) meetToRemove(program *seen.Program, e *file) {
	program.BeginChange(e.id)
	c.meet(program, e)
	program.BeginRemoval(c.targetOf(e))
}

// descend runs before a process finds or writes the file at a place.
func (c *Core) descend(p Process, f *folder, place *wire.Place) {
	if place == nil {
		return
	}
	var names [][]byte
	for e := c.get(key{f, place.Directory}); e.exists() && e.Place != nil; e = c.parent(e) {
		names = append(names, e.Place.Name)
	}
	above, hash := make([]uint64, len(names)), f.Id
	for i, name := range slices.Backward(names) {
		hash = xxh3.HashSeed(name, hash)
		above[i] = hash
	}
	c.seen.Descend(p, xxh3.HashSeed(place.Name, hash), above)
}

// markAsTheirs has a file's content count as a colleague's, whoever wrote it.
func (c *Core) markAsTheirs(e *file) { c.markAsBuiltOn(e, entry.SumOf(e.Saved.Content)) }

func (c *Core) markAsBuiltOn(e *file, theirs seen.Sum) {
	e.Saved.BuiltOn = uint64(theirs)
	c.seen.Disown(e.id, entry.SumOf(e.Saved.Content))
	c.saveQuietly(e)
}

// carryOrigin runs once a program's save has made a new file. That may still be built on the one that had its path.
func (c *Core) carryOrigin(program *seen.Program, e *file) {
	theirs, arrived := program.BuildsOn(c.targetOf(e).Path)
	if theirs != 0 && entry.VersionOf(e.Saved).Theirs == 0 && e.Unsent.GetParent() == nil {
		e.Saved.BuiltOn, e.Saved.ArrivedNs = uint64(theirs), arrived
		c.saveQuietly(e)
	}
}

// noteVacating tells what a program is about to take from a path.
func (c *Core) noteVacating(e *file) {
	if c.noteLink(e, c.seen.OwnLinkLeft); e.Kind == wire.Kind_FILE && entry.VersionOf(e.Saved).Theirs != 0 {
		c.seen.Leave(c.targetOf(e))
	}
}

// inheritFromEqual runs once a file has been moved to a path. If it replaces its equal there, it begins a new history, but holds what that did.
func (c *Core) inheritFromEqual(e *file) {
	if e.Kind != wire.Kind_FILE || e.Saved == nil || entry.VersionOf(e.Saved).Theirs != 0 {
		return
	}
	if theirs, arrived := c.seen.LeftEqual(c.targetOf(e)); theirs != 0 {
		e.Saved.BuiltOn, e.Saved.ArrivedNs = uint64(theirs), arrived
		c.seen.Disown(e.id, entry.SumOf(e.Saved.Content))
	}
}

// waysTo returns a place's path, and then those that have come to lead there by a change of a link.
func (c *Core) waysTo(f *folder, place *wire.Place) []seen.Way {
	if place == nil {
		return c.seen.Widen([]seen.Way{{Path: f.Id, Until: math.MaxInt64}})
	}
	var above *wire.Place
	if directory := c.get(key{f, place.Directory}); directory != nil {
		above = directory.Place
	}
	ways := c.waysTo(f, above)
	for i := range ways {
		ways[i].Path = xxh3.HashSeed(place.Name, ways[i].Path)
	}
	return c.seen.Widen(ways)
}

// noteLink tells of an entry that is about to leave its place, or has just come there, if it is a link to within the mount.
func (c *Core) noteLink(e *file, note func(path, target uint64)) { c.noteLinkAt(e, e.Place, note) }

func (c *Core) noteLinkAt(e *file, place *wire.Place, note func(path, target uint64)) {
	target := string(e.Saved.GetContent().GetLinkTarget())
	if target == "" || place == nil {
		return
	}
	names := strings.Split(path.Join(path.Dir(c.pathAt(e.folder, place)), target), "/")
	if path.IsAbs(target) { // Where the mount is is not known here, so any name in it may be the folder's.
		names = strings.Split(path.Clean(target), "/")
		for len(names) > 1 && c.folderNamed(names[0]) == nil {
			names = names[1:]
		}
	}
	if f := c.folderNamed(names[0]); f != nil {
		hash := f.Id
		for _, name := range names[1:] {
			hash = xxh3.HashStringSeed(name, hash)
		}
		note(c.pathOf(e.folder, place), hash)
	}
}

func (c *Core) pathOf(f *folder, place *wire.Place) uint64 { return c.pathsTo(f, place, nil)[0] }

// carryKnowledge runs before a program moves a directory, and returns what to run after. The program is then stale on just
// the files that it was stale on before. One that leaves sync is deleted for everyone else, and is judged as that.
func (c *Core) carryKnowledge(p Process, directory *file, place *wire.Place) (moved func()) {
	mover := c.seen.Program(p)
	if !directory.isDir() || !mover.KnowsAnything() {
		return func() {}
	}
	deletes, limit := directory.Agreed != nil && c.leavesSync(directory, place), seen.MaxRecords
	if deletes { // Otherwise the rest are known by their ids alone, so that a move takes bounded time.
		limit = MaxNames
	}
	var carries []func()
	for e, place := range c.namesBeneath(directory, limit) {
		target := func() seen.Target {
			t := c.targetOf(e)
			t.Path = c.pathOf(e.folder, place)
			return t
		}
		c.meet(mover, e)
		from := target()
		stale := mover.Stale(from, seen.Replace)
		if !mover.Knows(from) {
			continue
		}
		if stale && deletes && place == e.Place && c.guardDeletion(p, e) {
			if c.finishing[directory.key] == 0 { // It comes back with the file, but its program may be about to make it anew.
				c.keepName(directory.key, mover)
			}
			continue
		}
		carries = append(carries, func() {
			if to := target(); from.Theirs != 0 && mover.Stale(to, seen.Replace) != stale {
				mover.Move(from, to, false)
			} else {
				mover.Accompany(to)
			}
		})
	}
	return func() {
		for _, carry := range carries {
			carry()
		}
	}
}

// namesBeneath lists the files among a tree's first names, with their places. A name that has just been left counts, since a save may fill it again.
func (c *Core) namesBeneath(top *file, limit int) iter.Seq2[*file, *wire.Place] {
	return func(yield func(*file, *wire.Place) bool) {
		f := top.folder
		for level := []uint64{top.id}; len(level) > 0; level = level[1:] {
			var ids []uint64
			for k := range c.index.From(nameTable.in(f, level[0]), nameTable.in(f, level[0])) {
				if limit--; limit < 0 {
					break
				}
				ids = append(ids, lastPart(k))
			}
			for _, id := range ids {
				if e := c.get(key{f, id}); e.isDir() {
					level = append(level, id)
				} else if !yield(e, e.Place) {
					return
				}
			}
			for _, id := range f.vacated[level[0]] {
				if e := c.get(key{f, id}); !yield(e, e.Agreed.Place) {
					return
				}
			}
		}
	}
}
