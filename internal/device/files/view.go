package files

import (
	"context"
	"iter"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// view is the core as its parts see it: a tree.Tree, and the requests that several of them make.
type view struct{ c *Core }

func (f *folder) shared() *tree.Folder { return &f.view }
func (k key) shared() tree.Key         { return k.folder.shared().Key(k.id) }

func (e *file) view() tree.File {
	if e == nil {
		return tree.File{}
	}
	return tree.File{Entry: e.Entry, Key: e.shared()}
}

func ownFolder(f *tree.Folder) *folder { return f.Owner.(*folder) }
func ownKey(k tree.Key) key            { return key{ownFolder(k.Folder), k.ID} }

func (v view) file(k tree.Key) *file { return v.c.get(ownKey(k)) }

func (v view) Folders() []*tree.Folder           { return slices.Clip(v.c.views) }
func (v view) Get(k tree.Key) tree.File          { return v.file(k).view() }
func (v view) Peek(k tree.Key) *entry.Entry      { return v.c.peek(ownKey(k)) }
func (v view) Within(k, directory tree.Key) bool { return v.c.within(v.file(k), v.file(directory)) }
func (v view) Path(e tree.File) string           { return v.c.pathAt(ownFolder(e.Folder), e.Whereabouts()) }

func (v view) Child(directory tree.Key, name string) tree.File {
	return v.At(directory.Folder, placeIn(directory.ID, name))
}

func (v view) At(f *tree.Folder, place *wire.Place) tree.File {
	return v.c.at(ownFolder(f), place).view()
}

func (v view) Leaver(f *tree.Folder, place *wire.Place) tree.File {
	return v.c.leaver(ownFolder(f), place).view()
}

func (v view) Neighbour(f *tree.Folder, place *wire.Place) tree.File {
	return v.c.names().Neighbour(f, place)
}

func (v view) Lookup(path string) (tree.File, error) {
	e, err := v.c.find(path)
	return e.view(), err
}

func (v view) Find(path string) (tree.File, error) {
	e, err := v.c.findKnown(path)
	return e.view(), err
}

func (v view) Children(directory tree.Key) iter.Seq[uint64] {
	prefix := tree.Table(nameTable).In(directory.Folder, directory.ID)
	return v.c.lastPartsFrom(prefix, prefix)
}

func (v view) IDs(f *tree.Folder, first uint64) iter.Seq[uint64] {
	return v.c.lastPartsFrom(tree.Table(entryTable).In(f), tree.Table(entryTable).In(f, first))
}

func (v view) Locked(do func()) { v.c.locked(do) }

func (v view) InChunks(count int, visit func(int)) {
	for next := 0; next < count; {
		v.c.locked(func() {
			for first := next; next < min(count, first+chunk) && (next == first || v.c.decoded <= maxDecoded); next++ {
				visit(next)
			}
		})
	}
}

func (v view) Each(f *tree.Folder, visit func(tree.File)) {
	v.c.eachEntry(ownFolder(f), func(e *file) { visit(e.view()) })
}

func (v view) EachBusy(f *tree.Folder, visit func(tree.File)) {
	v.c.eachBusyEntry(ownFolder(f), func(e *file) { visit(e.view()) })
}

func (v view) EachBeneath(top tree.Key, visit func(tree.File)) {
	v.c.names().EachBeneath(top, visit)
}

func (v view) Until(ctx context.Context, ready func() bool) error { return v.c.until(ctx, ready) }

func (v view) NoteDamaged(k tree.Key, err error) { v.c.noteDamaged(v.file(k), err) }

func (v view) NodeOf(k tree.Key) Node {
	if n := v.c.byEntry[ownKey(k)]; n != nil {
		return n.id
	}
	return 0
}
