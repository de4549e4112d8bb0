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
	isSifted bool // Something has been left out.
}

// BeginSnapshot takes its first page. It empties that if the folder is to be joined sparse. The core is unlocked.
func (l *Lister) BeginSnapshot(f *tree.Folder, first *wire.SnapshotReply) *Snapshot {
	s := &Snapshot{l: l, f: f}
	isNew := func() bool {
		for range l.Core.IDs(f, wire.RootDirectory+1) {
			return false
		}
		return f.Unlisted && !f.Rebuilding
	}
	if l.Core.Locked(func() { s.isSifted = l.Remote != nil && first.Files > SparseFiles && isNew() }); !s.isSifted {
		return s
	}
	ctx, cancel := context.WithTimeout(l.Core.Context(), patience)
	defer cancel()
	_, err := l.Remote.Past(ctx, &wire.PastRequest{Folder: f.Id, At: first.Cursor}) // A gateway of the last release has no such call.
	l.Core.Locked(func() {
		if s.isSifted = err == nil && isNew(); s.isSifted {
			first.Revisions, first.NextPage = nil, nil
			l.Index.Put(l.Table.In(f, 0), slices.Concat(tree.EncodeCount(first.Files), tree.EncodeCount(first.FileBytes), tree.EncodeCount(first.Cursor.GetSeq())))
			delete(l.folders, f)
			l.setState(f.Root(), closed)
		}
	})
	return s
}

// Take puts every page in the remote tree, and deletes there what none had. seq is its position. The core is unlocked.
func (s *Snapshot) Take(eachPage func(visit func(*wire.SnapshotReply) error) error, across *losthistory.Crossing, seq uint64) error {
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
	if err := eachPage(func(page *wire.SnapshotReply) error {
		living.Add(page.Revisions)
		revisions, err := across.Page(page.Revisions)
		return take(directories.Pass(revisions, len(page.NextPage) == 0), err)
	}); err != nil {
		return err
	}
	var deletions []*wire.Revision
	core.Skim(s.f, func(id uint64, _ entry.Plain) bool { return living.Lacks(id) }, func(e tree.File) {
		if living.Lacks(e.ID) && e.Alive() {
			deletions = append(deletions, &wire.Revision{Seq: seq, Id: e.Remote.Id, File: e.ID, Kind: e.Kind, Place: e.Remote.Place, Deleted: true})
		}
	})
	err := take(across.End(deletions))
	if err == nil {
		s.end()
	}
	return err
}

// isNews reports a revision that is to be taken, and readies for it. A sparse folder takes every directory, so that the way to
// any known file is known. It takes everything if the disk or the servers' history is in doubt, since any file may settle that.
func (s *Snapshot) isNews(r *wire.Revision) bool {
	l, f := s.l, s.f
	if e := l.Core.Get(f.Key(r.File)); e.Entry != nil {
		return !e.Alive() || r.Deleted || !losthistory.SameRevision(e.Remote, r)
	} else if !l.IsSparse(f) {
		return true
	}
	l.introduce(f, r)
	takes := r.Kind == wire.Kind_DIRECTORY || f.Rebuilding || f.RolledBack || isSettings(r) || l.IsListed(f.Key(r.Place.Directory)) || r.ConflictOf != 0 && l.isKnown(f.Key(r.ConflictOf))
	s.isSifted = s.isSifted || !takes
	return takes
}

// end ends a folder's being sparse if nothing was left out.
func (s *Snapshot) end() {
	l, isWhole := s.l, false
	l.Core.Locked(func() {
		if sparse := l.sparse(s.f); sparse != nil {
			sparse.snapshots++
			sparse.absent.Purge()
			if isWhole = !s.isSifted; isWhole {
				l.makeWhole(s.f)
			}
		}
	})
	if isWhole {
		tree.InChunks(l.Core, l.unlisted(s.f), func(directory tree.Key) { l.setState(directory, listed) })
	}
}

func (l *Lister) makeWhole(f *tree.Folder) {
	l.Index.Delete(l.Table.In(f, 0))
	delete(l.folders, f)
}
