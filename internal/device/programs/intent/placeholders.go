package intent

import (
	"os"

	"vouch/internal/device/rules/settle"
	"vouch/internal/device/tree"
)

// unfilled is the reason to mark an empty file that has left ahead of its bytes.
const unfilled = "it is empty, and the program that made it did not finish filling it"

// judgePlaceholder runs at the verdict on an inode's draft.
func (j *Judge) judgePlaceholder(n Inode) {
	w, e := n.Draft(), j.entryOf(n)
	if !w.isUnfinished() || e.GetSaved() == nil || j.savedSize(n) > 0 || e.Saved.Beginning || e.Saved.Foreign || n.Bytes() == nil || n.Bytes().Size() == 0 {
		return
	}
	if w.LastUse == nil || w.LastUse.program.HasOnlySaved(j.TargetOf(e)) { // A crash leaves no telling who made it.
		j.core.Marker(n)(unfilled, true)
	}
}

// AwaitsLastStep reports a temporary file that a program has open to add to, though it has yet to write. Its save is only a beginning.
func (j *Judge) AwaitsLastStep(e tree.File) bool {
	n := j.core.InodeOf(e.Key)
	return n != nil && n.Draft() == nil && settle.IsTemporary(string(e.Place.Name)) &&
		anyOf(n.Handles(), func(h *Handle) bool { return h.Writable() && h.Flags&os.O_APPEND != 0 && !h.Flushed })
}
