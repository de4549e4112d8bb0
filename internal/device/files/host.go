package files

import (
	"context"
	"iter"
	"maps"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// These make view a tree.Host.

func (o *op) view() tree.Op { return tree.Op{Pending: &o.Pending, Folder: o.folder.shared(), Owner: o} }

func ownOp(o tree.Op) *op { return o.Owner.(*op) }

func (v view) Queue(shared *tree.Folder, after uint64) iter.Seq[tree.Op] {
	return func(yield func(tree.Op) bool) {
		f := ownFolder(shared)
		for _, o := range f.queue.Ops[f.opsUpTo(after):] {
			if !yield(o.view()) {
				return
			}
		}
	}
}

func (v view) OpsOf(k tree.Key) (ops []tree.Op) {
	for _, o := range v.c.queued[ownKey(k)] {
		ops = append(ops, o.view())
	}
	return ops
}

func (v view) HasOp(k tree.Key, matches func(tree.Op) bool) bool {
	return slices.ContainsFunc(v.c.queued[ownKey(k)], func(o *op) bool { return matches(o.view()) })
}

func (v view) LastOp(k tree.Key) tree.Op {
	ops := v.c.queued[ownKey(k)]
	return ops[len(ops)-1].view()
}

func (v view) Connected() bool               { return v.c.connected.Load() }
func (v view) InDoubt() bool                 { return v.c.inDoubt() }
func (v view) IsQueued(k tree.Key) bool      { return len(v.c.queued[ownKey(k)]) > 0 }
func (v view) Context() context.Context      { return v.c.ctx }
func (v view) LocalContext() context.Context { return withoutFetch(v.c.ctx) }
func (v view) Unlocked(work func())          { v.c.unlocked(work) }
func (v view) Spawn(work func())             { v.c.spawn(work) }
func (v view) Review(work func())            { v.c.review(work) }
func (v view) Afterwards(work func())        { v.c.afterwards(work) }
func (v view) Revisit(k tree.Key)            { v.c.revisit(v.file(k)) }
func (v view) Announce()                     { v.c.announceChange() }
func (v view) WantUpkeep()                   { v.c.attend.raise() }
func (v view) Notify(path, message string)   { v.c.notify(path, message) }

func (v view) Open(k tree.Key) (*content.Version, error) { return v.c.openSaved(v.file(k)) }

func (v view) PathWithin(f *tree.Folder, place *wire.Place) string {
	return v.c.names().PathWithin(f, place)
}

func (v view) Leavers(directory tree.Key) iter.Seq[uint64] {
	return maps.Values(ownFolder(directory.Folder).vacated[directory.ID])
}

func (v view) Skim(f *tree.Folder, skim func(uint64, entry.Plain) bool, visit func(tree.File)) {
	v.c.skimEntries(ownFolder(f), skim, func(e *file) { visit(e.view()) })
}

// own undoes file.view.
func (c *Core) own(e tree.File) *file {
	if e.Entry == nil {
		return nil
	}
	return c.get(ownKey(e.Key))
}
