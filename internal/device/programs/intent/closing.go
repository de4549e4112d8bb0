package intent

import (
	"cmp"
	"maps"
	"os"
	"slices"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/timings"
	"vouch/internal/device/tree"
	"vouch/internal/device/vfs"
)

// Use is what package finished knows of a handle's programs.
type Use struct {
	*finished.Use
	ClosedAt time.Time

	// committed is one more than the draft's count of changes when a close made it a finished save.
	committed     uint64
	hadInputs     uint64        // Likewise, if its program lacked nothing for it at its last close.
	skipsInput    bool          // It had failed to read a file all the same, as a batch does.
	outlived      *time.Timer   // Takes back the mark of a close that no release follows.
	opened        int64         // By Tick.
	passed        *held.Intake  // The last that was looked into.
	inputs        []*Draft      // Those that its programs read before they were judged.
	idleReader    *seen.Program // One that had read a held file, and idled since.
	productReader *seen.Program // One that had read an ignored file which came of a held one.
	program       *seen.Program // Its opener.
	byIgnoredName bool
}

// Open runs once a handle is among its inode's.
func (j *Judge) Open(h *Handle) {
	n := h.Inode
	if h.Writable() || h.Flags&(os.O_TRUNC|os.O_CREATE) != 0 {
		watch := func(id finished.ID) finished.Watch { return j.cfg.Processes.Watch(Process(id)) }
		h.Use = &Use{Use: finished.Open(n.Number(), finished.ID(h.Opener), watch, j.cfg.Stopwatch()), opened: j.tick()}
		h.Use.program, h.Use.byIgnoredName = j.Program(h.Opener), j.opensByIgnoredName(h)
		j.copiers.MovedOn(finished.ID(h.Opener))
		h.Use.Signs = finished.SignsOf(string(j.entryOf(n).GetPlace().GetName()), h.Flags&os.O_APPEND != 0)
		if h.Use.Signs == 0 {
			j.lastOutputs.Add(h.Opener, h.Use.opened)
		}
		j.cfg.Aftermath.MovedOn(finished.ID(h.Opener), h.Use.Signs)
		j.cfg.Aftermath.MovedOn(finished.ID(h.Use.program.Parent()), h.Use.Signs)
		if h.Flags&os.O_TRUNC != 0 && j.savedSize(n) > 0 {
			h.Use.NoteEmptied()
		}
	} else { // If it has just been moved away, what has taken its name may be made from it.
		maps.DeleteFunc(j.unread, func(_ tree.Key, moved uint64) bool { return moved == n.Number() })
	}
	j.noteHeldInputs(h)
}

// MoverTo runs before a process opens a file to write. It returns that, or zero unless it has so gone on from all its files.
func (j *Judge) MoverTo(p Process, name string, flags int) Process {
	next := finished.SignsOf(name, flags&os.O_APPEND != 0)
	if next == 0 {
		return p
	}
	for h := range j.core.Awaited() {
		if !next.MayTellOf(h.Use.Signs) {
			h.Use.MovedOn(finished.ID(p))
			h.Use.MovedOn(finished.ID(j.Program(p).Parent()))
		}
	}
	return 0
}

// Mislead hears that a read or another call of a process has failed through the fault of this device.
func (j *Judge) Mislead(p Process, read bool, at time.Time) { j.misled.Note(finished.ID(p), read, at) }

// NoteSync follows a sync of the draft as it stood after some changes. One that the kernel sent by itself is not its program's.
func (w *Draft) NoteSync(changes uint64, byProgram bool, now time.Time) {
	if byProgram {
		w.fsyncs.Note(w.Synced && w.syncedChanges == changes, now)
	}
	w.Synced, w.syncedChanges = true, changes
}

func (w *Draft) isSynced() bool { return w.Synced && w.syncedChanges == w.Changes }

func (w *Draft) endsWithFsync(u *Use) bool { return w.isSynced() && w.fsyncs.EndAt(u.ClosedAt) }

// Flush is each close of a descriptor.
func (j *Judge) Flush(h *Handle, closer vfs.Closer) {
	if h.Flushed = true; h.Use != nil {
		h.Use.ClosedAt = j.cfg.Stopwatch()
		h.Use.Closed(finished.ID(closer.Process), closer.Status, j.misled, h.Use.ClosedAt)
		j.judgeCloseOfMany(h, closer.Asking)
		if w := h.Inode.Draft(); w != nil {
			author, name := cmp.Or(w.Author, h.Use.program), nameAt(j.entryOf(h.Inode).GetPlace())
			author.NoteOutput(name)
			if h.Use.hadInputs = 0; !w.Mapped && !author.Lacks(name) {
				h.Use.hadInputs, h.Use.skipsInput = w.Changes+1, author.Lacks(seen.Name{})
			}
		}
	}
}

