package intent

import (
	"io/fs"
	"os"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// birth is when a file was created here, and who wrote it.
type birth struct {
	tick    int64
	author  *seen.Program
	unique  bool // It was made as mkstemp does, and still has that name.
	inPlace bool // Its unique name was drawn for the one that it has now, which is therefore no working name.
	moved   bool // It has synced under an ordinary name, and was then moved. Wherever it waits, it is no temporary file.
}

func (j *Judge) birthOf(e tree.File) birth {
	born, _ := j.births.Peek(e.Ino())
	return born
}

// Create follows Open for a handle that has made its file, once that has a draft.
func (j *Judge) Create(h *Handle, mode fs.FileMode) {
	likeMkstemp := h.Flags&(os.O_RDWR|os.O_EXCL) == os.O_RDWR|os.O_EXCL && mode.Perm() == 0o600
	j.births.Add(h.Inode.Number(), birth{tick: j.tick(), author: j.Program(h.Opener), unique: likeMkstemp})
	h.Inode.Draft().OfNewFile = j.savedOf(h.Inode) != nil
	if name := h.Use.Writer(finished.ID(h.Opener)); name != "" { // A program in a routine is known already, which spares its first write a record.
		h.Inode.Draft().Writer = []byte(name)
	}
	j.judgeWriter(h.Opener, h, seen.Replace)
	h.noteWriter(h.Opener)
}

// BornAt returns when a file was made here, by Tick, or zero.
func (j *Judge) BornAt(e tree.File) int64 { return j.birthOf(e).tick }

// HasUniqueName reports a file that was made as mkstemp does, and still has that name.
func (j *Judge) HasUniqueName(e tree.File) bool { return j.birthOf(e).unique }

// noteMoved runs before a program gives a file another name.
func (j *Judge) noteMoved(e tree.File) {
	if j.isOrdinary(e) {
		j.births.Add(e.Ino(), birth{moved: true})
	}
}

// isOrdinary reports whether a file has synced under a name that does not look temporary.
func (j *Judge) isOrdinary(e tree.File) bool {
	return e.Kind == wire.Kind_FILE && e.Agreed != nil && !j.HasUniqueName(e) &&
		!settle.IsTemporary(string(e.Place.Name)) && !settle.IsTemporary(string(e.Agreed.Place.Name)) // An exchange parks it under another.
}

// temporary reports whether renaming e is the last step of a save, rather than a person moving a file.
func (j *Judge) temporary(mover *seen.Program, e tree.File) (birth, bool) {
	born, here := j.births.Peek(e.Ino())
	looksTemporary := e.Agreed == nil || settle.IsTemporary(string(e.Place.Name))
	if !here { // Its birth may have been forgotten among many others, or in a restart.
		isOwn := e.Kind == wire.Kind_FILE && e.ConflictOf == 0 && entry.VersionOf(e.Saved).Theirs == 0
		return birth{tick: e.Saved.GetArrivedNs()}, isOwn && (looksTemporary || e.Saved.GetArrivedNs() != 0 && mover.HasOnlySaved(j.TargetOf(e)))
	}
	return born, e.ConflictOf == 0 && !born.moved && (born.author == mover || looksTemporary)
}
