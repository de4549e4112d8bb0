package ignorefiles

import (
	"strings"

	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Rules that go without a person's word still keep new files back.

// carry runs as a directory that syncs is moved, by anyone. It takes along the rules whose reach it leaves.
func (b *Book) carry(e tree.File, from *wire.Place) {
	nested, top := b.folders[e.Folder].nested, b.folders[e.Folder].top.rules
	if len(nested)+len(top.Former)+len(top.TakenBack) == 0 && !top.Current.NamePaths() && b.Match(e, from) == sharing.None {
		return
	}
	var before []string
	if string(from.Name) != order.AsideName(e.ID) {
		before = b.beneath(e.Folder, from)
	}
	own, after := nested[e.ID], b.beneath(e.Folder, e.Place)
	if own != nil {
		before = append(strings.Split(own.rules.Carried.Text(), "\n"), before...)
	}
	if carried := sharing.Lost(before, after); carried != nil || own != nil {
		r := b.add(e.Key)
		r.rules.Carried = carried
		b.set(r, r.rules)
	}
	if gained := sharing.Lost(after, before); gained != nil && !b.Ignores(e, e.Place) {
		b.core.Afterwards(func() { b.core.Locked(func() { b.gain(e.Key, gained) }) })
	}
}

// beneath returns the patterns that reach into a directory at a place.
func (b *Book) beneath(f *tree.Folder, place *wire.Place) (patterns []string) {
	for r, path := range b.above(f, place) {
		patterns = append(patterns, r.rules.At(b.now()).Beneath(path)...)
	}
	return patterns
}

// gain runs once a move has brought a directory within the reach of more rules.
func (b *Book) gain(k tree.Key, gained *ignore.Rules) {
	if directory := b.core.Get(k); directory.Exists() {
		b.unqueue(k.Folder, func(o tree.Op) bool { return b.reaches(gained, directory, o) && b.isRuledOut(o) })
		b.reviewLate(k, false)
	}
}

// KeepLost runs before a revision from another history replaces a file whose content the servers have lost.
func (b *Book) KeepLost(e tree.File) {
	if !e.Exists() || !IsFileAt(e.Place) {
		return
	}
	if r := b.in(e.Folder.Key(e.Place.Directory)); r != nil {
		b.set(r, r.rules.Lose())
	}
}

// Accept runs as an entry is accepted: the person knows that the rules which kept it are gone.
func (b *Book) Accept(e tree.File) {
	if own := b.in(e.Key); own != nil {
		b.set(own, sharing.Rules{Current: own.rules.Current})
	}
	for r, path := range b.above(e.Folder, e.Place) {
		rules := r.rules
		if e.Ignored && (sharing.Rules{Current: rules.Current, Former: rules.Former}).Match(path, e.IsDir()) == sharing.Missing {
			rules.Former = nil
		}
		if e.Ignored && (sharing.Rules{Current: rules.Current, TakenBack: rules.TakenBack}).Match(path, e.IsDir()) == sharing.Missing {
			rules.TakenBack = nil
		}
		if e.IsDir() && rules.Carried != nil {
			rules.Carried = rules.Carried.Without(path)
		}
		if len(rules.Former) != len(r.rules.Former) || rules.Carried != r.rules.Carried || len(rules.TakenBack) != len(r.rules.TakenBack) {
			b.set(r, rules)
		}
	}
	if e.IsDir() {
		tree.DeleteAll(b.index, b.tables.Unshared.In(e.Folder, e.ID))
	}
}

// LoadTop reads a folder's own ignore file, and returns what was last read of that. The core is not locked.
func (b *Book) LoadTop(f *tree.Folder) (read *wire.Content, problem error) {
	var r *rulesFile
	b.core.Locked(func() { r = b.folders[f].top })
	b.load(r)
	b.core.Locked(func() { read, problem = r.read, r.problem })
	return read, problem
}

// AddFormer counts some rules among a directory's former ones, and reports whether they are not its current ones.
func (b *Book) AddFormer(directory tree.Key, rules *ignore.Rules) bool {
	r, now := b.add(directory), b.now()
	differ := r != nil && rules.Text() != r.rules.Current.Text()
	if differ {
		b.change(r, r.rules.Then(rules, now).Then(r.rules.Current, now))
	}
	return differ
}

// TopMatches reports whether any of a folder's own rules, past or present, match a path in it.
func (b *Book) TopMatches(f *tree.Folder, within string, isDir bool) bool {
	return b.folders[f].top.rules.Match(within, isDir) != sharing.None
}
