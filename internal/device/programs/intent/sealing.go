package intent

import (
	"cmp"
	"io"
	"slices"

	"vouch/internal/device/programs/aftermath"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Examine reads a draft whose writers are gone, for as long as isOver says that they are. accepted says that a person
// vouches for it. No edit may be under way, and the core may be unlocked meanwhile.
func (j *Judge) Examine(n Inode, accepted bool, isOver func() bool) {
	w := n.Draft()
	if isOver() && accepted {
		j.clearTraces(n)
		cmp.Or(w.Author, w.savedBy).ExcuseFailedReads()
	} else if isOver() {
		j.checkTraces(n)
	}
	if isOver() && accepted {
		w.Survey, w.Marks = nil, finished.Marks{}
	} else if isOver() {
		j.keepHoldForMany(n)
		j.checkEnd(n)
	}
}

// whileEnding keeps a draft from being dropped while examine unlocks the core.
func (j *Judge) whileEnding(w *Draft, examine func()) {
	w.Ending = true
	examine()
	w.Ending = false
	j.core.Announce()
}

// Hold runs when a draft's writers have gone and left it unfinished.
func (j *Judge) Hold(n Inode, reason string) {
	w := n.Draft()
	if w.Hold(reason); w.LastUse != nil {
		j.noteHold(n, w.LastUse.program)
	}
	if w.Failure == "" && w.Ended.Outcome != finished.Cut && (w.isSynced() || w.Ended == held.Derived || w.Ended == held.WithoutInput) {
		w.NoteFinished(n.Bytes().Size())
	}
	j.judgeReaders(n)
	w.Failure, w.writers, w.Mapped, w.untouched = "", nil, false, 0
	w.Ended, w.fsyncs = finished.Verdict{}, finished.Fsyncs{}
}

// HoldSave is Hold for a draft that has been made of a save, on later evidence.
func (j *Judge) HoldSave(n Inode, reason string) {
	if n.Draft().Hold(reason); reason == held.Derived.Reason || reason == held.WithoutInput.Reason {
		n.Draft().NoteFinished(n.Bytes().Size())
	}
	born, _ := j.births.Peek(n.Number())
	n.Draft().savedBy = born.author
	j.noteHold(n, born.author)
}

func (j *Judge) noteHold(n Inode, writer *seen.Program) {
	if e := j.entryOf(n); writer != nil && n.Draft().Held != held.ForJournal {
		j.ledger.NoteHold(n.Number(), held.Hold{Name: string(e.Place.Name), Writer: writer.Work(j.isScript), File: e.ID})
	}
}

// Seal runs as a draft becomes a save. It returns when its file was made, for Stored.ArrivedNs, or zero.
func (j *Judge) Seal(n Inode, w *Draft, content *wire.Content) (bornNs int64) {
	w.isUnheld = w.Held == "" && (w.isUnheld || !w.Truncated && j.savedOf(n).GetMadeFromHeld())
	j.endRewrite(n)
	j.noteBackup(w.Author, n, content)
	w.follows = entry.VersionOf(j.savedOf(n)).Content
	born, _ := j.births.Peek(n.Number())
	return born.tick
}

// MarkSave runs once the inode's entries have that save. It takes the evidence that cannot decide, or comes too late to hold it.
func (j *Judge) MarkSave(n Inode, w *Draft) {
	shape, entries := w.Survey.Found(), j.entriesOf(n)
	if len(entries) == 0 {
		return
	}
	for _, e := range entries {
		if j.creditReaders(w, e); w.Author == nil && w.LastUse != nil {
			w.LastUse.program.Append(w.follows, j.TargetOf(e))
		}
	}
	j.noteSources(n, w)
	j.ledger.NoteSave(n.Number(), entries[0].ID)
	mark, name := j.core.Marker(n), string(entries[0].Place.Name)
	if slices.ContainsFunc(entries, func(e tree.File) bool { return e.Unsent != nil }) {
		if w.Marks.Add(shape.Misgiving(name)); w.LastUse == nil && w.Closed && !w.isAccepted { // A crash came before its running program was stored.
			w.Marks.Add(finished.Suspicion{}.Unseen(false))
		}
		w.Marks.SendTo(func(reason string) {
			// A format's end outweighs an end that was missed, and never a failure that was seen.
			if !shape.ProvesWhole || finished.IsFailure(reason) || reason == held.Secret.Reason {
				mark(reason, true)
			}
		})
	}
	if w.LastUse == nil || w.Survey == nil {
		return
	}
	save := aftermath.Save{Key: entries[0].Key, Inode: n.Number(), Writer: w.LastUse.program}
	if shape.MayBeMarker(name) {
		save.Mark = mark
		j.noteMarker(save)
	}
	j.cfg.Aftermath.NoteSave(save)
}

// HeldLate follows HoldSave for a save that its job has gone on from. What that has saved since may be its marker.
func (j *Judge) HeldLate(n Inode) {
	writer, markers := j.cfg.Aftermath.Since(n.Number())
	j.noteHold(n, writer)
	for _, marker := range markers {
		j.noteMarker(marker)
	}
}

// noteNamed runs once a program, if any, has made a link or moved a file. Either may be a marker.
func (j *Judge) noteNamed(program *seen.Program, e tree.File) {
	n := j.core.InodeOf(e.Key)
	if len(j.ledger.Holds()) == 0 || program == nil || n == nil || e.IsDir() || e.Draft != nil {
		return
	}
	var source io.ReaderAt
	if e.Kind == wire.Kind_FILE && e.Saved != nil {
		if version, err := j.core.Open(e.Key); err == nil {
			defer version.Close()
			source = version.ReaderAt(j.core.LocalContext())
		}
	}
	if held.MayBeRenamedMarker(string(e.Place.Name), source, int64(e.Saved.GetContent().GetSize())) {
		j.noteMarker(aftermath.Save{Key: e.Key, Inode: n.Number(), Writer: program, Mark: j.core.Marker(n)})
	}
}

// noteMarker takes a save that may be one.
func (j *Judge) noteMarker(save aftermath.Save) {
	if len(j.ledger.Holds()) == 0 || save.Writer.IsVersionControl() {
		return
	}
	var earlier []*held.Hold
	work := save.Writer.Work(nil)
	for n := range j.core.Drafts() {
		if h := j.ledger.Holds()[n.Number()]; h != nil && n.Draft().Held != "" && work.GoesOnFrom(h.Writer) && j.isShared(n) {
			earlier = append(earlier, h)
		}
	}
	held.MarkAfter(earlier, save.Mark)
}

// isScript is true of one that has gone.
func (j *Judge) isScript(p Process) bool {
	status := j.statusOf(p)
	return status.Command.IsScript() || status.State == finished.Unknown && status.Missed
}
