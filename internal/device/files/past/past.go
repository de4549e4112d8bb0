// Package past stands between the mount and the core, and adds FOLDER/.vouchpast/WHEN: the folder as it was at a label or a time.
//
// It asks the servers for each name and block, and stores nothing on the disk. What it has in memory counts only while
// the servers keep confirming the position, so a purge or the loss of the folder reaches it within a lease.
package past

import (
	"context"
	"sync"
	"sync/atomic"

	"vouch/internal/device/sync/locks"
	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

// Core is the device's file system.
type Core interface {
	vfs.FileSystem
	Lookup(directory vfs.Node, name string) (vfs.Attr, error)
	LockSubject(path string) (locks.File, error)
	Standing(locks.File) locks.Standing
}

// Servers fail when the device is offline.
type Servers interface {
	Past(context.Context, *wire.PastRequest) (*wire.PastReply, error)
	Labels(context.Context, *wire.LabelsRequest) (*wire.Labels, error)
	Block(context.Context, *wire.GetBlockRequest) (*wire.Block, error)
}

// Config is what a FileSystem is made of.
type Config struct {
	Core    Core
	Servers Servers
	// Folder returns the id of one that the device has, or zero.
	Folder func(name string) uint64
	// Local returns a block if a file has it now, or nil.
	Local func(folder, file uint64, hash wire.Hash) []byte
	// Opened hears of each revision that a program is given.
	Opened func(folder uint64, r *wire.Revision)
	// FirstNumber is above those that an earlier client gave the kernel.
	FirstNumber uint64
}

// FileSystem is the core with the past of each folder.
type FileSystem struct {
	Core
	cfg     Config
	ctx     context.Context
	stop    context.CancelFunc
	answers *cache[question, *wire.PastReply]
	blocks  *cache[wire.BlockKey, []byte]
	doubts  atomic.Uint64 // Counts the calls of Doubt.
	streams atomic.Int64  // Open files of more than one block.

	mu     sync.Mutex
	last   uint64
	nodes  map[vfs.Node]*node
	named  map[place]*node
	opened map[vfs.Handle]*file
}

const answerBytes, blockBytes = 64 << 20, 32 * wire.BlockSize

// New returns one that has asked nothing yet.
func New(cfg Config) *FileSystem {
	f := &FileSystem{
		Core: cfg.Core, cfg: cfg, last: vfs.Past | cfg.FirstNumber,
		answers: newCache[question](answerBytes, func(reply *wire.PastReply) int { return 4 * reply.SizeVT() }),
		blocks:  newCache[wire.BlockKey](blockBytes, func(data []byte) int { return len(data) }),
		nodes:   map[vfs.Node]*node{}, named: map[place]*node{}, opened: map[vfs.Handle]*file{},
	}
	f.ctx, f.stop = context.WithCancel(context.Background())
	return f
}

// Close fails the calls that wait for the servers.
func (f *FileSystem) Close() error {
	f.stop()
	return nil
}

// Doubt ends every lease, so that later calls see each change of labels and each purge that came before.
func (f *FileSystem) Doubt() { f.doubts.Add(1) }
