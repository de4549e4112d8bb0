package files

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/wipe"
	"vouch/internal/wire"
)

// Wipe removes the files that the servers have.
func (c *Core) Wipe(servers wipe.Servers, order *wire.Wipe) *wire.WipeReport {
	var lost bool
	if c.locked(func() { lost = c.inDoubt() && len(c.all) == 0 }); lost {
		return wipe.Unable()
	}
	return wipe.Run(forWipe{forSpace{view{c}}}, servers, order)
}

// forWipe is the core as a wipe.Core.
type forWipe struct{ forSpace }

func (v forWipe) Drop(k tree.Key)                   { v.c.dropEntry(v.file(k)) }
func (v forWipe) NeedsJournal(e tree.File) bool     { return v.c.journals.IsHeld(e) }
func (v forWipe) HasForgottenFolder() (bool, error) { return v.c.mirror.HasForgotten() }

func (v forWipe) RewriteLogs() error { return errors.Join(v.c.store.Rewrite(), v.c.index.Rewrite()) }

func (v forWipe) SendsBytes(k tree.Key) bool {
	return slices.ContainsFunc(v.c.queued[v.file(k).key], func(o *op) bool { return o.Bytes != nil })
}

func (v forWipe) Follows(f *tree.Folder, restored uint64) bool {
	return !f.RolledBack && v.c.restores.Known(f) == restored
}

func (v forWipe) Claimed(e tree.File) *wire.Revision { return v.c.restores.Claimed(e) }

func (v forWipe) HasBytes(e tree.File) bool {
	return e.Kind == wire.Kind_FILE && (e.LastWhole() != nil || v.c.store.BytesOnDisk(e.Saved.Body) > 0)
}

func (v forWipe) ForgetWork(f *tree.Folder) { v.c.restores.ForgetWork(f) }

func (v forWipe) ListAnew(f *tree.Folder) {
	f.Cursor, f.Taking = nil, cmp.Or(f.Cursor, f.Taking)
	v.c.saveFolder(f.Owner.(*folder))
}

func (v view) HasChanged(k tree.Key) bool { return v.c.workOn(v.file(k).key).Seq != 0 }

func (v forWipe) Leftovers() (bytes int64, _ error) {
	v.c.supply.Abandon()
	stored, err := v.c.store.All()
	var unused []uint64
	v.c.bodies.Search(stored, func(leftovers map[uint64]struct{}) {
		for n := range v.c.working {
			delete(leftovers, uint64(n.work.draft.ID())) // A new file's draft is its body.
		}
		v.c.rounds.StrikeUsed(leftovers)
		unused = slices.Collect(maps.Keys(leftovers))
	})
	for _, body := range unused {
		bytes += v.c.store.BytesOnDisk(body)
	}
	return bytes, err
}

// ForgetFolder removes one that this device no longer has.
func (c *Core) ForgetFolder(name string, force bool) error {
	return wipe.Forget(forWipe{forSpace{view{c}}}, name, force)
}

func (v forWipe) ShowAnew(f *tree.Folder) {
	v.c.saveFolder(ownFolder(f))
	v.c.cfg.Kernel.InvalidateName(Root, f.Name)
	v.c.cfg.Kernel.InvalidateNode(Root)
}
