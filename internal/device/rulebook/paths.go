package rulebook

import (
	"strings"

	"vouch/internal/device/entry"
	"vouch/internal/device/ignore"
	"vouch/internal/device/sharing"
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
	b.index.Put(append(b.tables.Late.In(e.Folder, lateOrigin, e.ID), path...), tree.Present)
}

func (b *Book) comesFromKeptPath(e tree.File) bool {
	if e.Sharing != entry.Sharing_POSTPONED && e.Link == 0 {
		return false
	}
	prefix := b.tables.Late.In(e.Folder, lateOrigin, e.ID)
	for row := range b.index.From(prefix, prefix) {
		if b.MayKeep(e.Folder, string(row[len(prefix):])) {
			return true
		}
	}
	return false
}

func (b *Book) reviewOrigins(e tree.File) {
	if !b.IsUndecided(e.Key) {
		tree.DeleteAll(b.index, b.tables.Late.In(e.Folder, lateOrigin, e.ID))
	}
}
