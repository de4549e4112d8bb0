package ignorefiles

import (
	"cmp"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Match says which rules would match an entry at a place.
func (b *Book) Match(e tree.File, place *wire.Place) sharing.Match {
	return b.matchAt(e.Folder, place, e.IsDir())
}

// Ignores reports whether the current rules would.
func (b *Book) Ignores(e tree.File, place *wire.Place) bool {
	return b.Match(e, place) == sharing.Current
}

// matchAt lets a subdirectory's rules add to those above it, but bring nothing back. A likely secret counts as one whose rule is missing.
func (b *Book) matchAt(f *tree.Folder, place *wire.Place, isDir bool) (match sharing.Match) {
	for r, path := range b.above(f, place) {
		if match = max(match, r.rules.At(b.now()).Match(path, isDir)); r.rivals.match(path, isDir) && b.hasReadRivals(r) || r.isTop() && sharing.LooksSecret(path, isDir) {
			match = max(match, sharing.Missing)
		}
		if b.also != nil && r.isTop() && b.also(path, isDir) {
			return sharing.Current
		}
	}
	return match
}

func (b *Book) matchAllIn(directory tree.File) sharing.Match {
	return b.matchAt(directory.Folder, tree.PlaceIn(directory.ID, sharing.AnyName), false)
}

// LooksSecret goes by an entry's path.
func (b *Book) LooksSecret(e tree.File) bool {
	return sharing.LooksSecret(b.core.PathWithin(e.Folder, e.Place), e.IsDir())
}

// SoundsPrivate goes by a file's name and its directory's.
func (b *Book) SoundsPrivate(e tree.File) bool {
	return e.Kind == wire.Kind_FILE && !IsFileAt(e.Place) && sharing.SoundsPrivate(string(tree.Parent(b.core, e).GetPlace().GetName()), string(e.Place.Name))
}

// IsRuledOut reports an entry that the servers lack, and that the current rules match.
func (b *Book) IsRuledOut(e tree.File) bool {
	return e.Agreed == nil && !e.IsRoot() && b.Ignores(e, e.Place)
}

// judge takes an entry that has a name, and that the servers lack.
func (b *Book) judge(e tree.File) sharing.Verdict {
	f, name := e.Folder, string(e.Place.Name)
	parent, namesake := tree.Parent(b.core, e), tree.File{}
	if original := cmp.Or(sharing.Original(name), sharing.Stem(name)); original != "" {
		namesake = b.core.At(f, tree.PlaceIn(e.Place.Directory, original))
	}
	match := b.Match(e, e.Place)
	if e.Intended != nil {
		match = max(match, b.Match(e, e.Intended))
	}
	if stage := parent.GetPlace(); habits.IsStage(string(stage.GetName())) {
		match = max(match, b.Match(e, tree.PlaceIn(stage.Directory, name)))
	}
	unread := b.unreadAbove(e) != nil
	if !unread {
		b.reviewOpenings()
	}
	return sharing.Judge(sharing.Facts{
		Match:     match,
		Continues: e.Sharing == entry.Sharing_CONTINUED && e.Intended != nil,
		Accepted:  e.Sharing == entry.Sharing_ACCEPTED || e.Sharing == entry.Sharing_PARTLY_ACCEPTED,
		OnceIgnored: e.OnceIgnored() || parent.OnceIgnored() && (parent.Ignored || b.matchAllIn(parent) != sharing.Current) ||
			b.WasPrivateName(f, e.Place) || (namesake.OnceIgnored() || !unread && b.isAboutToStay(namesake)) && (!namesake.IsDir() || sharing.Original(name) != "") ||
			b.core.ComesOfPrivate(e, namesake.Entry != nil) || !unread && b.comesFromKeptPath(e),
		RulesUnread: unread,
	})
}

// isAboutToStay reports an entry that has waited for rules which keep it, and has yet to be judged again.
func (b *Book) isAboutToStay(e tree.File) bool {
	if !e.Exists() || e.Agreed != nil || e.Sharing != entry.Sharing_POSTPONED {
		return false
	}
	judged := b.judge(e)
	return judged == sharing.Ignore || judged == sharing.Unshared
}

// cannotLeave gives the reasons for staying here that have nothing to do with the rules.
func (b *Book) cannotLeave(e tree.File) bool {
	parent := tree.Parent(b.core, e)
	return b.core.IsCompanion(e.Key) || parent.Ignored || parent.Refused != ""
}

// Keeps reports whether an entry that the servers lack stays on this device, at least for now.
func (b *Book) Keeps(e tree.File) bool { return b.cannotLeave(e) || b.judge(e) != sharing.Share }

// StaysHere reports an entry that will not leave by itself.
func (b *Book) StaysHere(e tree.File) bool { return e.Ignored && (e.OnceIgnored() || b.cannotLeave(e)) }

// Standing is what an entry is to record of its sharing.
type Standing struct {
	Ignored bool
	Sharing entry.Sharing
	// BarsDirectory says that its directory syncs, but what is put in that never did.
	BarsDirectory bool
}

// Review decides whether an entry stays here. As in git, a file that syncs already goes on syncing.
func (b *Book) Review(e tree.File) Standing {
	s := Standing{Ignored: e.Ignored, Sharing: e.Sharing}
	if b.IsUndecided(e.Key) || e.Link != 0 && e.Agreed == nil {
		defer b.reviewOrigins(e)
	}
	if delete(b.undecided, e.Key); e.Agreed != nil || e.Place == nil {
		if s.Sharing != entry.Sharing_PARTLY_ACCEPTED {
			s.Sharing = entry.Sharing_BY_RULES
		}
		return s
	}
	judged := b.judge(e)
	switch s.Ignored = judged != sharing.Share || b.cannotLeave(e); {
	case judged == sharing.Ignore || judged == sharing.Unshared:
		s.Sharing = entry.Sharing_BY_RULES
	case s.Ignored:
		s.Sharing = entry.Sharing_POSTPONED
	case s.Sharing == entry.Sharing_POSTPONED:
		s.Sharing = entry.Sharing_BY_RULES
	}
	switch {
	case judged == sharing.Postpone:
		b.undecided[e.Key] = b.unreadAbove(e)
		b.core.WantUpkeep()
	case judged == sharing.Unshared && !b.cannotLeave(e):
		b.noteName(e.Folder, e.Place, nameTaken)
		parent := tree.Parent(b.core, e)
		s.BarsDirectory = !parent.IsRoot() && !parent.OnceIgnored() && b.matchAllIn(parent).IsFormer()
	case s.Ignored:
		b.FreeName(e.Folder, e.Place)
	}
	return s
}

// Renaming describes an entry's move to a place.
func (b *Book) Renaming(e tree.File, to *wire.Place) sharing.Rename {
	return sharing.Rename{
		From: string(e.Place.Name), To: string(to.Name), IsDir: e.IsDir(), Matched: b.Match(e, e.Place) != sharing.None,
		IsUnique: b.core.HasUniqueName(e), MovedOut: tree.Parent(b.core, e).OnceIgnored() && to.Directory != e.Place.Directory, SingledOut: b.isSingledOut(e),
	}
}

// isSingledOut is as in package sharing. What everyone had until it was moved here may be moved back.
func (b *Book) isSingledOut(e tree.File) bool {
	if len(b.folders[e.Folder].nested) == 0 || e.Saved.GetWasShared() {
		return false
	}
	for r, path := range b.above(e.Folder, e.Place) {
		rules, anyOther := r.rules.At(b.now()), path[:len(path)-len(e.Place.Name)]+sharing.AnyName
		if !r.isTop() && rules.Match(path, e.IsDir()) != sharing.None && rules.Match(anyOther, false) == sharing.None {
			return true
		}
	}
	return false
}

// MayFollow reports whether an entry is matched by the rules beside it, or a project's above it, which may be moved after it.
func (b *Book) MayFollow(e tree.File) bool {
	for r, path := range b.above(e.Folder, e.Place) {
		if (path == string(e.Place.Name) || !r.isTop()) && r.rules.Current.Match(path, e.IsDir()) {
			return true
		}
	}
	return false
}

// KeepsNewFiles reports whether a new entry like e would stay here at a place.
func (b *Book) KeepsNewFiles(e tree.File, place *wire.Place) bool {
	return b.Match(e, place) >= sharing.Missing || b.WasPrivateName(e.Folder, place)
}

// ExtendsKeptName reports whether a new file would stay here without some of the endings of its name.
func (b *Book) ExtendsKeptName(e tree.File) bool {
	for i, c := range e.Place.Name {
		if i > 0 && c == '.' && b.KeepsNewFiles(e, tree.PlaceIn(e.Place.Directory, string(e.Place.Name[:i]))) {
			return true
		}
	}
	return false
}

// LeavesSync reports whether a file that syncs would not if it were moved to a place.
// One that merely matched the rules all along goes on syncing.
func (b *Book) LeavesSync(e tree.File, to *wire.Place) bool {
	parent := b.core.Get(e.Folder.Key(to.Directory))
	return parent.Agreed == nil && !parent.IsRoot() || b.KeepsNewFiles(e, to) && !b.KeepsNewFiles(e, e.Agreed.Place)
}
