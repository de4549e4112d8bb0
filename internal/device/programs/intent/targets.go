package intent

import (
	"cmp"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// These describe entries as package seen wants them.

// TargetOf describes an entry's last save, under the name by which its writer knows it.
func (j *Judge) TargetOf(e tree.File) seen.Target {
	place := cmp.Or(e.Intended, e.Whereabouts())
	t := seen.Target{Path: j.pathOf(e.Folder, place), Name: string(place.GetName()), File: e.ID, Version: entry.VersionOf(e.Saved)}
	if copy(t.Revision[:], e.Agreed.GetParent()); e.Unsent != nil {
		copy(t.Revision[:], e.Unsent.Op)
	}
	if copy(t.Revision[:], j.core.EndOfCopy(e.Key)); e.IsPrivate() {
		t.Revision = seen.Private
	}
	for ; e.Entry != nil; e = j.core.Get(e.Folder.Key(e.Whereabouts().Directory)) { // One that a save is replacing has left its place.
		if t.Arrived = max(t.Arrived, e.Saved.GetArrivedNs()); e.Whereabouts() == nil {
			break
		}
	}
	return t
}

// rivalOf is what a new file's first save would lose to: another that has the name its writer meant, if any.
func (j *Judge) rivalOf(e tree.File, place *wire.Place) seen.Target {
	if rival := j.core.At(e.Folder, place); rival.Entry != nil && rival.ID != e.ID {
		return j.TargetOf(rival)
	}
	return seen.Target{Path: j.pathOf(e.Folder, place)}
}

// pathOf returns the hash of a place's path.
func (j *Judge) pathOf(f *tree.Folder, place *wire.Place) uint64 {
	if place == nil {
		return f.Id
	}
	above := place.Directory // One that is gone must not pass for the top.
	if e := j.core.Get(f.Key(place.Directory)); e.Exists() {
		above = j.pathOf(f, e.Place)
	}
	return xxh3.HashSeed(place.Name, above)
}

// FormerPaths are where sync took an inode from. The kernel does not say by which path an
// open came, and one that had found the inode there may be held up for any time.
type FormerPaths []formerPath

type formerPath struct {
	hash     uint64
	mayStill func(started uint64) bool
}

// NoteFormerPath runs once the kernel has been told that an inode has left a place. fence is as in vfs.Kernel.
func (j *Judge) NoteFormerPath(n Inode, place *wire.Place, fence func(started uint64) bool) {
	f, _ := n.Names()
	paths, hash := n.FormerPaths(), j.pathOf(f, place)
	*paths = append(slices.DeleteFunc(*paths, func(former formerPath) bool { return former.hash == hash }), formerPath{hash, fence})
}

// formerPathsTo returns the paths, other than its place's, by which a program may have come to an inode, which may be nil.
func (j *Judge) formerPathsTo(f *tree.Folder, n Inode, place *wire.Place, program *seen.Program) (hashes []uint64) {
	if place != nil {
		directory := f.Key(place.Directory)
		hashes = j.formerPathsTo(f, j.core.InodeOf(directory), j.core.Get(directory).GetPlace(), program)
		for i, above := range hashes {
			hashes[i] = xxh3.HashSeed(place.Name, above)
		}
	}
	if n == nil {
		return hashes
	}
	for _, former := range *n.FormerPaths() {
		if former.mayStill(program.Started()) {
			hashes = append(hashes, former.hash)
		}
	}
	return hashes
}

// waysTo returns a place's path, and then those that have come to lead there by a change of a link.
func (j *Judge) waysTo(f *tree.Folder, place *wire.Place) []seen.Way {
	if place == nil {
		return j.seen.Widen([]seen.Way{{Path: f.Id, Until: math.MaxInt64}})
	}
	ways := j.waysTo(f, j.core.Get(f.Key(place.Directory)).GetPlace())
	for i := range ways {
		ways[i].Path = xxh3.HashSeed(place.Name, ways[i].Path)
	}
	return j.seen.Widen(ways)
}

// noteLink tells of an entry that is about to leave a place, or has come there, if it is a link to within the mount.
func (j *Judge) noteLink(e tree.File, place *wire.Place, note func(path, target uint64)) {
	target := string(e.Saved.GetContent().GetLinkTarget())
	if target == "" || place == nil {
		return
	}
	folders := j.core.Folders()
	find := func(name string) int {
		return slices.IndexFunc(folders, func(f *tree.Folder) bool { return f.Name == name })
	}
	names := strings.Split(path.Join(path.Dir(tree.PathAt(j.core, e.Folder, place)), target), "/")
	if path.IsAbs(target) { // Where the mount is is not known here, so any name in it may be the folder's.
		names = strings.Split(path.Clean(target), "/")
		for len(names) > 1 && find(names[0]) < 0 {
			names = names[1:]
		}
	}
	if i := find(names[0]); i >= 0 {
		hash := folders[i].Id
		for _, name := range names[1:] {
			hash = xxh3.HashStringSeed(name, hash)
		}
		note(j.pathOf(e.Folder, place), hash)
	}
}
