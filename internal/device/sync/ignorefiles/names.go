package ignorefiles

import (
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Values in Tables.Unshared. A name stays there when its file goes, since most programs save by replacing the file.
var nameTaken, nameFree = []byte{1}, []byte{2}

func (b *Book) nameKey(f *tree.Folder, place *wire.Place) []byte {
	return append(b.tables.Unshared.In(f, place.Directory), place.Name...)
}

func (b *Book) noteName(f *tree.Folder, place *wire.Place, value []byte) {
	tree.SetRow(b.index, b.nameKey(f, place), value)
}

// WasPrivateName reports a place that a once-ignored file has, or has had.
func (b *Book) WasPrivateName(f *tree.Folder, place *wire.Place) bool {
	return b.index.Get(b.nameKey(f, place)) != nil
}

// KeepName makes one of a place that sync takes from such a file.
func (b *Book) KeepName(f *tree.Folder, place *wire.Place) { b.noteName(f, place, nameFree) }

// FreeName makes it an ordinary place again.
func (b *Book) FreeName(f *tree.Folder, place *wire.Place) { b.noteName(f, place, nil) }

// LeaveName runs as an entry gives up a place.
func (b *Book) LeaveName(e tree.File, place *wire.Place) {
	if b.bequeathOrigins(e, place); e.IsDir() && e.Place == nil {
		tree.DeleteAll(b.index, b.tables.Late.In(e.Folder, lateOriginOfName, e.ID))
		tree.DeleteAll(b.index, b.tables.Unshared.In(e.Folder, e.ID))
		b.forget(e.Key)
	} else if e.IsDir() && e.Agreed != nil {
		b.carry(e, place)
	}
	if !e.IsPrivate() {
		return
	}
	name, directory, value := string(place.Name), b.core.Get(e.Folder.Key(place.Directory)), nameFree
	if b.core.HasUniqueName(e) || !directory.Exists() || directory.Ignored || b.Ignores(e, place) || sharing.IsWorkingName(name, e.IsDir()) || sharing.Original(name) != "" {
		value = nil
	}
	b.noteName(e.Folder, place, value)
}
