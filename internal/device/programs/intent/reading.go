package intent

import (
	"maps"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Reads from the kernel's cache never get here, so an open counts as reading. For a stale program
// it does not: editors also open a file to lock it, to back it up or to save it. Its reads are watched.

// Inquire runs before a process opens a file to read it. It may unlock the core.
func (j *Judge) Inquire(p Process) { j.Program(p).Inquire(j.core.Unlocked) }

// OpenToRead follows Open for a handle that could read, and reports whether Read must hear of each read.
func (j *Judge) OpenToRead(h *Handle) (isWatched bool) {
	n, w, program := h.Inode, h.Inode.Draft(), j.Program(h.Opener)
	if lost := n.Orphan(); lost.wasReplaced() { // The open lost a race with a revision.
		f, _ := n.Names()
		t := seen.Target{Path: j.pathOf(f, lost.Place), File: lost.Entry, Version: entry.VersionOf(lost.Saved)}
		copy(t.Revision[:], lost.Parent)
		j.noteMissed(j.core.Get(f.Key(lost.Entry)), t)
		j.noteRead(program, n, lost.Place, t)
	}
	for _, e := range j.entriesOf(n) {
		if j.meet(program, e); h.Writable() {
			j.descend(h.Opener, e.Folder, e.Place)
			program.Create(j.TargetOf(e))
		}
		t, size := j.TargetOf(e), int64(e.Saved.GetContent().GetSize())
		if w != nil && w.Parent != nil {
			t.Version = seen.Version{} // It shows a stale save.
		}
		j.leftBy.Remove(e.Key) // If it has just been moved away, what takes its name may be made from it.
		if isMade := h.Writable() && size == 0 && (w == nil || w.Changes == 0); e.IsPrivate() && e.Place != nil && !isMade {
			j.noteSource(program, e.Folder, e.Place)
		} else if e.Place != nil && !isMade && j.rules.IsUndecided(e.Key) {
			f, place := e.Folder, e.Place
			j.rules.NoteOpening(e, program, func() { j.noteSource(program, f, place) })
		}
		if j.takeIn(program, e); !h.Writable() && e.Place != nil {
			program.NoteInput(nameAt(e.Place))
		}
		stale := program.Stale(t, seen.Replace)
		switch {
		case j.isPartOfOfficeSave(h, e, stale), stale && w.hidesLastSave():
		case (stale || program.MustShowReading(t, h.Writable())) && size > 0 && !isWatched:
			j.rereadings[h], isWatched = program.Reread(t, string(e.Place.GetName()), size), true
			j.rereadings[h].HoldsOld = j.holdsOld(h.Opener, e) || program.IsMany() && !h.Writable()
		default:
			j.noteRead(program, n, e.Place, t)
			w.noteReader(program, t)
			h.awaitsCommand = program.AwaitsCommand()
			h.isWatched = h.isWatched || h.awaitsCommand || h.Writable() && size > 0 && j.seen.IsAnyoneStale(t)
		}
	}
	h.isWatched = h.isWatched || isWatched
	return h.isWatched
}

// maxDraftReaders bounds what a file costs that stays open or held.
const maxDraftReaders = 64

// draftReader has opened a draft, whose content has no sum yet. It was recorded as knowing the save beneath.
type draftReader struct {
	program *seen.Program
	noted   seen.Target
	changes uint64
}

func (w *Draft) noteReader(program *seen.Program, noted seen.Target) {
	if w != nil {
		w.readers = append(w.readers[max(0, len(w.readers)+1-maxDraftReaders):], draftReader{program, noted, w.Changes})
	}
}

// creditReaders runs once a draft is an entry's save. Whoever opened it after its last change has read that save.
func (j *Judge) creditReaders(w *Draft, e tree.File) {
	for _, r := range w.readers {
		if r.changes == w.Changes && r.noted.File == e.ID {
			r.program.CorrectReading(r.noted, j.TargetOf(e))
		}
	}
}

// OpenEarlier hears that a process has opened an earlier revision of a file, which is shown beside it.
func (j *Judge) OpenEarlier(p Process, e tree.File, earlier *entry.Stored) {
	if e.Exists() {
		t := seen.Target{Path: j.pathOf(e.Folder, e.Place), File: e.ID, Version: entry.VersionOf(earlier)}
		copy(t.Revision[:], earlier.Parent)
		j.noteMissed(e, t)
		j.Program(p).Read(t)
	}
}

// noteMissed runs before a program is shown what a file no longer holds. Sync may have brought back
// a save of this device's own, which is then as new to that program as a colleague's.
func (j *Judge) noteMissed(e tree.File, shown seen.Target) {
	if e.Exists() && e.Saved != nil && !e.Saved.Foreign && entry.SumOf(e.Saved.Content) != shown.Content {
		j.CountAsTheirs(e)
	}
}

func (w *Draft) hidesLastSave() bool { return w != nil && (w.Truncated || w.Parent != nil) }

func (j *Judge) noteRead(program *seen.Program, n Inode, place *wire.Place, t seen.Target) {
	program.Read(t)
	f, _ := n.Names()
	for _, path := range j.formerPathsTo(f, n, place, program) {
		program.MayHaveRead(path, t)
	}
}

// HasMisread reports a handle of whose reads Read must hear, since one has failed.
func (h *Handle) HasMisread() bool { return h.misreading.Stands() }

// Read hears of a read. One into the kernel's cache may be filling a mapping.
func (j *Judge) Read(h *Handle, offset, end int64, intoCache bool) {
	n, version := h.Inode, entry.VersionOf(j.savedOf(h.Inode))
	if end > offset && !n.Draft().hidesLastSave() {
		h.readTo = max(h.readTo, end)
	}
	if e := j.entryOf(n); h.awaitsCommand && e.Entry != nil {
		h.awaitsCommand = false
		j.Program(h.Opener).NoteCommand(j.TargetOf(e))
	}
	if r := j.rereadings[h]; r != nil && !n.Draft().hidesLastSave() {
		r.Reach(version, end, intoCache)
	} else if n.Draft() == nil && h.misreading.Mend(version.Content, offset, end) {
		j.noteMisread(n, false)
		for _, e := range j.entriesOf(n) {
			j.noteRead(j.Program(h.Opener), n, e.Place, j.TargetOf(e))
		}
	}
}

// FailRead takes back the reading that an open counted as. What the program saves next may be all that it could make
// without the file, so even this device's own content then counts as a colleague's.
func (j *Judge) FailRead(h *Handle, offset, end int64) {
	j.noteMisread(h.Inode, true)
	h.readTo = min(h.readTo, 1) // It is a glance at most.
	if r := j.rereadings[h]; r != nil {
		r.NoteFailure()
		r.NoteLack(nameAt(j.entryOf(h.Inode).GetPlace()))
		return
	}
	program, isTakenBack := j.Program(h.Opener), h.HasMisread()
	for _, e := range j.entriesOf(h.Inode) {
		if h.Inode.Draft() != nil || e.Saved == nil || e.Agreed == nil || program.Stale(j.TargetOf(e), seen.Replace) {
			continue
		}
		if entry.VersionOf(e.Saved).Theirs == 0 {
			j.CountAsTheirs(e)
		}
		program.FailToRead(j.TargetOf(e), nameAt(e.Place))
		isTakenBack = true
	}
	if isTakenBack {
		h.misreading.Fail(entry.VersionOf(j.savedOf(h.Inode)).Content, offset, min(end, j.savedSize(h.Inode)))
	}
}

// ofMisread is the reason to mark what may be all that a job could make without the file.
const ofMisread = "it is shorter than before, and what it replaced could not be read on its device"

func (j *Judge) noteMisread(n Inode, isMisread bool) {
	for _, e := range j.entriesOf(n) {
		if e.Saved != nil && e.Saved.Misread != isMisread {
			j.core.Annotate(e.Key, func(saved *entry.Stored) { saved.Misread = isMisread })
		}
	}
}

// noteBackup hears of each save.
func (j *Judge) noteBackup(author *seen.Program, copied Inode, content *wire.Content) {
	for h, r := range j.rereadings {
		if h.Inode != copied {
			r.NoteSave(author, entry.SumOf(content))
		}
	}
}

// ForgetReleased forgets the handles that have ended, unless a save that their program closed is undecided: it may be a backup.
func (j *Judge) ForgetReleased() {
	maps.DeleteFunc(j.rereadings, func(h *Handle, _ *seen.Rereading) bool {
		return !anyOf(j.core.Awaited(), func(save *Handle) bool { return save.Opener == h.Opener }) &&
			!anyOf(h.Inode.Handles(), func(open *Handle) bool { return open == h })
	})
}

// takeIn hears of a file that a program opens or moves.
func (j *Judge) takeIn(program *seen.Program, e tree.File) {
	var drafter *seen.Program
	if w := j.draftOf(e.Key); w != nil { // Its save may be closed, and not yet judged.
		drafter = w.Author
	}
	program.TakeIn(entry.VersionOf(e.Saved).Content, drafter, e.ConflictOf)
	if e.ConflictOf != 0 && j.core.IsOvertaken(e) {
		program.Overlook(j.TargetOf(j.core.Get(e.Folder.Key(e.ConflictOf))))
	}
}
