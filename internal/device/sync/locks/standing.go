package locks

import (
	"cmp"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/plan"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Standing is that of Files.
func (g *Guard) Standing(subject File) (s Standing) {
	f := tree.FolderWithID(g.core, subject.Folder)
	s.Path, s.Lock, s.Deferred = tree.PathAt(g.core, f, subject.Place), g.Table(f).Of(subject.ID, subject.Place), g.core.Deferral(f).Last().GetMessage()
	if s.ReadOnly = !f.Writer; subject.ID == 0 {
		for name, lock := range g.Table(f).byPlace[subject.Place.GetDirectory()] {
			if g.isForeign(lock) && name != string(subject.Place.Name) && plan.Alike(name, string(subject.Place.Name)) {
				s.Alike = lock
			}
		}
	}
	s.Unsent = g.core.IsQueued(f.Key(subject.ID)) || g.core.IsQueued(f.Key(s.Lock.GetFile())) // A deletion outlives its entry.
	for _, found := range g.FilesOf(f, subject.ID, subject.Place) {
		e := g.core.Get(f.Key(found.ID))
		if e.Exists() && !s.Exists {
			s.Path, s.Exists, s.Known, s.Lock = g.core.Path(e), true, e.Alive(), cmp.Or(s.Lock, g.Table(f).At(e.Place))
			s.Moving = g.hasUnsentPath(e)
		}
		s.Open = s.Open || g.core.IsOpenForWriting(e.Key)
		s.Drafted = s.Drafted || e.Draft != nil || g.core.NeedsJournal(e) || s.Open && g.core.IsInTransaction(e)
		s.Unsent = s.Unsent || g.core.IsQueued(e.Key) || !e.Ignored && e.Refused == "" && (e.Unsent != nil || e.AttributesUnsent || e.Vacated())
		s.Behind = s.Behind || g.core.IsBehind(e.Key) && !ShowsNewestContent(e)
	}
	return s
}

// ShowsNewestContent reports whether work that begins now builds on the last save, wherever the file is and whatever its attributes.
func ShowsNewestContent(e tree.File) bool {
	return e.Exists() && e.Alive() && e.Agreed != nil && e.Saved != nil && entry.SameContent(e.Saved.Content, e.Remote.Content)
}

// hasUnsentPath reports whether a file has its path only by a move, of it or of a directory above it, that the servers have yet to get.
func (g *Guard) hasUnsentPath(e tree.File) bool {
	for depth := 0; e.Exists() && !e.IsRoot() && depth <= wire.MaxDepth; depth, e = depth+1, tree.Parent(g.core, e) {
		if e.Vacated() || g.core.HasOp(e.Key, func(o tree.Op) bool { return o.Op.Verb == wire.Op_MOVE }) {
			return true
		}
	}
	return false
}
