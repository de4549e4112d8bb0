package ignorefiles

import (
	"slices"
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// MayKeep reports whether a new file at a path, which need not exist any more, would stay or wait. A backup goes by its original too.
func (b *Book) MayKeep(f *tree.Folder, path string) bool {
	if sharing.LooksSecret(path, false) {
		return true
	}
	for r, directory, start := b.folders[f].top, f.Root().ID, 0; ; r = b.folders[f].nested[directory] {
		if r != nil && (path[start:] != ignore.FileName && b.isUnread(r) || r.rules.At(b.now()).Match(path[start:], false) != sharing.None) {
			return true
		}
		name, _, goesOn := strings.Cut(path[start:], "/")
		next := b.core.At(f, tree.PlaceIn(directory, name))
		if !goesOn || !next.Exists() {
			original := sharing.Original(path)
			return original != "" && !strings.HasSuffix(original, "/") && b.MayKeep(f, original)
		}
		directory, start = next.ID, start+len(name)+1
	}
}

// An entry that waits for rules is judged as if they had been there, so also by the paths that it comes from.

// NoteRename runs before a program moves an entry.
func (b *Book) NoteRename(e tree.File, to *wire.Place) {
	if b.IsUndecided(e.Key) {
		rename := b.Renaming(e, to)
		if rename.Matched = true; !rename.Frees() && (to.Directory == e.Place.Directory || !tree.Parent(b.core, e).Ignored) {
			b.NoteMove(e)
		}
	} else if e.Agreed != nil {
		b.NoteMove(e)
	}
}

// NoteMove runs before an entry takes another path, with all that is beneath it.
func (b *Book) NoteMove(e tree.File) {
	if !e.IsDir() {
		b.NoteLink(e, e)
		return
	}
	for k := range b.undecided {
		if k.Folder == e.Folder && b.core.Within(k, e.Key) {
			b.NoteLink(b.core.Get(k), b.core.Get(k))
		}
	}
}

// NoteLink runs as a new entry gets another's content.
func (b *Book) NoteLink(source, e tree.File) {
	if !b.IsUndecided(source.Key) || !source.Exists() || e.Agreed != nil {
		return
	}
	path := b.core.PathWithin(source.Folder, source.Place)
	if source.IsDir() {
		path += "/" + sharing.AnyName
	}
	b.addOrigins(b.tables.Late.In(e.Folder, lateOrigin, e.ID), append(b.originsOf(source, source.Place), path))
}

// bequeathOrigins runs as an entry gives up a place. Most programs save by replacing the file, so the next one there has the former paths of that name.
func (b *Book) bequeathOrigins(e tree.File, place *wire.Place) {
	if b.IsUndecided(e.Key) {
		isOfAnother := func(origin string) bool { return !strings.HasSuffix("/"+origin, "/"+string(place.Name)) }
		b.addOrigins(b.originsKey(e.Folder, place), slices.DeleteFunc(b.originsOf(e, place), isOfAnother))
	}
}

func (b *Book) originsKey(f *tree.Folder, place *wire.Place) []byte {
	return slices.Concat(b.tables.Late.In(f, lateOriginOfName, place.Directory), place.Name, []byte{0})
}

func (b *Book) addOrigins(prefix []byte, paths []string) {
	for _, path := range paths {
		b.index.Put(slices.Concat(prefix, []byte(path)), tree.Present)
	}
}

// originsOf lists an entry's own, and those of the files that had a place before it.
func (b *Book) originsOf(e tree.File, place *wire.Place) (paths []string) {
	for _, prefix := range [][]byte{b.tables.Late.In(e.Folder, lateOrigin, e.ID), b.originsKey(e.Folder, place)} {
		for row := range b.index.From(prefix, prefix) {
			paths = append(paths, string(row[len(prefix):]))
		}
	}
	return paths
}

func (b *Book) comesFromKeptPath(e tree.File) bool {
	return (e.Sharing == entry.Sharing_POSTPONED || e.Link != 0) &&
		slices.ContainsFunc(b.originsOf(e, e.Place), func(path string) bool { return b.MayKeep(e.Folder, path) })
}

func (b *Book) reviewOrigins(e tree.File) {
	if b.IsUndecided(e.Key) {
		return
	}
	if tree.DeleteAll(b.index, b.tables.Late.In(e.Folder, lateOrigin, e.ID)); e.Place != nil {
		tree.DeleteAll(b.index, b.originsKey(e.Folder, e.Place))
	}
}
