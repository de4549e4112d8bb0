package folder

import (
	"bytes"
	"cmp"
	"errors"

	"vouch/internal/doubt"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// subject is the file that an op concerns, and what its author knew of it.
type subject struct {
	file  uint64
	head  *wire.Revision // Nil if the folder does not know the file.
	seq   uint64         // The position of the op's parent; zero if unknown.
	basis []byte         // The id of the content that the author had.
}

// stale reports whether content was written that the author has not seen.
func (s subject) stale() bool { return !bytes.Equal(s.basis, s.head.ContentId) }

func (s subject) alive() bool { return s.head != nil && !s.head.Deleted }

func (w *writer) subject(op *wire.Op) subject {
	s := subject{file: op.File, head: w.head(op.File), basis: op.Parent}
	if s.head != nil && bytes.Equal(s.head.Id, op.Parent) {
		s.seq, s.basis = s.head.Seq, s.head.ContentId
	} else if op.Verb == wire.Op_CREATE {
		s.basis = nil
	} else if parent := w.memo(op.Parent); parent != nil && parent.File != 0 {
		s.basis = parent.Basis
		if bytes.Equal(parent.Revision, op.Parent) && !parent.Dropped {
			s.seq = parent.Seq
		}
		if parent.File != op.File {
			s.file, s.head = parent.File, w.head(parent.File)
		}
	}
	if s.head != nil {
		s.file = s.head.File
	}
	if w.format >= formats.ApartFrom && s.file == op.ApartFrom {
		return subject{file: w.unusedFile(op), basis: op.Parent}
	}
	return s
}

func (w *writer) decide(op *wire.Op) *wire.Memo {
	if err := op.Check(); err != nil {
		return &wire.Memo{Result: wire.Outcome_REFUSED, Reason: err.Error()}
	}
	if bytes.Equal(op.Id, op.Parent) {
		return &wire.Memo{Result: wire.Outcome_REFUSED, Reason: "an op cannot be its own parent"}
	}
	if w.changesDoubt(op) && op.Doubt.Save != nil {
		return w.markSave(op)
	}
	s := w.subject(op)
	memo := w.overtaken(op, s)
	if memo != nil {
		return memo
	}
	var err error
	switch lock := w.barrier(op, s); {
	case op.Verb != wire.Op_DELETE && w.wasPurged(s):
		err = w.refusePurged()
	case w.wasUndone():
		err = errors.New(wire.WasUndone)
	case s.head != nil && isDirectory(s.head) != (op.Kind == wire.Kind_DIRECTORY):
		err = errors.New("a file cannot become a directory, nor a directory a file")
	case w.format >= formats.KeptKinds && op.Verb == wire.Op_WRITE && s.head != nil && s.head.Kind != op.Kind && (!s.alive() || !s.stale()):
		err = errors.New("a file cannot become a link, nor a link a file")
	case lock != nil:
		memo = w.turnAway(op, s, lock)
	case op.Verb == wire.Op_CREATE || op.Verb == wire.Op_WRITE:
		memo, err = w.write(op, s)
	case op.Verb == wire.Op_DELETE:
		memo = w.delete(op, s)
	case op.Verb == wire.Op_MOVE:
		memo, err = w.move(op, s)
	case !s.alive():
		memo = w.unchanged(s, wire.Outcome_DROPPED, wire.WasDeleted)
	case s.head.Kind != wire.Kind_FILE && w.crowdsOut(op, s): // Only a file can be marked.
		err = errors.New(crowdedOut)
	default:
		memo = w.setAttributes(op, s)
	}
	if err != nil {
		return w.unchanged(s, wire.Outcome_REFUSED, err.Error())
	}
	return memo
}

// unchanged answers an op that adds no revision. Its author has learnt nothing
// by it, so ops queued behind it keep the same basis.
func (w *writer) unchanged(s subject, result wire.Outcome_Result, reason string) *wire.Memo {
	memo := &wire.Memo{Result: result, File: s.file, Seq: w.folder.Head.Seq, Reason: reason, Basis: s.basis}
	if result == wire.Outcome_MERGED {
		memo.Revision = s.basis
		if s.head != nil {
			memo.Revision = s.head.Id
		}
	}
	return memo
}

func holds(r *wire.Revision, op *wire.Op) bool {
	return r.Kind == op.Kind && r.Content.GetSize() == op.Content.GetSize() &&
		bytes.Equal(r.Content.GetHashes(), op.Content.GetHashes()) &&
		bytes.Equal(r.Content.GetLinkTarget(), op.Content.GetLinkTarget())
}

// merges reports whether a save that lost to a revision is the same save.
func (w *writer) merges(op *wire.Op, winner *wire.Revision) bool {
	return holds(winner, op) && (w.format < formats.ShownCopies || !op.ShownAsCopy)
}

// isApart reports whether an op's device shows it as a new copy beside its file. Ops that follow take them for two files, so they must become two.
func (w *writer) isApart(op *wire.Op, s subject) bool {
	return w.format >= formats.ShownCopies && op.ShownAsCopy && s.head != nil && s.file == w.head(op.File).GetFile()
}

func written(op *wire.Op, file uint64) *wire.Revision {
	r := &wire.Revision{Id: op.Id, File: file, Kind: op.Kind, Attributes: op.Attributes, ContentId: op.Id}
	if !isDirectory(r) {
		r.Content = op.Content
	}
	return r
}

func (w *writer) write(op *wire.Op, s subject) (*wire.Memo, error) {
	switch {
	case !s.alive():
		return w.create(op, s)
	case s.stale() && w.merges(op, s.head), w.format >= formats.SameDirectory && op.Verb == wire.Op_CREATE && isDirectory(s.head):
		return w.merge(op, s.head), nil
	case w.isApart(op, s), s.stale() && !w.missedOnlyMerges(s) && !w.missedOnlyACopy(s), w.standsForCopy(s) && !holds(s.head, op):
		return w.conflictCopy(op, w.unusedFile(op), s.head), nil
	}
	next := written(op, s.file)
	next.Place, next.ConflictOf = s.head.Place, s.head.ConflictOf
	if next.Attributes = w.mergeAttributes(op, s); w.crowdsOut(op, s) {
		w.op = op.CloneVT()
		w.op.Doubt = doubt.With(op.Doubt, crowdedOut)
	}
	switch putsBack := w.format >= formats.PutBack && op.Origin.GetContent() != 0; {
	case putsBack && !holds(s.head, op) && op.Kind == wire.Kind_FILE && w.format >= formats.RewindTimes: // Or what was built from the undone content would pass for newer.
		next.Attributes = withMtime(next.Attributes, w.timeNs)
		return w.add(s.head, next), nil
	case !holds(s.head, op) || putsBack:
	case op.Moved && w.format >= formats.MovedMarks: // It may now be the only copy, so it beats a deletion as a merge does.
		_, before := w.node(s.file)
		defer w.noteEqual(before, s.head, next)
	default:
		next.ContentId = s.head.ContentId // A touch must not turn others' edits into conflicts.
	}
	return w.noteHad(w.add(s.head, next), op.Attributes, next.Attributes), nil
}

// create gives content a place, for a file that is new or was deleted.
func (w *writer) create(op *wire.Op, s subject) (*wire.Memo, error) {
	way, err := w.wayTo(op.Place.Directory)
	if err != nil {
		return nil, err
	}
	if way.passes(s.file) {
		return nil, errors.New("a directory cannot be inside itself")
	}
	if way.depth() >= wire.MaxDepth {
		return nil, errTooDeep
	}
	place := &wire.Place{Directory: w.open(op, way), Name: op.Place.Name}
	rival := w.rival(place)
	if rival == nil && w.isApart(op, s) {
		rival = &wire.Revision{File: s.file, Place: place, Deleted: true}
	} else if rival == nil {
		next := written(op, s.file)
		next.Place = place
		return w.add(s.head, next), nil
	}
	switch {
	case !rival.Deleted && w.merges(op, rival) && w.locksDirectory(rival) == nil:
		if s.head == nil {
			kv.Save(w.tx, w.nodeKey(s.file), &wire.TreeNode{AliasOf: rival.File})
		}
		return w.mergeCopy(op, rival, way), nil
	case s.head == nil:
		return w.conflictCopy(op, s.file, rival), nil
	case isDirectory(s.head): // It keeps its id, which its children name.
		next := written(op, s.file)
		next.Place, next.ConflictOf = w.conflictPlace(place, op.Kind), rival.File
		return asConflict(w.add(s.head, next)), nil
	}
	return w.conflictCopy(op, w.unusedFile(op), rival), nil
}

func (w *writer) conflictCopy(op *wire.Op, file uint64, winner *wire.Revision) *wire.Memo {
	next := written(op, file)
	next.Place, next.ConflictOf = w.conflictPlace(winner.Place, op.Kind), winner.File
	return asConflict(w.add(nil, next))
}

func asConflict(memo *wire.Memo) *wire.Memo {
	memo.Result = wire.Outcome_CONFLICT_COPY
	return memo
}

func (w *writer) unusedFile(op *wire.Op) uint64 {
	for salt := uint64(0); ; salt++ {
		file := wire.CopyID(op.Id, salt)
		if file > wire.RootDirectory && kv.Get(w, w.nodeKey(file)) == nil {
			return file
		}
	}
}

func (w *writer) move(op *wire.Op, s subject) (*wire.Memo, error) {
	var next *wire.Revision
	if s.alive() {
		next = successor(s.head)
	} else if next = w.undeleted(op, s); next == nil {
		return w.unchanged(s, wire.Outcome_DROPPED, wire.WasDeleted), nil
	}
	way, err := w.wayTo(op.Place.Directory)
	if err != nil {
		return nil, err
	}
	if way.passes(s.file) {
		return w.unchanged(s, wire.Outcome_DROPPED, "the directory would be inside itself"), nil
	}
	if w.isRemade(op, s, way) {
		return w.unchanged(s, wire.Outcome_MERGED, ""), nil
	}
	if !w.fits(s.file, wire.MaxDepth-way.depth()-1) {
		return nil, errTooDeep
	}
	next.Place = &wire.Place{Directory: w.open(op, way), Name: op.Place.Name}
	switch rival := w.rival(next.Place); {
	case rival != nil && !rival.Deleted && (rival.File == s.file || !s.alive() && standsIn(rival, s.head, next, op)):
		return w.unchanged(s, wire.Outcome_MERGED, ""), nil
	case rival == nil:
		if !bytes.Equal(next.Place.Name, s.head.Place.Name) {
			next.ConflictOf = 0 // Renaming a conflict copy is choosing to keep it.
		}
		return w.carry(op, s, next), nil
	default:
		next.Place, next.ConflictOf = w.conflictPlace(next.Place, next.Kind), rival.File
		return asConflict(w.carry(op, s, next)), nil
	}
}

func (w *writer) setAttributes(op *wire.Op, s subject) *wire.Memo {
	next := successor(s.head)
	next.Attributes, next.Doubt = w.mergeAttributes(op, s), w.doubtAfter(op, s)
	if w.crowdsOut(op, s) {
		mark := cmp.Or(next.Doubt.CloneVT(), &wire.Doubt{Author: w.device, Replaced: s.head.Device, Before: s.head.Id})
		mark.Reason = doubt.With(mark, crowdedOut).Reason
		next.Doubt = w.withPeople(mark, s.head)
	}
	return w.carry(op, s, next)
}

// carry adds a revision that carries the head's content forward. If the author
// never saw that content, the op and the revision need separate ids: an edit
// on top of the op conflicts, while one on top of the revision does not.
func (w *writer) carry(op *wire.Op, s subject, next *wire.Revision) *wire.Memo {
	had := op.Attributes
	if op.Verb == wire.Op_MOVE {
		had, _ = w.attributesHad(op, s)
	}
	if !s.stale() || !w.tracksContent(next) {
		next.Id = op.Id
		return w.noteHad(w.add(s.head, next), had, next.Attributes)
	}
	memo := w.addDerived(op, s.head, next)
	memo.Basis = s.basis
	return w.noteHad(memo, had, next.Attributes)
}

func (w *writer) delete(op *wire.Op, s subject) *wire.Memo {
	switch {
	case !s.alive():
		return w.unchanged(s, wire.Outcome_MERGED, "")
	case isDirectory(s.head) && !w.empty(s.file):
		return w.unchanged(s, wire.Outcome_DROPPED, "the directory is not empty")
	case w.tracksContent(s.head) && s.stale():
		return w.unchanged(s, wire.Outcome_DROPPED, "the file was edited")
	case w.missedMove(op, s):
		return w.unchanged(s, wire.Outcome_DROPPED, "the file was moved")
	}
	next := successor(s.head)
	next.Id, next.Deleted, next.Content = op.Id, true, nil
	if w.planned(op) { // Its grave has the name that people knew, though the plan may have moved it aside.
		next.Place = &wire.Place{Directory: next.Place.Directory, Name: op.Place.Name}
	}
	return w.add(s.head, next)
}

// successor starts a revision that changes nothing yet.
func successor(r *wire.Revision) *wire.Revision {
	return &wire.Revision{
		File: r.File, Kind: r.Kind, Place: r.Place, Attributes: r.Attributes,
		Content: r.Content, ContentId: r.ContentId, ConflictOf: r.ConflictOf, Doubt: r.Doubt,
	}
}
