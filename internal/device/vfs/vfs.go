// Package vfs is where a device's core meets a front end, such as the FUSE mount.
// The front end calls a FileSystem, and is that file system's Kernel and Processes.
package vfs

import (
	"context"
	"io/fs"
	"syscall"
	"time"

	"vouch/internal/disk"
)

// FileSystem is all that a front end may ask of the core, whose methods say what each call promises.
// Errors wrap a syscall.Errno. Every method may be called concurrently.
type FileSystem interface {
	Names
	Nodes
	Handles
	Heir

	Space() (disk.Space, error)
	Refusal(deletes bool) syscall.Errno
	NoteError(p Process, read bool, ago time.Duration)
	Explain(at Node, refusal string)
	AwaitWriters(ctx context.Context) error
}

// Names are the calls on directories.
type Names interface {
	LookupFor(p Process, directory Node, name string, again bool) (attr Attr, isWatched bool, err error)
	AwaitNames(directory Node)
	NoteLookup(p Process, directory Node, name string) (isWatched bool)
	ReadDir(directory Node, after uint64, lookup bool, add func(DirEntry) bool) error
	NoteListing(p Process, directory Node, err error)
	Mkdir(directory Node, name string, mode fs.FileMode) (Attr, error)
	Symlink(directory Node, name, target string) (Attr, error)
	Link(p Process, node, directory Node, name string) (Attr, error)
	Rename(p Process, from Node, fromName string, to Node, toName string, mode RenameMode) error
	Unlink(p Process, directory Node, name string) error
	Rmdir(p Process, directory Node, name string) error
	SyncDir(directory Node) error
}

// Nodes are the calls on inodes.
type Nodes interface {
	GetAttr(node Node) (Attr, error)
	// NoteShownLock follows a GetAttr whose answer has ShowsLock, and says whose it was.
	NoteShownLock(p Process, node Node)
	SetAttr(ctx context.Context, p Process, node Node, change Change) (Attr, error)
	Readlink(node Node) (string, error)
	Seek(node Node, offset int64, hole bool) (int64, error)
	GetXattr(node Node, name string) ([]byte, error)
	ListXattr(node Node) ([]string, error)
	SetXattr(node Node, name string, value []byte, mode XattrMode) error
	RemoveXattr(node Node, name string) error
	DirectoriesOf(node Node) []Node
	WayTo(node Node) (names []string, inode uint64)
	MayBeMapped(node Node) bool
	AllowReopening(node Node)
	Forget(node Node, lookups uint64)
}

// Handles are the calls on open files.
type Handles interface {
	Create(p Process, directory Node, name string, flags int, mode fs.FileMode) (Attr, Handle, error)
	OpenFile(p Process, node Node, flags int) (Handle, error)
	LineageOf(h Handle) (Lineage, error)
	Read(ctx context.Context, h Handle, data []byte, offset int64) (int, error)
	ReadPages(ctx context.Context, h Handle, data []byte, offset int64) (int, error)
	// NoteRead follows a read through a watched handle, and says whose it was.
	NoteRead(p Process, h Handle, end int64)
	Write(ctx context.Context, p Process, h Handle, data []byte, offset int64) error
	Allocate(ctx context.Context, p Process, h Handle, offset, length int64, keepSize, zero bool) error
	Sync(h Handle) error
	SyncWrite(h Handle) error
	Flush(h Handle, closer Closer) error
	MayEndSave(h Handle) bool
	Release(h Handle)
}
