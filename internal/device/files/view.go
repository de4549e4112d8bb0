package files

import (
	"context"
	"iter"
	"slices"
	"time"

	"vouch/internal/device/entry"
	"vouch/internal/device/names"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// view is the core as its parts see it: a tree.Tree, and the requests that several of them make.
type view struct{ c *Core }

func (f *folder) shared() *tree.Folder {
	if f == nil {
		return nil
	}
	return &f.view
}

func (k key) shared() tree.Key { return k.folder.shared().Key(k.id) }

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

func (v view) Children(directory tree.Key) iter.Seq[uint64] {
	prefix := nameTable.In(directory.Folder, directory.ID)
	return v.c.lastPartsFrom(prefix, prefix)
}

func (v view) IDs(f *tree.Folder, first uint64) iter.Seq[uint64] {
	return v.c.lastPartsFrom(entryTable.In(f), entryTable.In(f, first))
}

func (v view) Locked(do func()) { v.c.locked(do) }

func (v view) InChunks(count int, visit func(int)) {
	for next := 0; next < count; {
		v.c.locked(func() {
			for first := next; next < min(count, first+tree.Chunk) && (next == first || v.c.decoded <= tree.MaxDecoded); next++ {
				visit(next)
			}
		})
	}
}

func (v view) Until(ctx context.Context, ready func() bool) error { return v.c.until(ctx, ready) }

func (v view) NoteDamaged(k tree.Key, err error) { v.c.transfers.NoteDamaged(v.Get(k), err) }

func (v view) NodeOf(k tree.Key) Node {
	if n := v.c.byEntry[ownKey(k)]; n != nil {
		return n.id
	}
	return 0
}

func (v view) Lookup(path string) (tree.File, error) { return names.Find(v, path) }
func (v view) Find(path string) (tree.File, error)   { return v.c.showing.Find(path) }
func (v view) Unlocked(work func())                  { v.c.unlocked(work) }
func (v view) IsClosed() bool                        { return v.c.closed }
func (v view) LastPosition() uint64                  { return v.c.lastPosition }
func (v view) ExpectBacklog() func()                 { return v.c.expectBacklog() }

func (v view) AwaitChange(patience time.Duration) {
	changed, timeout := v.c.nextChange(), (<-chan time.Time)(nil)
	if patience > 0 {
		timeout = time.After(patience)
	}
	v.Unlocked(func() {
		select {
		case <-changed:
		case <-timeout:
		case <-v.c.ctx.Done():
		}
	})
}

func (v view) Neighbour(f *tree.Folder, at *wire.Place) tree.File { return v.c.names.Neighbour(f, at) }
func (v view) PathWithin(f *tree.Folder, at *wire.Place) string   { return v.c.names.PathWithin(f, at) }
func (v view) EachBeneath(top tree.Key, visit func(tree.File))    { v.c.names.EachBeneath(top, visit) }

func (v view) Skim(f *tree.Folder, skim func(uint64, entry.Plain) bool, visit func(tree.File)) {
	v.c.names.Skim(f, skim, visit)
}

func (v view) Each(f *tree.Folder, visit func(tree.File)) {
	v.Skim(f, func(uint64, entry.Plain) bool { return true }, visit)
}

func (v view) EachBusy(f *tree.Folder, visit func(tree.File)) {
	v.Skim(f, func(uint64, entry.Plain) bool { return false }, visit)
}
