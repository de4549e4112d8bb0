package transfers

import (
	"encoding/binary"
	"iter"
	"slices"

	"vouch/internal/device/index"
	"vouch/internal/device/report"
	"vouch/internal/device/rulebook"
	"vouch/internal/device/tree"
)

// Owed lists the files on demand that were moved or linked to an ignored place. Their bytes are only on the servers,
// which are about to stop keeping them. So they are fetched, whatever the budget.
type Owed struct {
	*Set
	Index *index.Index
	Table tree.Table
}

// Review runs whenever an entry that stays here has changed.
func (o Owed) Review(e tree.File) {
	if e.Saved.GetBody() == 0 {
		return
	}
	row := o.Table.In(e.Folder, e.Saved.Body, e.ID)
	if !e.IsOwed() {
		tree.SetRow(o.Index, row, nil)
		return
	}
	if tree.SetRow(o.Index, row, tree.Present); e.Saved.Coming {
		o.Core.ExpectNothing(e.Key)
	}
	if o.stalled[e.Key] == nil {
		o.Want(e.Key, e.Saved.Content)
	}
}

// AreComing reports whether any of a folder's is being fetched.
func (o Owed) AreComing(f *tree.Folder) bool {
	for e := range o.All(f) {
		if o.filling(e.Key) {
			return true
		}
	}
	return false
}

// All yields the entries that are still to be fetched: all of a folder's, or those of one body.
func (o Owed) All(f *tree.Folder, body ...uint64) iter.Seq[tree.File] {
	return func(yield func(tree.File) bool) {
		prefix := o.Table.In(f, body...)
		for row := range o.Index.From(prefix, prefix) {
			if e := o.Core.Get(f.Key(tree.LastPart(row))); e.IsOwed() && e.Saved.Body == binary.BigEndian.Uint64(row[len(row)-16:]) && !yield(e) {
				return
			}
		}
	}
}

// Resume runs at the start. Earlier releases kept no list, so it looks at every file that might belong on it.
func (o Owed) Resume(f *tree.Folder) {
	listed := slices.Collect(o.All(f))
	tree.DeleteAll(o.Index, o.Table.In(f))
	for _, e := range listed {
		o.Review(e)
	}
	if o.Space.HasEvicted(f) {
		o.Core.Review(func() { o.Core.EachBusy(f, o.Review) })
	}
}

// Report names them.
func (o Owed) Report(s *report.Status, f *tree.Folder) {
	count := 0
	for e := range o.All(f) {
		if count++; count > rulebook.MaxListed {
			break
		}
		if !o.isGone(e.Key) {
			s.Add(o.Core.Path(e), "it is ignored, but is not yet all on this device. Until it is, others keep the file that it came from")
		}
	}
}
