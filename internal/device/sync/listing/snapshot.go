package listing

import (
	"context"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/order"
	"vouch/internal/device/sync/losthistory"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Snapshot is one that is being taken.
type Snapshot struct {
	l        *Lister
	f        *tree.Folder
	first    *wire.SnapshotReply
	next     losthistory.Pages
	isNarrow bool
}

// BeginSnapshot takes its first page. A folder of which nothing is known may become sparse. The core is unlocked.
func (l *Lister) BeginSnapshot(f *tree.Folder, first *wire.SnapshotReply, next losthistory.Pages) *Snapshot {
	s, becomesSparse := &Snapshot{l: l, f: f, first: first, next: next}, false
	isNew := func() bool {
		for range l.Core.IDs(f, wire.RootDirectory+1) {
			return false
		}
		return f.Unlisted
	}
	l.Core.Locked(func() {
		isLarge := first.Files > SparseFiles && (!f.Rebuilding || !l.wouldList(f, first.Files, first.FileBytes)) // A rebuild awaits all that is wanted.
		s.isNarrow, becomesSparse = l.IsSparse(f), l.Remote != nil && isLarge && isNew()
	})
	if s.isNarrow || !becomesSparse {
		return s
	}
	ctx, cancel := context.WithTimeout(l.Core.Context(), patience)
	defer cancel()
	_, err := l.Remote.Past(ctx, &wire.PastRequest{Folder: f.Id, At: first.Cursor}) // A gateway of the last release has no such call.
	l.Core.Locked(func() {
		if s.isNarrow = err == nil && isNew(); s.isNarrow {
			l.Index.Put(l.Table.In(f, 0), slices.Concat(tree.EncodeCount(first.Files), tree.EncodeCount(first.FileBytes), tree.EncodeCount(first.Cursor.GetSeq())))
			delete(l.folders, f)
			l.setState(f.Root(), closed)
		}
	})
	return s
}

// EachPage reads them all. The core is unlocked.
func (s *Snapshot) EachPage(visit func(*wire.SnapshotReply) error) error {
	return s.eachPage(nil, visit)
}

func (s *Snapshot) eachPage(worked []uint64, visit func(*wire.SnapshotReply) error) error {
	if s.isNarrow {
		return s.l.readNarrow(s.f, s.first.Cursor, worked, visit)
	}
	return s.next.Each(s.first, visit)
}

// Take puts every page in the remote tree, and deletes there what none had. The folder has no cursor, so it learns no name meanwhile. The core is unlocked.
func (s *Snapshot) Take(across *losthistory.Crossing) error {
	core := s.l.Core
	take := func(revisions []*wire.Revision, err error) error {
		if err == nil {
			core.NoteProgress()
			tree.InChunks(core, revisions, func(r *wire.Revision) {
				if s.isNews(r) {
					core.Take(s.f, r)
				}
			})
		}
		return err
	}
	var living order.Living
	var directories order.Directories
	var worked []uint64
	if across.Diverged && s.isNarrow {
		core.Locked(func() { worked = across.Worked() })
	}
	if err := s.eachPage(worked, func(page *wire.SnapshotReply) error {
		living.Add(page.Revisions)
		revisions, err := across.Page(page.Revisions)
		return take(directories.Pass(revisions, len(page.NextPage) == 0), err)
	}); err != nil {
		return err
	}
	var deletions []*wire.Revision
	core.Skim(s.f, func(id uint64, _ entry.Plain) bool { return living.Lacks(id) }, func(e tree.File) {
		if living.Lacks(e.ID) && e.Alive() {
			deletions = append(deletions, &wire.Revision{Seq: s.first.Cursor.GetSeq(), Id: e.Remote.Id, File: e.ID, Kind: e.Kind, Place: e.Remote.Place, Deleted: true})
		}
	})
	err := take(across.End(deletions))
	if err == nil {
		s.end()
	}
	return err
}

// isNews reports a revision that is to be taken, and readies for it.
func (s *Snapshot) isNews(r *wire.Revision) bool {
	if e := s.l.Core.Get(s.f.Key(r.File)); e.Entry != nil {
		return !e.Alive() || r.Deleted || !losthistory.SameRevision(e.Remote, r)
	} else if s.l.IsSparse(s.f) {
		s.l.introduce(s.f, r)
	}
	return true
}

func (s *Snapshot) end() {
	s.l.Core.Locked(func() {
		if sparse := s.l.sparse(s.f); sparse != nil {
			sparse.snapshots, sparse.behind = sparse.snapshots+1, 0
			sparse.absent.Purge()
			s.l.Rescan()
		}
	})
}

func (l *Lister) makeWhole(f *tree.Folder) {
	l.Index.Delete(l.Table.In(f, 0))
	delete(l.folders, f)
}
