// Package aftermath gathers the evidence that comes after a save was sealed: how its programs end, and
// what its bytes show given time or the network. That holds a save which has not left, and marks any other.
package aftermath

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/clock"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

// Core is what a Watch asks of the file system. Its own methods are called with the core locked.
type Core interface {
	tree.Tree
	Connected() bool
	OpenSaved(tree.Key) (*content.Version, error)
	// Delay keeps a file's last save from leaving, and so all that follows it, until Resume.
	// isUnsent says that this run made the save, and has not tried to send it.
	Delay(tree.Key) (turn uint64, isUnsent bool)
	Resume(f *tree.Folder, turn uint64)
	// SyncBeforeSending has this transaction be durable before another commit leaves.
	SyncBeforeSending()
	// Hold takes back a file's last save, unless that may have left. stayed says that no earlier run sent it.
	Hold(k tree.Key, why finished.Verdict, stayed bool) bool
	Mark(k tree.Key, reason string)
	Unmark(k tree.Key, reason string)
}

// Config is what a Watch needs.
type Config struct {
	Core        Core
	Index       *index.Index
	Table       tree.Table // folder, file → staying or mayLeave, then the content that its unchecked save replaced, or the id of the directory that it did
	Awaited     tree.Table // folder, serial → awaited, as JSON
	Processes   vfs.Processes
	Boot        uint64 // Differs after each start of the machine.
	Descriptors int    // How many the core may have, if that is known.
	Stopwatch   clock.Clock
	History     func(context.Context, *wire.HistoryRequest) (*wire.HistoryReply, error)
	Block       func(context.Context, *wire.GetBlockRequest) (*wire.Block, error)
	// Spawn runs work in the background. Review does too, and `vouch wait` waits for that.
	Spawn, Review func(func())
}

// Watch is guarded by the core's lock.
type Watch struct {
	finished.Aftermath
	Config
	ctx      context.Context
	checks   map[tree.Key]*check
	due      []*check
	workers  int
	isPaced  bool
	vacated  *simplelru.LRU[spot, vacancy]
	recent   []Save
	rows     map[uint64][]*awaited // By inode.
	serial   uint64
	pause    time.Duration // Until the next poll.
	followed chan struct{} // Ends a long pause between polls.

	readingHere atomic.Int32 // Checks that are reading this disk. They end by themselves, so saves wait them out.
}

// New returns a Watch that works until ctx ends.
func New(ctx context.Context, cfg Config) *Watch {
	vacated, _ := simplelru.NewLRU[spot, vacancy](maxVacancies, nil) // It only fails for a bad size.
	w := &Watch{Config: cfg, ctx: ctx, checks: map[tree.Key]*check{}, vacated: vacated, rows: map[uint64][]*awaited{}, followed: make(chan struct{}, 1)}
	w.Room = min(maxFollowed, cmp.Or(cfg.Descriptors/4, maxFollowed))
	return w
}
