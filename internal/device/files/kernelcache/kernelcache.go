// Package kernelcache lists what the kernel may remember of the files that sync is about to change.
// It drops those first, so that no program sees a change beside what an earlier one replaced.
package kernelcache

import (
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

// Core is what a List asks of the file system, which is locked.
type Core interface {
	tree.Reader
	// NodeOf returns zero for an entry that the kernel does not know.
	NodeOf(tree.Key) vfs.Node
}

// List collects the argument of vfs.Kernel.Expect.
type List struct {
	Core  Core
	Items []vfs.Cached
}

// Revision adds what changes when an entry comes to show one.
func (l *List) Revision(k tree.Key, revision *wire.Revision) {
	l.add(k, nil, false)
	e := l.Core.Get(k)
	moves := !e.Exists() || !e.Place.EqualVT(revision.Place)
	if moves && !revision.Deleted {
		l.add(k.Folder.Key(revision.Place.GetDirectory()), revision.Place.GetName(), false)
	}
	if e.Exists() && (moves || revision.Deleted || !entry.SameContent(e.Saved.GetContent(), revision.Content)) {
		l.name(e)
	}
}

// Behind adds what changes when an entry catches up with what is known of it.
func (l *List) Behind(k tree.Key) {
	if e := l.Core.Get(k); e.Entry != nil && e.Remote != nil {
		l.Revision(k, e.Remote)
	}
}

// Whole adds all of an entry, whose fate is not known yet.
func (l *List) Whole(k tree.Key) {
	e := l.Core.Get(k)
	if !e.Exists() {
		return
	}
	if l.add(k, nil, false); !e.IsRoot() {
		l.name(e)
	}
	if e.Kind == wire.Kind_DIRECTORY {
		l.add(k, []byte("."), false) // Any name stands for the listing.
	}
}

func (l *List) name(e tree.File) {
	l.add(e.Folder.Key(e.Place.GetDirectory()), e.Place.GetName(), e.Kind != wire.Kind_DIRECTORY)
}

func (l *List) add(k tree.Key, name []byte, isFile bool) {
	if node := l.Core.NodeOf(k); node != 0 {
		l.Items = append(l.Items, vfs.Cached{Node: node, Name: string(name), IsFile: isFile})
	}
}
