package files

import (
	"context"
	"io"
	"io/fs"
	"log/slog"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/finished"
	"vouch/internal/device/seen"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// Config is what a Core needs. Only Disk and Remote are required.
type Config struct {
	Disk      disk.FS // Rooted at the device's state directory.
	Remote    Remote
	Device    string // This device's name, for the conflict copies that it names.
	Processes Processes
	Kernel    Kernel
	Observer  Observer
	Locker    Locker
	Clock     clock.Clock
	Stopwatch clock.Clock  // Times the pauses between the steps of a save. Unlike Clock, it never jumps.
	Contact   func() int64 // When the device was last connected, by the servers' clock.
	// EnrolledNs is when it took its name, by the same clock, or zero.
	EnrolledNs int64
	Random     io.Reader
	Logger     *slog.Logger
	// Memory, if set, speeds up streams of appends.
	Memory  content.Memory
	Buffers content.Buffers // Nil means content.Pooled.
	// Outside, if set, is a directory beyond the state's that need last only as long as running programs do.
	Outside disk.FS
	Boot    uint64  // Differs after each start of the machine.
	Self    Process // The client's own, if Processes can describe it.
	// Budget is the most bytes of content to keep. Zero means as many as fit.
	Budget int64
	// QueueMemory, if positive, is the most that unsent changes may take. No save begins past it.
	QueueMemory int64
	// Descriptors, if positive, is how many the process may have. Files that programs hold open keep half at most.
	Descriptors int
}

// Remote is the part of the servers that the core asks for itself. Calls fail
// quickly when the device is offline.
type Remote interface {
	// Block returns a block as the gateway sent it. The core checks its hash.
	Block(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error)
	Heads(ctx context.Context, request *wire.HeadsRequest) (*wire.HeadsReply, error)
	History(ctx context.Context, request *wire.HistoryRequest) (*wire.HistoryReply, error)
}

// Process identifies a process, whichever of its threads calls. Zero is nobody,
// as when the kernel writes back mapped pages.
type Process = seen.Process

// ProcessInfo describes a running process. Its start is counted as by Kernel.Fence.
type ProcessInfo = seen.ProcessInfo

// Processes answers questions about the applications that use the mount.
type Processes interface {
	// Describe reports false only for a process that is known to be gone.
	Describe(p Process) (info ProcessInfo, alive bool)
	// Running lists every process that may have used the mount.
	Running() []Process
	// Watch follows a process that is making a call.
	Watch(p Process) Watch
}

// Watch brings news of a process.
type Watch = finished.Watch

// Unwatched is for a process of which only its closes tell anything.
var Unwatched Watch = finished.Steady{State: finished.Unknown}

// Kernel hears of changes that did not come through the mount. Its methods are
// called with the core locked, so they must only take note, except for Expect.
type Kernel interface {
	// Expect returns once the kernel has dropped what is about to change, and has it cache none of that until done is called.
	// The notices below come after a change, so by themselves they would let a program see it beside what an earlier one replaced.
	Expect(changes []Cached) (done func())
	// InvalidateName says that a name appeared, vanished or leads to another node.
	InvalidateName(directory Node, name string)
	// InvalidateNode says that attributes, content or a listing changed.
	InvalidateNode(node Node)
	// InvalidateAttributes says that nothing but attributes changed.
	InvalidateAttributes(node Node)
	// DirectoryMoved says that a directory has a new path. from is zero, or has had InvalidateName for the old name.
	DirectoryMoved(directory, from Node, name string)
	// DropPages says that a large file is about to lose its name.
	DropPages(node Node)
	// Fence returns a test of ProcessInfo.Started. It fails only for a process that
	// started after the kernel had heard all of the above, and so never saw the names as they were.
	Fence() (mayPredate func(started uint64) bool)
}

// Cached is a name in a directory, and the directory's listing. With no name, it is a node's attributes.
type Cached struct {
	Node   Node
	Name   string
	IsFile bool // The name is that of a file now.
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

// Node is an inode. Every call that returns an Attr for a name counts one
// lookup of its node, which stays valid until Forget has returned them all.
// Numbers are never reused.
type Node uint64

// Root lists the folders.
const Root Node = 1

// Handle is an open file.
type Handle uint64

// Attr is what stat shows.
type Attr struct {
	Node         Node
	Inode        uint64 // Survives restarts, unlike Node.
	Mode         fs.FileMode
	Size         int64
	Holes        int64 // Bytes in whole blocks of zeros.
	Links        uint32
	Mtime, Ctime time.Time
}

// Change is what SetAttr alters. Nil fields stay as they are, but the ctime always moves.
type Change struct {
	Mode   *fs.FileMode
	Mtime  *time.Time
	Size   *int64
	Handle Handle // The handle that Size came through, if any.
}

// Closer describes the process that closes a descriptor.
type Closer struct {
	Process Process
	Status  finished.Status // Running if it called close, and did not just end.
}

// DirEntry is one name in a listing.
type DirEntry struct {
	Name   string
	Cookie uint64 // Resumes the listing after this name. Above 2 and below 1<<63.
	Attr   Attr
}

// RenameMode says what Rename does about an existing target.
type RenameMode int

// The modes of renameat2.
const (
	Replace RenameMode = iota
	NoReplace
	Exchange
)

// XattrMode says what SetXattr does about an existing attribute.
type XattrMode int

// The modes of setxattr.
const (
	XattrAny XattrMode = iota
	XattrCreate
	XattrReplace
)

// Subscription is a folder that the device follows.
type Subscription = entry.Subscription
