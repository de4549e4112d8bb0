package resend

import (
	"vouch/internal/wire"
)

// Authors send again in any order, and one that was away never heard of a deletion that followed its work.
// That work is sent all the same, so that history has it. Whoever deleted the file then does so once more.

// outlasted reports a colleague's revision that only repeats what this device's deletion came after.
func (w Work) outlasted(r *wire.Revision) bool {
	n := len(w.Ops)
	return n > 0 && w.Ops[n-1].Verb == wire.Op_DELETE && !r.Deleted && r.First.Precedes(w.Ops[n-1].First.Wire())
}

// undeleted forgets a last deletion that somebody undid, so that it outlasts nothing.
func (w Work) undeleted() Work {
	if n := len(w.Ops); n > 0 && w.Ops[n-1].Verb == wire.Op_DELETE {
		w.Deleted, w.Ops = false, w.Ops[:n-1]
	}
	return w
}

// DeleteAgain returns the step that answers a revision, if it calls for one. queued is the file's deletion, if that has yet to be answered.
func (w Work) DeleteAgain(r *wire.Revision, queued *wire.Op) (Step, bool) {
	if queued.GetFirst().GetUnsent() {
		w = w.Deleting(queued, r.Seq, r.TimeNs)
	}
	if !w.outlasted(r) || r.Kind == wire.Kind_DIRECTORY { // Its files may yet follow.
		return Step{}, false
	}
	p, was := planner{}, w.Ops[len(w.Ops)-1]
	p.step(&change{File: &File{ID: r.File, Work: w, base: r, head: r}, at: r.Place}, was, r.Place, opID(append(was.Revision[:], r.Id...), lastStep))
	return p.Steps[0], true
}

// Supersedes reports whether an op is a deletion, from a lost history, whose author had seen a revision that both histories have.
func Supersedes(op *wire.Op, r *wire.Revision, parting uint64) bool {
	return op.Verb == wire.Op_DELETE && op.First.GetUnsent() && op.File == r.File && r.Seq < min(parting, op.First.Seq)
}

// findCarriers notes the directories whose moves may have undone a colleague's deletion. They must do so again.
func (p *planner) findCarriers() {
	p.carriers = map[uint64]bool{}
	for _, c := range p.all {
		at := c.base.GetPlace()
		for _, op := range c.lostOps() {
			if op.Verb == wire.Op_MOVE && op.Place.EqualVT(at) {
				for above := at.Directory; above > wire.RootDirectory && !p.carriers[above]; above = p.tree.Directory(above).GetPlace().GetDirectory() {
					p.carriers[above] = true
				}
			}
			at = op.Place
		}
	}
}

// BlocksOf takes the files that this device's work replaces or deletes. Their content may only have moved, as by a rename over another file.
func BlocksOf(heads []*wire.Revision) map[wire.Hash]bool {
	blocks := map[wire.Hash]bool{}
	for _, head := range heads {
		for _, hash := range wire.SplitHashes(head.Content.GetHashes()) {
			blocks[hash] = true
		}
	}
	return blocks
}
