package intent

import (
	"bytes"
	"errors"
	"slices"
	"syscall"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A path can come to lead to another file while neither changes. These keep what a program knows in step with that.

// meet runs before a program's call on a file is judged. If a colleague has put the file behind
// a path by which the program knows another, its content is the colleague's, as if they had moved the file itself.
func (j *Judge) meet(program *seen.Program, e tree.File) {
	if e.Kind != wire.Kind_FILE || e.Saved == nil {
		return
	}
	if j.noteSuccessor(program, e); !program.KnowsAnything() {
		return
	}
	t, ways := j.TargetOf(e), j.waysTo(e.Folder, e.Whereabouts())
	program.OwnIfLost(t, func(saved seen.Sum) bool { return j.wentToCopy(e, saved) })
	if ways[0].Until = t.Arrived; t.Arrived == e.Saved.ArrivedNs { // No directory has brought it here.
		ways = ways[1:]
	}
	if program.Mistakes(t, ways) || program.KnowsAnotherState(t) {
		j.markAsTheirs(e)
	}
}

// noteSuccessor has a file that was made here count as a colleague's if it may be made from theirs, which left its path unread.
func (j *Judge) noteSuccessor(program *seen.Program, e tree.File) {
	if entry.VersionOf(e.Saved).Theirs != 0 {
		return
	}
	isUnsent := e.Unsent != nil && e.Unsent.Parent == nil && !bytes.Equal(e.Agreed.GetParent(), NoRevision)
	if label := program.Succeeds(j.TargetOf(e), isUnsent); label != 0 {
		j.markAsBuiltOn(e, label, e.Saved.ArrivedNs)
	}
}

// meetToChange is meet for a call that may write over the file's content.
func (j *Judge) meetToChange(program *seen.Program, e tree.File) {
	program.BeginChange(e.ID)
	j.meet(program, e)
	program.BeginOverwrite(j.TargetOf(e))
}

// meetToRemove is meet for a call that takes the file from its place.
func (j *Judge) meetToRemove(program *seen.Program, e tree.File) {
	program.BeginChange(e.ID)
	j.meet(program, e)
	t := j.TargetOf(e)
	if e.Place != nil && program.Stale(t, seen.Replace) {
		j.clearBackup(program, e)
	}
	program.BeginRemoval(t)
	program.Remove(t.Path)
}

// descend runs before a process finds or writes the file at a place.
func (j *Judge) descend(p Process, f *tree.Folder, place *wire.Place) {
	if place == nil {
		return
	}
	var names [][]byte
	for e := j.core.Get(f.Key(place.Directory)); e.GetPlace() != nil; e = tree.Parent(j.core, e) {
		names = append(names, e.Place.Name)
	}
	above, hash := make([]uint64, len(names)), f.Id
	for i, name := range slices.Backward(names) {
		hash = xxh3.HashSeed(name, hash)
		above[i] = hash
	}
	j.seen.Descend(p, xxh3.HashSeed(place.Name, hash), above)
}

// Miss hears that a process has found nothing at a place.
func (j *Judge) Miss(p Process, f *tree.Folder, place *wire.Place) {
	j.seen.Miss(p, j.pathOf(f, place))
}

// LookUp hears how a lookup has ended.
func (j *Judge) LookUp(p Process, f *tree.Folder, place *wire.Place, err error) {
	j.noteAnswer(p, func() uint64 { return j.pathOf(f, place) }, nameAt(place), err)
}

// List hears how a listing has begun.
func (j *Judge) List(p Process, directory tree.File, err error) {
	if directory.Exists() {
		j.noteAnswer(p, func() uint64 { return ^j.pathOf(directory.Folder, directory.Place) }, seen.Name{}, err)
	}
}

func (j *Judge) noteAnswer(p Process, path func() uint64, name seen.Name, err error) {
	if errors.Is(err, syscall.EIO) {
		j.Program(p).FailToLearn(path(), name)
	} else if j.seen.HasFailed(p) {
		j.Program(p).Learn(path())
	}
}

func nameAt(place *wire.Place) seen.Name {
	return seen.Name{Directory: place.GetDirectory(), Base: place.GetName()}
}

// Find hears that it has found a file, and reports whether the next lookup there matters too. The kernel's own repetition of one does not count.
func (j *Judge) Find(p Process, f *tree.Folder, place *wire.Place, isRepeated bool) (isWatched bool) {
	path := j.pathOf(f, place)
	if j.descend(p, f, place); !isRepeated && j.seen.IsMissed(path) {
		j.seen.Find(p, path)
	}
	return j.seen.IsMissed(path)
}

// MadeWhole follows the making of a directory or a symbolic link.
func (j *Judge) MadeWhole(e tree.File) {
	if e.IsDir() {
		j.core.Annotate(e.Key, func(saved *entry.Stored) { saved.MadeNs = j.tick() })
	}
	j.noteNamed(j.seen.MakeName(j.pathOf(e.Folder, e.Place)), e)
	j.noteLink(e, e.Place, j.seen.OwnLinkCame)
}