// Commits follows Flush for a handle that could write to a draft. It reports whether that is now a finished save which its program has synced.
func (j *Judge) Commits(h *Handle, closer vfs.Closer) bool {
	n, w := h.Inode, h.Inode.Draft()
	wrote := slices.Contains(w.writers, closer.Process) || w.Mapped && closer.Process == h.Opener
	if closer.Status.State == finished.Killed {
		return false
	}
	h.closed = h.closed || wrote
	writes := func(other *Handle) bool {
		return other != h && (other.Wrote && !other.closed || w.Mapped && other.Writable())
	}
	unspoiled := w.Failure == "" && len(w.refused) == 0 && w.Ended.Outcome == finished.Finished && !w.StaysHeld()
	return wrote && w.isSynced() && unspoiled && h.Use.Commits(finished.ID(closer.Process)) &&
		!anyOf(n.Handles(), writes) && n.Orphan() == nil && !j.core.HasHotJournal(n) && j.judgeSource(h) == finished.Verdict{}
}

// Such a close marks the draft, so that it is a finished save even if the client stops at once.
// But it may not be its authors' last close, and so the mark may have to be taken back.

// releaseDelay is how long after the last close its release may come.
const releaseDelay = 500 * time.Millisecond

// Mark reports whether the save is final, whatever becomes of its programs. outlived runs, with the core locked, if no release follows.
func (j *Judge) Mark(h *Handle, outlived func()) (isFinal bool) {
	w, u := h.Inode.Draft(), h.Use
	if u.Unmark(); w.endsWithFsync(u) && !u.AwaitsEnd() {
		u.committed = w.Changes + 1
	}
	if h.IsFinal() { // End will not judge it.
		w.Marks.Add(j.lackOf(h))
	}
	u.outlived = time.AfterFunc(releaseDelay, func() {
		j.core.Locked(func() {
			if h.Inode.Draft() == w && u.IsMarked() {
				outlived()
			}
		})
	})
	return h.IsFinal()
}

// IsFinal is what Mark reported, until the draft changes.
func (h *Handle) IsFinal() bool {
	w := h.Inode.Draft()
	return w != nil && h.Use.committed == w.Changes+1
}

// IsMarked reports a mark that could still be taken back.
func (u *Use) IsMarked() bool { return u != nil && u.outlived != nil }

// Unmark takes one back.
func (u *Use) Unmark() {
	u.KeepMark()
	u.committed = 0
}

// KeepMark runs at the release.
func (u *Use) KeepMark() {
	if u.IsMarked() {
		u.outlived.Stop()
		u.outlived = nil
	}
}

// IsFailing reports a close by one of its authors that has not ended well.
func (u *Use) IsFailing(closer vfs.Closer) bool {
	status := closer.Status
	return status.State != finished.Running && (status.State != finished.Exited || status.Code != 0) && u.IsAuthor(finished.ID(closer.Process))
}

// Release says how a released handle's programs left its inode's draft. If that is undecided, ask again.
func (j *Judge) Release(h *Handle, waited time.Duration) (verdict finished.Verdict) {
	if h.isJudged() {
		save := j.describeSave(h)
		save.Waited = waited
		verdict = h.Use.Judge(save, j.cfg.Stopwatch())
	}
	if w := h.Inode.Draft(); h.Use != nil && w != nil && h.Wrote && w.Survey.IsUnderWay() && waited < timings.Fate && verdict.Outcome == finished.Finished {
		verdict.Outcome = finished.Undecided
	}
	return verdict
}

// SurveyMeanwhile returns the check of a draft's format, if that can overlap the wait for its one writer. It is to run with the core unlocked.
func (j *Judge) SurveyMeanwhile(h *Handle) *held.Survey {
	n, w := h.Inode, h.Inode.Draft()
	if w.Survey != nil || anyOf(n.Handles(), func(other *Handle) bool { return other != h && other.Use != nil }) {
		return nil
	}
	w.Survey = held.NewSurvey(j.core.BytesToCheck(n), n.Bytes().Size())
	return w.Survey
}

// isJudged reports a handle whose programs' ends bear on its inode's draft.
func (h *Handle) isJudged() bool {
	w := h.Inode.Draft()
	return h.Use != nil && w != nil && (h.Wrote || w.Mapped && h.Access() == os.O_RDWR) && !h.IsFinal()
}

