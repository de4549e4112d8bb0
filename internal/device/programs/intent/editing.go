package intent

import (
	"bytes"
	"cmp"
	"os"
	"slices"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/tree"
	"vouch/internal/device/vfs"
)

// Describe words an edit for package held.
func (h *Handle) Describe(change Edit) held.Edit {
	kind := held.Allocate
	switch {
	case change.Data != nil:
		kind = held.Write
	case change.Empties:
		kind = held.Empty
	case change.Offset == change.End:
		kind = held.Resize
	}
	return held.Edit{
		Kind: kind, Span: held.Span{Start: change.Offset, End: change.End}, Size: h.Inode.Bytes().Size(),
		ReadWrite: h.Access() == os.O_RDWR, AddsOnly: h.Flags&os.O_APPEND != 0, Continues: h.Wrote, Alone: !h.Wrote && h.Flags&vfs.Reopened == 0 && !isBeingWritten(h.Inode),
	}
}

// Edit runs before each edit, once the draft is there, and reports whether the index must learn of it.
// p is zero for mapped pages. journals adds what the databases beside the file say.
func (j *Judge) Edit(p Process, h *Handle, change Edit, journals func(held.Edit) held.Edit) (changed bool) {
	w := h.Inode.Draft()
	if !change.Empties {
		j.noteWrite(p, h, change.Data)
	}
	if w.Changes == 0 && w.Held == "" && w.LastUse == nil {
		w.untouched = j.savedSize(h.Inode)
	}
	w.untouched = min(w.untouched, change.Offset)
	described := h.Describe(change)
	if h.Use != nil {
		w.LastUse = h.Use
		if described.Writer = h.Use.Writer(finished.ID(p)); h.Use.byIgnoredName {
			described.Writer += "/ignored" // So that its append by the other name releases nothing.
		}
	}
	w.Plain = w.Plain || p != 0 && change.Data != nil
	w.Opener, h.written = h.Opener, h.written.With(described.Span)
	changed = w.NoteEdit(journals(described))
	w.Failure = cmp.Or(w.Failure, h.failed)
	private := j.editsPrivately(p, h.Inode)
	if changed = j.judgeEdit(p, h, change) || changed; private != IsPrivate(w.Parent) {
		w.Parent, changed = parentFor(private, w.Parent), true
	}
	w.noteRepeated(change)
	w.Patch.noteLater(p, h, change)
	h.noteWriter(p)
	return changed
}

// noteWrite follows each change but one that empties the file. The kernel sends mapped pages through any of the handles.
func (j *Judge) noteWrite(p Process, h *Handle, data []byte) {
	if p != 0 && h.Use != nil {
		if w := h.Inode.Draft(); w.BegunBy == 0 && w.Held == "" {
			w.BegunBy = j.Program(p).Started()
		}
		h.Use.Wrote(finished.ID(p), data)
		j.passOnIntake(p, h)
		return
	}
	mappable := slices.DeleteFunc(slices.Collect(h.Inode.Handles()), func(other *Handle) bool { return other.Access() != os.O_RDWR })
	alone := !slices.ContainsFunc(mappable, func(other *Handle) bool { return other.Opener != mappable[0].Opener })
	for _, other := range mappable {
		other.Use.WroteMapped(alone, j.cfg.Stopwatch())
	}
}

func (h *Handle) noteWriter(p Process) {
	w := h.Inode.Draft()
	if h.Wrote, h.closed = true, false; p == 0 {
		w.Mapped = true
	} else if !slices.Contains(w.writers, p) {
		w.writers = append(w.writers, p)
	}
}

// DismissOtherWriters runs as a handle empties the file. Nothing is left of what other programs wrote, so they have no part in this save until they write again.
func (h *Handle) DismissOtherWriters() {
	for other := range h.Inode.Handles() {
		if other.Wrote && other.Opener != h.Opener && !h.Inode.Draft().Mapped {
			other.Restart()
		}
	}
}

// The kernel splits a large write. If a later piece fails, the program gets a short count and no error,
// and writes the rest again. So a failed write spoils a save only until the very same bytes have been written.

// maxRefused failed writes of one draft are kept, each of a mebibyte at most. One more spoils it for good.
const maxRefused = 16

// refusedWrite is what a draft still lacks of one.
type refusedWrite struct {
	offset int64
	data   []byte
	reason string
}

func failedWrite(err error) string { return "a write failed: " + err.Error() }

// FailEdit spoils the save that an edit belonged to.
func (w *Draft) FailEdit(change Edit, err error) {
	if len(change.Data) == 0 || len(w.refused) == maxRefused {
		w.Failure = cmp.Or(w.Failure, failedWrite(err))
	} else {
		w.refused = append(w.refused, refusedWrite{change.Offset, bytes.Clone(change.Data), failedWrite(err)})
	}
}

// FailEdit spoils the handle's next save, since no draft could be started.
func (h *Handle) FailEdit(err error) { h.failed = cmp.Or(h.failed, failedWrite(err)) }

func (w *Draft) noteRepeated(change Edit) {
	for i := range w.refused {
		r := &w.refused[i]
		if skip := r.offset - change.Offset; skip >= 0 && skip < int64(len(change.Data)) {
			again := change.Data[skip:min(int64(len(change.Data)), skip+int64(len(r.data)))]
			if rest, same := bytes.CutPrefix(r.data, again); same {
				r.offset, r.data = r.offset+int64(len(again)), rest
			}
		}
	}
	w.refused = slices.DeleteFunc(w.refused, func(r refusedWrite) bool { return len(r.data) == 0 })
}

// endRefused runs once nobody is left to repeat them.
func (w *Draft) endRefused() {
	if w.Failure == "" && len(w.refused) > 0 {
		w.Failure = w.refused[0].reason
	}
	w.refused = nil
}

// IsOpenToOthers is as in moving.Moves. A run that is unknown may be any.
func (j *Judge) IsOpenToOthers(k tree.Key, run uint64) bool {
	n := j.core.InodeOf(k)
	isOpen := func(h *Handle) bool { return h.Wrote && !h.closed }
	return run != 0 && n != nil && n.Draft() != nil && anyOf(n.Handles(), isOpen) && !slices.ContainsFunc(n.Draft().writers, func(p Process) bool {
		writer := j.Program(p).Run()
		return writer == 0 || writer == run
	})
}
