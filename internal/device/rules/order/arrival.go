package order

import (
	"bytes"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

// MayGoBack reports whether a device that is offline gives up a revision whose bytes are still coming, for the
// file's last whole one, or for no file if it is new. Not once a program has opened a newer one: it may
// not be shown less than it has seen. Reads of what is missing then fail until the device connects.
// A move or a touch made here is no obstacle once it is an op.
func MayGoBack(e *entry.Entry) bool {
	return e.Saved.GetComing() && !e.LastKept().GetPartial() && e.OpenedNs == 0 && e.Draft == nil && e.Agreed != nil && !e.Vacated() && !e.AttributesUnsent
}

// MayComeAgain reports whether a copy whose bytes a crash took is a download that its name shows, with no work on top of it.
func MayComeAgain(e *entry.Entry, gone *entry.Stored) bool {
	return gone == e.Saved && gone.CtimeNs == 0 && e.Place != nil && e.Agreed != nil && e.Draft == nil && e.Unsent == nil && e.Link == 0 && !e.OnlyCopy
}

// NoteOpened hears that a program has opened a revision whose bytes had yet to come.
func NoteOpened(e *entry.Entry, opened *entry.Stored) {
	if whole := e.LastWhole(); whole == nil || whole.ArrivedNs < opened.ArrivedNs { // They may have come while the open waited.
		e.OpenedNs = max(e.OpenedNs, opened.ArrivedNs)
	}
}

// NoteWhole takes the bytes of a revision that was replaced while they came. Without it, a
// file that changes faster than it downloads would stay as it was for whoever goes offline.
func NoteWhole(e *entry.Entry, whole *entry.Stored, at *wire.Place) {
	if !at.EqualVT(e.Place) {
		whole.Place = at
	}
	if e.Earlier = append(e.Earlier, whole); whole.ArrivedNs >= e.OpenedNs {
		e.OpenedNs = 0
	}
}

// NoteMoved runs before sync moves an entry. Its new name never had the earlier revisions, so they go back with this one.
func NoteMoved(e *entry.Entry) {
	for _, earlier := range e.Earlier {
		if earlier.Place == nil && e.Saved.GetCtimeNs() == 0 && !entry.SameContent(earlier.Content, e.Saved.GetContent()) {
			earlier.Place = e.Place
		}
	}
}

// Review follows every change to an entry. To link a revision here, or save it under another name, is to have opened it.
func Review(e *entry.Entry) {
	if e.Vacated() { // A name that was given here stays.
		for _, earlier := range e.Earlier {
			earlier.Place = nil
		}
	}
	switch {
	case !e.Saved.GetComing():
		e.OpenedNs = 0
	case e.Unsent != nil || e.Link != 0:
		NoteOpened(e, e.Saved)
	}
}

// OnlyEdit reports whether a file's queued ops leave its name alone, so that a colleague's move need not wait for them.
func OnlyEdit[Op any](queue []Op, op func(Op) *wire.Op) bool {
	return !slices.ContainsFunc(queue, func(o Op) bool { return op(o).Verb != wire.Op_WRITE && op(o).Verb != wire.Op_SET_ATTRIBUTES })
}

// Continue reports whether a file's queued ops are edits, each of the one before, back to an op that has been answered.
// If that went to a conflict copy, they will too. They are then the copy's, and the winner need not wait for them.
func Continue[Op any](answered *wire.Op, queue []Op, op func(Op) *wire.Op) bool {
	return len(queue) > 0 && bytes.Equal(op(queue[0]).Parent, answered.Id) && Chain(queue, op) && OnlyEdit(queue, op)
}

// AccountsFor reports whether a revision is an op's own or its parent, or a touch or a move of either.
func AccountsFor(op *wire.Op, replaces *wire.Content, revision *wire.Revision) bool {
	holds := func(content *wire.Content) bool {
		return content != nil && !revision.Deleted && entry.SameContent(content, revision.Content)
	}
	return bytes.Equal(revision.Id, op.Id) || bytes.Equal(revision.Id, op.Parent) ||
		!revision.Deleted && bytes.Equal(revision.ContentId, op.Parent) || holds(op.Content) || holds(replaces)
}

// LastRun returns the parent of a file's last run of queued saves, each of the one before, and the id of the last.
func LastRun[Op any](queue []Op, op func(Op) *wire.Op) (start, end []byte) {
	for _, o := range queue {
		if save := op(o); save.Content != nil {
			if !bytes.Equal(save.Parent, end) {
				start = save.Parent
			}
			end = save.Id
		}
	}
	return start, end
}

// Chain reports whether each of a file's queued ops follows the one before.
func Chain[Op any](queue []Op, op func(Op) *wire.Op) bool {
	for i := 1; i < len(queue); i++ {
		if !bytes.Equal(op(queue[i]).Parent, op(queue[i-1]).Id) {
			return false
		}
	}
	return true
}
