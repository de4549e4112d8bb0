package files

import (
	"context"

	"vouch/internal/device/sync/listing"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

const unlistedTable table = '&' // See listing.Config.

// forListing is the core as a listing.Core.
type forListing struct{ view }

func (c *Core) newListing() *listing.Lister {
	remote, _ := c.cfg.Remote.(listing.Remote)
	return listing.New(listing.Config{Core: forListing{view{c}}, Space: c.space, Index: c.index, Table: tree.Table(unlistedTable), Device: c.cfg.Device, Remote: remote})
}

func (v forListing) Unlocked(work func())                  { v.c.unlocked(work) }
func (v forListing) CanShow(f *tree.Folder) bool           { return v.c.takesArrivals(ownFolder(f)) }
func (v forListing) SaveFolder(f *tree.Folder)             { v.c.saveFolder(ownFolder(f)) }
func (v forListing) Take(f *tree.Folder, r *wire.Revision) { v.c.takeRemote(ownFolder(f), r) }
func (v forListing) Names(f *tree.Folder) uint64           { return ownFolder(f).names }
func (v forListing) Show()                                 { v.c.drain() }
func (v forListing) NoteProgress()                         { v.c.rebuilder.NoteProgress() }

func (v forSpace) WantNames()                     { v.c.listing.Rescan() }
func (v forSpace) IsOnDemand(f *tree.Folder) bool { return v.c.listing.IsOnDemand(f) }

// PartlyKnown names the folders that are sparse.
func (c *Core) PartlyKnown() []string { return c.listing.SparseFolders() }

// RevealLocks learns the way to each lock, where that can be done now.
func (c *Core) RevealLocks() {
	for _, f := range tree.AllFolders(view{c}) {
		c.locked(func() { c.listing.Reveal(f, c.locks.Directories(f)) })
	}
}

// HoldNames keeps all the names at a path known, as listing.Lister.HoldForWatch does.
func (c *Core) HoldNames(ctx context.Context, path string) (release func(), _ error) {
	return c.listing.HoldForWatch(ctx, path)
}
