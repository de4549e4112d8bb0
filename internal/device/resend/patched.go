package resend

import "vouch/internal/wire"

// A colleague who edits a file on demand holds only the blocks that they changed, and cannot send it again
// without those of the save beneath. So the author of that save sends it too, with the edits on it.

// Patched returns what to remember of a colleague's revision that keeps blocks of this device's last save.
func Patched(r *wire.Revision) Work {
	return Work{Summary: Summary{Seq: r.Seq, TimeNs: r.TimeNs, Content: contentSum(r)}}
}

// asPatched returns a file whose last save has the edits, unless somebody has sent the file already.
func (f File) asPatched() *File {
	_, lost := f.lostOps().Last(wire.Op_CREATE, wire.Op_WRITE)
	if lost && f.Patched.Seq > f.Work.WroteSeq && f.Patched.Wrote(f.Last.GetContent()) && f.head.GetContent().EqualVT(f.Base()) {
		f.Work.Content = f.Patched.Content
	}
	return &f
}
