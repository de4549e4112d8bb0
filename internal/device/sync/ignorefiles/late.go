package ignorefiles

import (
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/tree"
	"vouch/internal/shellword"
	"vouch/internal/wire"
)

// A rule cannot recall a file that has left. Whoever saved the file or the rule is told, until they accept that.

// The second part of a key in Tables.Late.
const lateListed, lateAccepted, lateWithheld, lateTrace, lateOrigin, lateOriginOfName = 0, 1, 2, 3, 4, 5

// IsLate reports such a file. It goes by the name that others see, which a save's steps do not change.
func (b *Book) IsLate(e tree.File) bool {
	return e.GetAgreed() != nil && e.Kind == wire.Kind_FILE && b.Ignores(e, e.Agreed.Place)
}

// reviewLate runs once new rules reach into a directory.
func (b *Book) reviewLate(directory tree.Key, ownRules bool) {
	f := directory.Folder
	note := func(e tree.File) {
		if (ownRules || !e.Saved.GetForeign()) && b.IsLate(e) && b.index.Get(b.tables.Late.In(f, lateAccepted, e.ID)) == nil {
			b.index.Put(b.tables.Late.In(f, lateListed, e.ID), tree.Present)
		}
	}
	b.core.Review(func() {
		if directory != f.Root() {
			b.core.EachBeneath(directory, note)
			return
		}
		b.core.Skim(f, func(_ uint64, p entry.Plain) bool {
			return b.matchAt(f, tree.PlaceIn(p.Directory, string(p.Name)), false) == sharing.Current
		}, note)
	})
}

// AcceptLate takes any entry, and ends its notice if it has one.
func (b *Book) AcceptLate(e tree.File) {
	if b.IsLate(e) {
		b.index.Delete(b.tables.Late.In(e.Folder, lateListed, e.ID))
		b.index.Put(b.tables.Late.In(e.Folder, lateAccepted, e.ID), tree.Present)
	}
}

func (b *Book) reportLate(s *report.Status, f *tree.Folder) {
	var over []uint64
	count, prefix := 0, b.tables.Late.In(f, lateListed)
	for row := range b.index.From(prefix, prefix) {
		if e := b.core.Get(f.Key(tree.LastPart(row))); !b.IsLate(e) {
			over = append(over, tree.LastPart(row))
		} else if count++; count <= MaxListed {
			s.Add(b.core.Path(e), "a rule matches it, but it had left already, so others have it and it goes on syncing. If it is private, copy it out, change any secret in it, "+
				"and have an administrator run `vouch admin purge %s --yes`. If not, `vouch accept --marks` ends this notice", shellword.Quote(b.core.Path(e)))
		} else {
			s.Add(f.Name, "more files had left before a rule matched them. `vouch accept --marks` on a directory ends the notices of those in it")
			break
		}
	}
	for _, id := range over {
		b.index.Delete(b.tables.Late.In(f, lateListed, id))
	}
}
