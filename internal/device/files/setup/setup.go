// Package setup is what a device's file system is given: its disk, its servers, its clocks and its limits.
package setup

import (
	"context"
	"io"
	"log/slog"

	"vouch/internal/clock"
	"vouch/internal/device/store/content"
	"vouch/internal/device/sync/fetchaudit"
	"vouch/internal/device/sync/locks"
	"vouch/internal/device/vfs"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// Config is what a file system needs. Only Disk and Remote are required.
type Config struct {
	Disk      disk.FS // Rooted at the device's state directory.
	Remote    Remote
	Depth     func() int // As in fetch.Queue, for Remote.
	Device    string     // This device's name, for the conflict copies that it names.
	Processes vfs.Processes
	Kernel    vfs.Kernel
	Observer  Observer
	Downloads *fetchaudit.Log
	Locker    Locker
	Clock     clock.Clock
	Stopwatch clock.Clock   // Times the pauses between the steps of a save. Unlike Clock, it never jumps.
	Contact   func() int64  // When the device was last connected, by the servers' clock.
	User      func() string // Whose it was then.
	// EnrolledNs is when it took its name, by the same clock, or zero.
	EnrolledNs int64
	Random     io.Reader
	Logger     *slog.Logger
	// Memory, if set, speeds up streams of appends.
	Memory  content.Memory
	Buffers content.Buffers // Nil means content.Pooled.
	// Outside, if set, is a directory beyond the state's that need last only as long as running programs do.
	Outside disk.FS
	// Lasting, if set, is another, which outlasts the machine's next start too.
	Lasting  disk.FS
	NotesKey [32]byte    // Seals the names that are noted there.
	Boot     uint64      // Differs after each start of the machine.
	Self     vfs.Process // The client's own, if Processes can describe it.
	// FirstNumber is below those of all new nodes and handles.
	FirstNumber uint64
	// Redoes reports a new file that will be made again with at least so many bytes, so that its unfinished draft is dropped at the start.
	Redoes func(inode uint64, size int64) bool
	// Budget is the most bytes of content to keep. Zero means as many as fit.
	Budget int64
	// QueueMemory, if positive, is the most that unsent changes may take. No save begins past it.
	QueueMemory int64
	// Descriptors, if positive, is how many the core may have. Files that programs hold open keep half at most.
	Descriptors int
}

// Remote is the part of the servers that the core asks for itself. Calls fail
// quickly when the device is offline.
type Remote interface {
	// Block returns a block as the gateway sent it. The core checks its hash.
	Block(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error)
	Heads(ctx context.Context, request *wire.HeadsRequest) (*wire.HeadsReply, error)
	History(ctx context.Context, request *wire.HistoryRequest) (*wire.HistoryReply, error)
	Recommit(ctx context.Context, folder uint64, ops []*wire.Op) ([]*wire.Outcome, error)
}

// Locker takes the locks of listed files, as a locks.Keeper does.
type Locker interface {
	Open(context.Context, locks.File) (opened func(), _ error)
	Opened(locks.File)
}

// Observer follows a device's progress through each folder's log. Its methods
// are called with the core locked.
type Observer interface {
	// Learned is each revision, in order, the device's own included.
	Learned(folder uint64, revision *wire.Revision)
	// Snapshotted says that a snapshot replaced the log up to a position.
	Snapshotted(folder uint64, at *wire.Cursor)
	// Shown says that applications now get this revision. Superseded ones may be skipped.
	Shown(folder uint64, revision *wire.Revision)
}