func (j *Judge) describeSave(h *Handle) finished.Save {
	u, w := h.Use, h.Inode.Draft()
	save := finished.Save{
		Size: h.Inode.Bytes().Size(), SizeBefore: j.savedSize(h.Inode), Synced: w.endsWithFsync(u),
		Emptied: h.Flags&os.O_TRUNC != 0 || w.Truncated, Journaled: w.Recovery == entry.Recovery_JOURNALED,
		Backdated: w.Attributes.GetMtimeNs()/int64(time.Second) == 0, Dated: w.Attributes.GetMtimeNs() < w.Ctime-int64(timings.Fate),
	}
	if e := j.entryOf(h.Inode); e.Entry != nil {
		save.Name, save.Journaled = string(e.Place.Name), save.Journaled || e.JournalOf != 0
		save.HasControlFile = u.KeepsControlFile() && j.core.At(e.Folder, tree.PlaceIn(e.Place.Directory, save.Name+finished.ControlSuffix)).Entry != nil
	}
	return save
}

// Misgiving is the reason to mark what a handle has written, if its programs give one.
func (j *Judge) Misgiving(h *Handle) string {
	if lack := j.lackOf(h); lack != "" {
		return lack
	}
	return h.Use.Misgiving(j.describeSave(h))
}

// IfCutOff is the reason to mark it if the client stops between Mark and End, if there is one.
func (j *Judge) IfCutOff(h *Handle) string { return h.Use.IfCutOff(j.describeSave(h)) }

// End takes Release's last verdict, once the handle has left its inode's. It goes on watching the programs.
func (j *Judge) End(h *Handle, verdict finished.Verdict) {
	if verdict.Outcome == finished.Finished && h.isJudged() {
		marks, save := &h.Inode.Draft().Marks, j.describeSave(h)
		marks.Add(h.Use.Misgiving(save))
		marks.Add(j.lackOf(h))
		j.cfg.Aftermath.Follow(h.Use.Use, save, marks.Add)
	}
	if h.Use != nil {
		h.Use.End()
	}
	j.ForgetReleased()
}

// Weigh then adds that verdict to the draft's, for a handle that could write to it.
func (j *Judge) Weigh(h *Handle, verdict finished.Verdict) {
	w := h.Inode.Draft()
	w.LastUse = cmp.Or(w.LastUse, h.Use) // It may only have made the file.
	if w.Ended = w.Ended.Worse(verdict).Worse(j.judgeSource(h)); h.Use != nil && h.Wrote && h.Use.passed != nil {
		j.noteInputs(h, j.describeSave(h))
	}
	if j.keepConsumed(h); verdict.Outcome != finished.Cut {
		w.NoteSave(h.written)
	}
	if !isBeingWritten(h.Inode) {
		w.endRefused()
	}
}

// judgeSource gives the reasons to hold what a handle wrote, however its programs end.
func (j *Judge) judgeSource(h *Handle) finished.Verdict {
	switch n := h.Inode; {
	case h.Use == nil || !h.Wrote:
	case h.Flags&vfs.Reopened != 0 && n.Draft().Recovery != entry.Recovery_JOURNALED: // A database is whole however its program ends.
		return held.Spanned
	case h.Use.byIgnoredName && countNames(n) > 1 && j.isShared(n):
		return held.ByIgnoredName
	case h.Use.IsMadeFromHeld(j.describeSave(h)), slices.ContainsFunc(h.Use.inputs, (*Draft).isUnfinished) && h.Use.FollowsItsInput(j.describeSave(h)):
		if j.mayLeave(n) {
			return held.Derived
		}
		n.Draft().isUnheld = true
	case h.harm == seen.Patch && j.savedSize(n) > 0: // An edit in place is only marked for what its program lacks.
	case j.lackOf(h) == finished.LacksInput && j.isShared(n) && !j.awaitsItsName(j.entryOf(n)): // Any other is marked, and held by its rename.
		return held.WithoutInput
	}
	return finished.Verdict{}
}

// lackOf is the reason to doubt a save that may be all that its program could make without a file, if there is one. One that it had closed by then,
// is editing or only adds to is not, and neither is a copier's or version control's, whose files each have a source of their own.
func (j *Judge) lackOf(h *Handle) (reason string) {
	w, e := h.Inode.Draft(), j.entryOf(h.Inode)
	program, isUnchanged := cmp.Or(w.Author, h.Use.program), h.Use.hadInputs == w.Changes+1
	switch {
	case e.Entry == nil:
		return ""
	case !isUnchanged && program.Lacks(nameAt(e.Place)):
		reason = finished.LacksInput
	case isUnchanged && h.Use.skipsInput, !isUnchanged && program.Lacks(seen.Name{}):
		reason = finished.SkipsInput
	default:
		return ""
	}
	isAppend := w.Author == nil && j.savedSize(h.Inode) > 0
	if isAppend || program.Edits(j.TargetOf(e)) || !h.Use.FollowsItsInput(j.describeSave(h)) || habits.BringsTrees.Of(string(w.Writer)) {
		return ""
	}
	return reason
}
