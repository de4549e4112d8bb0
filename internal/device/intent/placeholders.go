package intent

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
