package intent

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Delete runs before a program takes a file away. It reports whether that must be undone, since the program is stale.
func (j *Judge) Delete(p Process, e tree.File) (undo bool) {
	program := j.Program(p)
	j.meetToRemove(program, e)
	j.redoes(program, e, j.tick())
	j.outputs.Deleting(e)
	if e.Kind != wire.Kind_FILE || e.Agreed == nil {
		return false
	}
	isLeftOut := j.isLeftOutOfSwap(program, e) // Both count this deletion as the first.
	return program.Delete(j.TargetOf(e)) || isLeftOut
}

// Leave runs as a program takes an entry's name away, by a deletion or a move.
func (j *Judge) Leave(p Process, e tree.File) {
	if j.noteLink(e, e.Place, j.seen.OwnLinkLeft); e.Kind == wire.Kind_FILE && entry.VersionOf(e.Saved).Theirs != 0 {
		j.seen.Leave(j.TargetOf(e))
	}
	if e.Agreed != nil {
		j.leftBy.Add(e.Key, j.Program(p))
	}
}

// IsStillNeeded runs before a program removes a name. Like gzip, it may have made of a held file something that is held in turn.
// That must not take a good revision from others by standing in for it.
func (j *Judge) IsStillNeeded(p Process, e tree.File) bool {
	n := j.core.InodeOf(e.Key)
	if j.noteConsumed(p, e, n); e.Agreed == nil || n == nil {
		return false
	}
	if e.Draft.GetHeld() != "" && !e.Saved.GetBeginning() && slices.ContainsFunc(j.entriesOf(n), func(link tree.File) bool {
		return link.Saved.GetBeginning() && !j.rules.StaysHere(link)
	}) {
		return true
	}
	if w := n.Draft(); w == nil || !w.StaysHeld() || !j.traceOf(n).WasReadFor(j.place(p)) {
		return false
	}
	for output := range j.core.Drafts() {
		if output != n && j.isShared(output) && j.isDerivedBy(p, output) {
			return true
		}
	}
	return false
}

// isDerivedBy reports a draft that is held, or will be, for what a program has read. That may have left the writing to a child, as tar does to gzip.
func (j *Judge) isDerivedBy(p Process, n Inode) bool {
	w, id := n.Draft(), finished.ID(p)
	hadPart := w.Opener == p || w.LastUse != nil && w.LastUse.HasRead(id)
	return hadPart && (w.Held == held.Derived.Reason || w.Ended == held.Derived) || anyOf(n.Handles(), func(h *Handle) bool {
		return hadPart && j.judgeSource(h) == held.Derived || h.Wrote && h.Use != nil && h.Use.IsFedFromHeldBy(id, j.describeSave(h))
	})
}

// noteConsumed ties the deletion of a program's input to its outputs that have yet to be judged. A file of its own making is no input.
func (j *Judge) noteConsumed(p Process, e tree.File, n Inode) {
	if e.Agreed == nil || e.Kind != wire.Kind_FILE || j.isMany(p) {
		return
	}
	for output := range j.core.Drafts() {
		isOwn := func(h *Handle) bool {
			isAwaited := anyOf(j.core.Awaited(), func(other *Handle) bool { return other == h })
			return h.Use != nil && (isAwaited || j.isAtWorkOn(p, h))
		}
		if output == n || !j.makes(p, output) || !anyOf(output.Handles(), isOwn) || !j.mayLeave(output) {
			continue
		}
		if program, t := j.Program(p), j.TargetOf(e); j.birthOf(e).author != program && program.KnowsFirstHand(t) && !program.HasOnlySaved(t) {
			j.consumed.Add(output.Draft().Id, e)
		}
	}
}

// makes counts an archiver that feeds a compressor. Any other program's pipe may only carry its progress.
func (j *Judge) makes(p Process, output Inode) bool {
	feeds := func(h *Handle) bool { return h.Use != nil && slices.Contains(h.Use.Producers(), finished.ID(p)) }
	w := output.Draft()
	return w.Opener == p || slices.Contains(w.writers, p) || anyOf(output.Handles(), feeds) && habits.Archives.Of(j.statusOf(p).Command.Name)
}

var (
	lockExtension = regexp.MustCompile(`(?i)(^|[.])(pid|lock|lck)(file)?([.][0-9]+)?$`)
	lockWord      = regexp.MustCompile(`(?i)(^|[._-])(pid|lock|lck|running)(file)?$`)
)

// onlyShowsItRuns reports a lock or a pid file, into which no input goes. The less its name says so, the more its text must.
func (j *Judge) onlyShowsItRuns(h *Handle) bool {
	var start [256]byte
	size, name := h.Inode.Bytes().Size(), j.entryOf(h.Inode).GetPlace().GetName()
	if size > int64(len(start)) {
		return false
	}
	read, _ := j.localBytes(h.Inode).ReadAt(start[:size], 0)
	return lockExtension.Match(name) || size == 0 && lockWord.Match(name) || string(bytes.TrimSpace(start[:read])) == fmt.Sprint(h.Opener)
}

// isAtWorkOn leaves out an open file that its program only keeps beside its outputs, such as a list of them.
func (j *Judge) isAtWorkOn(p Process, h *Handle) bool {
	own, _ := j.lastOutputs.Peek(p)
	openers, _ := j.lastOutputs.Peek(h.Opener)
	return h.Use.opened >= max(own, openers) && h.Flags&os.O_APPEND == 0 && j.mayProveUnfinished(h.Inode) && h.Use.FollowsItsInput(j.describeSave(h)) &&
		!j.onlyShowsItRuns(h)
}

// keepConsumed runs as soon as a handle has been judged, since the deletions may not have left yet.
func (j *Judge) keepConsumed(h *Handle) {
	if w := h.Inode.Draft(); w.isUnfinished() {
		j.consumed.Judge(w.Id, false, j.core.UndoDeletion)
	}
}

// MayBeOwnStump reports an awaited handle of the file that its program is about to delete, unless that was an edit:
// a tool that cleans up after a failure has neither read its output nor saved it before, nor used several handles.
func (j *Judge) MayBeOwnStump(h *Handle, e tree.File) bool {
	n, w := h.Inode, h.Inode.Draft()
	return w != nil && !w.Synced && !w.BuiltOn && countNames(n) == 1 && j.entryOf(n).Key == e.Key && !h.Use.program.Edits(j.TargetOf(e))
}

// DropStump keeps what such a handle wrote out of history. It may be a mere lock, which stands in for nothing.
func (h *Handle) DropStump() {
	w := h.Inode.Draft()
	w.Ended = w.Ended.Worse(held.Deleted)
}
