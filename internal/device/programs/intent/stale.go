package intent

import (
	"bytes"
	"cmp"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Each call that destroys content asks package seen first. A stale program's op gets a parent
// that is not the file's content, so the servers make its save a conflict copy and drop its deletion.

// NoRevision is a parent that the servers never had.
var NoRevision = make([]byte, wire.IDSize)

// judgeEdit runs with each edit, once the draft is there. It reports whether the draft's record changed.
func (j *Judge) judgeEdit(p Process, h *Handle, change Edit) bool {
	n, w := h.Inode, h.Inode.Draft()
	if j.noteEditOfMany(h, change); !h.Wrote {
		h.harm, h.overwriting, h.beganDraft = seen.Append, seen.Overwriting{}, w.Changes == 0 && w.Parent == nil
	}
	harm := h.overwriting.Add(change.asSeen(), j.savedSize(n))
	w.Mixes = w.Mixes && harm != seen.Replace
	isAdopted := w.Author == nil && w.Parent != nil // Whatever it does to an orphan makes a conflict copy, for its next save to continue.
	if harm <= h.harm && !isAdopted && !w.isRedirection && (w.Author == nil || p == 0 || p == w.lastWriter) {
		return false
	}
	if r := j.rereadings[h]; p == 0 && r != nil {
		r.NoteMappedWrite()
		if e := j.entryOf(n); e.Entry != nil && harm == seen.Patch && j.Program(h.Opener).Stale(j.TargetOf(e), harm) {
			w.Mixes = true // Its stores come in whole pages of the colleague's bytes.
		}
	}
	changed := j.judgeWriter(p, h, max(harm, h.harm))
	w.isRedirection = w.Changes == 0 && change.Empties && w.Author.IsShell()
	return changed
}

func (j *Judge) judgeWriter(p Process, h *Handle, harm seen.Harm) bool {
	n, w, e := h.Inode, h.Inode.Draft(), j.entryOf(h.Inode)
	program, isInformed := j.writerOf(p, h)
	p = cmp.Or(p, h.Opener)
	parent, wasUnread := w.Parent, w.Unread
	if program.BeginWriting(); e.Entry != nil {
		j.descend(p, e.Folder, cmp.Or(e.Intended, e.Place))
	}
	if e.Entry != nil && e.Saved == nil {
		t := j.rivalOf(e, cmp.Or(e.Intended, e.Place))
		program.Fill(t.Path)
		parent = j.continuation(e.Folder, program, t, harm, parent)
	} else if e.Entry != nil {
		if j.meetToChange(program, e); harm != seen.Append {
			program.Create(j.TargetOf(e))
		}
		wasPatch := h.harm == seen.Patch && h.beganDraft && p == w.lastWriter // So far, and nobody else's.
		redoes := harm == seen.Replace && (parent == nil || wasPatch) && j.redoes(program, e, j.tick())
		if redoes && wasPatch {
			parent, w.Unread, w.Patch = nil, false, nil
		}
		if t := program.AsKnown(j.TargetOf(e), j.formerPathsTo(e.Folder, n, e.Place, program)); program.Stale(t, harm) {
			parent = j.continuation(e.Folder, program, t, harm, NoRevision)
		} else if harm == seen.Replace && parent == nil && j.core.HasShownFallback(e.Key) { // It may be made from that.
			parent = NoRevision
		} else if harm != seen.Append {
			if hasRead := redoes || isInformed || program.HasRead(t); w.isRedirection && p == w.lastWriter {
				w.Unread = w.Unread && !hasRead
			} else {
				w.Unread = w.Unread || !hasRead
			}
			program.Take(t)
			program.Refill(t)
		}
	}
	changed := !bytes.Equal(parent, w.Parent)
	if h.harm, w.lastWriter, w.Parent = harm, p, parent; changed || w.Author == nil {
		w.Author = program
	}
	if born, ok := j.births.Peek(n.Number()); born.moved {
		j.births.Remove(n.Number())
	} else if ok && born.author != program { // What it has read is what goes into the file.
		born.author = program
		j.births.Add(n.Number(), born)
	}
	return changed || w.Unread != wasUnread
}

// StalePatch runs before an inode's first edit. If that is a stale program's patch, it returns that, and otherwise nil.
func (j *Judge) StalePatch(p Process, h *Handle, change Edit) *Patch {
	e := j.entryOf(h.Inode)
	if p == 0 || entry.VersionOf(e.GetSaved()).Theirs == 0 || new(seen.Overwriting).Add(change.asSeen(), int64(e.Saved.Content.GetSize())) != seen.Patch {
		return nil
	}
	program, _ := j.writerOf(p, h)
	t := j.TargetOf(e)
	if !program.Stale(t, seen.Patch) {
		return nil
	}
	patch := &Patch{known: program.Known(t), by: p, within: int64(e.Saved.Content.GetSize())}
	patch.MayBeRedone = change.asSeen().Offset == 0 && j.IsOutput(e.Folder, e.Whereabouts(), false)
	patch.add(change)
	return patch
}

// ParentForLink judges a save for a name that only shares its inode with the one that was judged as it was written.
func (j *Judge) ParentForLink(w *Draft, e tree.File) []byte {
	harm := seen.Patch
	if w.Truncated {
		harm = seen.Replace
	}
	if e.Saved == nil || !w.Truncated && !w.InPlace || w.Author == nil {
		return nil
	}
	if j.meet(w.Author, e); w.Author.Stale(j.TargetOf(e), harm) {
		return NoRevision
	}
	return nil
}

// continuation returns the parent that has a stale save continue its program's conflict copy, or else otherwise.
// A patch never does: it was not made to that copy. Nor does a save follow a file that was merely moved from its path.
func (j *Judge) continuation(f *tree.Folder, program *seen.Program, t seen.Target, harm seen.Harm, otherwise []byte) []byte {
	revision, file, isOther := program.Follows(t)
	if revision == (seen.ID{}) || harm != seen.Replace {
		return otherwise
	}
	if e := j.core.Get(f.Key(file)); isOther && e.Entry != nil && (e.Exists() || e.Alive()) && !j.wentToCopy(e, program.Known(t).Content) {
		return otherwise
	}
	return revision[:]
}

// wentToCopy reports whether a save of a file has become a conflict copy, or is about to, as that of an adopted orphan is.
func (j *Judge) wentToCopy(e tree.File, saved seen.Sum) bool {
	return entry.HasConflictName(e.Entry) || slices.ContainsFunc(j.core.ConflictCopies(e.Folder), func(copied tree.File) bool {
		return copied.ConflictOf == e.ID && entry.VersionOf(copied.Saved).Content == saved
	})
}

// ParentInCopy has a save continue the conflict copy whose bytes a file has gone back to, if it is made from them. program is nil for an append.
func (j *Judge) ParentInCopy(program *seen.Program, e tree.File) []byte {
	if parent := j.core.EndOfCopy(e.Key); parent != nil && (program == nil || program.Holds(j.TargetOf(e))) {
		return parent
	}
	return nil
}

// Save has a program, if any, know the content that save gives an entry.
func (j *Judge) Save(program *seen.Program, e tree.File, save func()) {
	if old := e.Saved; old.GetMisread() && (program == nil || program.Known(j.TargetOf(e)).Source != seen.ByReading) {
		defer func() {
			if e.Unsent != nil && e.Saved.Content.GetSize() < old.Content.GetSize() {
				j.cfg.Aftermath.Core.Mark(e.Key, ofMisread)
			}
		}()
	}
	if program == nil || e.Kind != wire.Kind_FILE {
		save()
		return
	}
	replaced := j.TargetOf(e)
	if e.Saved == nil {
		replaced.Version = seen.Version{}
	}
	if save(); replaced.Content == 0 {
		j.carryOrigin(program, e)
	}
	j.recordSave(program, replaced, e)
}

func (j *Judge) recordSave(program *seen.Program, replaced seen.Target, e tree.File) {
	saved := j.TargetOf(e)
	if program.Save(replaced, saved); e.Saved.GetContent().GetSize() > 0 {
		program.Compose(saved)
	}
	if e.Unsent.GetParent() != nil { // Any other writer has known its path since it began.
		for _, path := range j.formerPathsTo(e.Folder, j.core.InodeOf(e.Key), e.Place, program) {
			program.MayHaveSaved(path, saved)
		}
	}
	j.letSaveFinish(e, program)
}

// carryOrigin runs once a program's save has made a new file. That may still be built on the one that had its path.
func (j *Judge) carryOrigin(program *seen.Program, e tree.File) {
	theirs, arrived := program.BuildsOn(j.pathOf(e.Folder, cmp.Or(e.Intended, e.Whereabouts())))
	if theirs != 0 && entry.VersionOf(e.Saved).Theirs == 0 && e.Unsent.GetParent() == nil {
		j.core.SetOrigin(e.Key, theirs, arrived)
	}
}
