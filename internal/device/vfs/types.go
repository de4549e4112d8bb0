package vfs

import (
	"io/fs"
	"time"

	"vouch/internal/device/rules/finished"
)

// Node is an inode. Every call that returns an Attr for a name counts one
// lookup of its node, which stays valid until Forget has returned them all.
// Numbers are never reused.
type Node uint64

// Root lists the folders.
const Root Node = 1

// Handle is an open file.
type Handle uint64

// Watched is the bit that IsWatched reports.
const Watched Handle = 1 << 62

// IsWatched reports whether the core must hear of each read through a handle, as the program makes it.
func (h Handle) IsWatched() bool { return h&Watched != 0 }

// Lineage is what locks know a file by. Each revision is a new node, so that open files keep
// what they opened, but it has the lineage of the one before, as if it had been written in place.
type Lineage uint64

// Attr is what stat shows.
type Attr struct {
	Node         Node
	Inode        uint64 // Survives restarts, unlike Node.
	Mode         fs.FileMode
	Size         int64
	Holes        int64 // Bytes in whole blocks of zeros.
	Links        uint32
	Mtime, Ctime time.Time
	Unsynced     bool // A power cut could take it back, so the kernel must call GetAttr before it answers a program.
	PerProgram   bool // What its name leads to depends on who asks, so the kernel may not remember that.
	ShowsLock    bool // Its mode shows another device's lock, so the core must hear who sees that.
	AwaitsNames  bool // It is the top of a folder whose list has yet to come, so the mount must hear of each path through it.
	ByFormerName bool // It is a directory that has left the name by which this program found it.

	Digest  int64   // Of its saved bytes. It is zero while it has a draft.
	Rebuilt Lineage // The one that it would have in a new index, or zero.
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
	Asking  Asking          // If it is a share's client.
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
