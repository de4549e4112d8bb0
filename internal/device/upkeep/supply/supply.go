// Package supply finds the blocks that a device lacks: in a prefetch, in its other files, or on the servers. It also lends its own.
//
// It is a part of the core, as package tree describes. Where a block is found is only a hint, since its reader checks the hash.
// Methods need the core locked, unless they say otherwise.
package supply

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/device/rules/fetch"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/index"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/space"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// Core is what a Supply needs of the device. Only IsClosed and OpenWhole need it locked.
type Core interface {
	tree.Host
	// OpenWhole opens the revision that an entry has whole, or returns nil.
	OpenWhole(tree.Key) *content.Version
	IsClosed() bool
	Connected() bool
	// MayHearSoon reports whether a wait for the servers, begun at some time, is still worth it.
	MayHearSoon(since time.Time) bool
	WantRound()
	// AwaitRounds returns once they do not lag far.
	AwaitRounds()
}

// Remote is the servers. They may be a fetch.Parts too.
type Remote interface {
	Block(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error)
	History(ctx context.Context, request *wire.HistoryRequest) (*wire.HistoryReply, error)
}

// Supply is every source of a device's blocks.
type Supply struct {
	// Search is how to ask the servers for a block.
	Search *fetch.Rationer

	core    Core
	remote  Remote
	disk    disk.FS
	holders tree.Table
	Local

	rebuilding sync.Map                        // By folder's id, for use without the core's lock.
	replaced   []*content.Version              // Content that a download may still want.
	lastLent   atomic.Pointer[quarantine.Item] // Its other blocks are probably wanted next.
	downloads  downloads
	equals     equals
	prefetches fetch.Prefetcher[*content.Stage]
}

// Local is set once it is open, since the store itself needs a Supply.
type Local struct {
	Index *index.Index
	Store *content.Store
	Space *space.Keeper
}

// New takes the table that says which file has each large block.
func New(core Core, remote Remote, state disk.FS, holders tree.Table) *Supply {
	return &Supply{
		Search: fetch.NewRationer(remote), core: core, remote: remote, disk: state, holders: holders,
		downloads: downloads{late: map[fileID]*late{}}, equals: equals{fetches: map[wire.BlockKey]*shared{}},
	}
}
