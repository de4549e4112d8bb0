package status

import (
	"bytes"
	"slices"
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
)

// unsent is the row of a copy that the servers do not have yet. Format 6 wrote tree.Present for all.
var unsent = []byte{2}

// Changed keeps the list of conflict copies. Once the servers have one, its row has three words: the content that it lost to, if that is known,
// the colleague's content that the original was built on here, and 1 if the copy came from another device.
func (r *Reporter) Changed(change tree.Change) {
	e := change.After
	was, is := entry.IsConflict(change.Before), entry.IsConflict(e.Entry)
	if !was && !is {
		return
	}
	switch key := r.cfg.Tables.Conflict.In(e.Folder, e.ID); {
	case !is:
		r.cfg.Index.Delete(key)
	case len(r.cfg.Index.Get(key)) > len(tree.Present):
	case e.Remote == nil:
		tree.SetRow(r.cfg.Index, key, unsent)
	default:
		original, foreign := r.core.Get(e.Folder.Key(e.ConflictOf)), uint64(0)
		if e.Remote.Device != r.cfg.Device && !r.core.HasWritten(e.Key) {
			foreign = 1
		}
		lostTo, builtOn := entry.SumOf(original.GetRemote().GetContent()), entry.VersionOf(original.GetSaved()).Theirs
		if e.Folder.Rebuilding || bytes.Equal(r.cfg.Index.Get(key), tree.Present) {
			lostTo, builtOn = 0, 0
		}
		r.cfg.Index.Put(key, slices.Concat(tree.EncodeCount(uint64(lostTo)), tree.EncodeCount(uint64(builtOn)), tree.EncodeCount(foreign)))
	}
}

// word returns zero for a row that has none.
func (r *Reporter) word(copied tree.File, i int) uint64 {
	row := r.cfg.Index.Get(r.cfg.Tables.Conflict.In(copied.Folder, copied.ID))
	return tree.DecodeCount(row[min(len(row), 8*i):min(len(row), 8*i+8)])
}

// IsOwnCopy reports a conflict copy that this device's save made, and that holds no colleague's. Moving one, or changing its mode, does not make it so.
func (r *Reporter) IsOwnCopy(copied tree.File) bool {
	return copied.Remote == nil && !copied.Saved.GetForeign() || r.core.HasWritten(copied.Key) && r.word(copied, 2) == 0
}

// MayBeOvertaken reports one whose original holds a colleague's save that is not known to be the one which it lost to.
func (r *Reporter) MayBeOvertaken(copied tree.File) bool {
	theirs := entry.VersionOf(r.core.Get(copied.Folder.Key(copied.ConflictOf)).GetSaved()).Theirs
	return copied.Remote != nil && theirs != 0 && !theirs.Is(seen.Sum(r.word(copied, 0))) && uint64(theirs) != r.word(copied, 1)
}

// ConflictCopies leaves out what earlier releases listed for the word in its name.
func (r *Reporter) ConflictCopies(f *tree.Folder) (copies []tree.File) {
	for _, id := range tree.LastParts(r.cfg.Index, r.cfg.Tables.Conflict.In(f)) {
		if e := r.core.Get(f.Key(id)); e.Entry != nil && entry.IsConflict(e.Entry) {
			copies = append(copies, e)
		}
	}
	return copies
}

// Conflicts lists the conflict copies. One stops being listed when it is deleted or given a name of its own.
func (q Questions) Conflicts() []report.Conflict {
	core, conflicts := q.r.core, []report.Conflict{}
	core.Locked(func() {
		for _, f := range core.Folders() {
			for _, e := range q.r.ConflictCopies(f) {
				conflict := report.Conflict{Path: core.Path(e), Own: q.r.IsOwnCopy(e), IsOvertaken: q.r.MayBeOvertaken(e) && q.r.word(e, 0) != 0}
				if original := core.Get(f.Key(e.ConflictOf)); original.Exists() {
					conflict.Original = core.Path(original)
					conflict.Tag = report.TagOf(report.InConflict, e.ID, entry.KeyOf(e.Saved.GetContent()), conflict.Original, entry.KeyOf(original.Saved.GetContent()))
				}
				conflicts = append(conflicts, conflict)
			}
		}
	})
	slices.SortFunc(conflicts, func(a, b report.Conflict) int { return strings.Compare(a.Path, b.Path) })
	return conflicts
}
