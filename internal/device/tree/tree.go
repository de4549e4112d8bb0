// Package tree is what the parts of a device see of its files.
//
// A part, such as mirror or space, owns its state and its tables in the index. It hears of each
// Change, reads through a Tree, and asks the core for anything else: it never alters an entry.
// The core's lock guards the parts too, so that their rows are committed with the entries that they follow from.
package tree

import (
	"context"
	"iter"

	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

// Folder is one shared folder. Its address, Slot, Owner and Id never change.
type Folder struct {
	*entry.Folder
	Slot  uint64 // Stands for it in the index's keys.
	Owner any    // The core's own record of it, which is no part's business.
}

// Key names an entry in the folder.
func (f *Folder) Key(id uint64) Key { return Key{f, id} }

// Root names its top directory.
func (f *Folder) Root() Key { return f.Key(wire.RootDirectory) }

// Key names an entry.
type Key struct {
	Folder *Folder
	ID     uint64
}

// File is an entry, valid until the core is unlocked. Entry is nil if there is none.
type File struct {
	*entry.Entry
	Key
}

// IsRoot reports a folder's top directory.
func (e File) IsRoot() bool { return e.ID == wire.RootDirectory }

// Exists reports whether applications can see it.
func (e File) Exists() bool { return e.Entry != nil && (e.Place != nil || e.IsRoot()) }

// Whereabouts is its name here, or else the one that it had or will have.
func (e File) Whereabouts() *wire.Place {
	switch {
	case e.Place != nil:
		return e.Place
	case e.Agreed != nil:
		return e.Agreed.Place
	}
	return e.Remote.GetPlace()
}

// Change is what one transaction did to an entry. Before may be only its outline.
type Change struct {
	Before *entry.Entry
	After  File
}

// Chunk is how many entries one hold of the lock handles in a long job.
const Chunk = 256

// Tree is the core, read-only.
type Tree interface {
	Reader
	Walker
}

// Reader is for callers that have the core locked. The index must not change while one of its sequences runs.
type Reader interface {
	Folders() []*Folder
	Get(Key) File
	// Peek returns an entry as of the last transaction, or nil. Unlike Get, it keeps nothing in memory.
	Peek(Key) *entry.Entry
	// At returns the entry that has a place here.
	At(*Folder, *wire.Place) File
	// Child is At with no place to allocate.
	Child(directory Key, name string) File
	// Leaver returns the entry that has left a place without an op saying so yet.
	Leaver(*Folder, *wire.Place) File
	// Neighbour returns an entry whose name differs from a place's only in case or composition.
	Neighbour(*Folder, *wire.Place) File
	// Lookup walks a path as it is known now. Find may first unlock the core, to wait for a new folder's names.
	Lookup(path string) (File, error)
	Find(path string) (File, error)
	// Within reports whether an entry is a directory or lies beneath it.
	Within(k, directory Key) bool
	// Path starts with the folder's name.
	Path(File) string
	Children(directory Key) iter.Seq[uint64]
	// IDs yields a folder's entries in order, leaving out those below first.
	IDs(f *Folder, first uint64) iter.Seq[uint64]
}

// Walker is for callers that do not. It calls back with the core locked.
type Walker interface {
	// Locked runs one transaction.
	Locked(func())
	// InChunks counts up from zero, a Chunk to each transaction.
	InChunks(count int, visit func(int))
	// Each visits a folder's entries, a Chunk to each transaction.
	Each(*Folder, func(File))
	// EachBusy is Each, but leaves out what entry.Skim calls plain.
	EachBusy(*Folder, func(File))
	// EachBeneath visits an entry and all that is under it.
	EachBeneath(Key, func(File))
	// Until asks after each change, and returns once ready says so.
	Until(ctx context.Context, ready func() bool) error
}

// InChunks is Walker.InChunks over a slice.
func InChunks[T any](w Walker, items []T, visit func(T)) {
	w.InChunks(len(items), func(i int) { visit(items[i]) })
}

// AllFolders is Reader.Folders for callers that have not locked the core.
func AllFolders(t Tree) (all []*Folder) {
	t.Locked(func() { all = t.Folders() })
	return all
}

// FolderWithID returns nil if there is none.
func FolderWithID(r Reader, id uint64) *Folder {
	for _, f := range r.Folders() {
		if f.Id == id {
			return f
		}
	}
	return nil
}
