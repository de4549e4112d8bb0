// Package dirlock finds the locks that programs hold on directories of a client's earlier mounts.
//
// The kernel keeps a directory's flock itself, and tells the mount nothing. That lock lasts for as long as its
// holder wants, but on an inode of the dead mount, where it excludes nobody. So the next client takes the same lock
// on its own mount, and lets go when the kernel no longer lists the first.
package dirlock

import (
	"errors"
	"fmt"
	"strings"
	"syscall"

	"vouch/internal/device/vfs"
)

// Device is a mount's number.
type Device struct{ Major, Minor uint32 }

// Lock is a flock that is held.
type Lock struct {
	Device    Device
	Inode     uint64
	Exclusive bool
}

// parse reads /proc/locks or a descriptor's fdinfo. Waiters and other kinds of lock are left out.
func parse(listing string) (locks []Lock) {
	for line := range strings.Lines(listing) {
		var l Lock
		var number, process int
		var mode string
		line = strings.TrimPrefix(line, "lock:")
		if _, err := fmt.Sscanf(line, "%d: FLOCK ADVISORY %s %d %x:%x:%d", &number, &mode, &process, &l.Device.Major, &l.Device.Minor, &l.Inode); err == nil {
			l.Exclusive = mode == "WRITE"
			locks = append(locks, l)
		}
	}
	return locks
}

// Tree is the part of a vfs.FileSystem that Walk needs.
type Tree interface {
	LookupFor(p vfs.Process, directory vfs.Node, name string, again bool) (vfs.Attr, bool, error)
	ReadDir(directory vfs.Node, after uint64, lookup bool, add func(vfs.DirEntry) bool) error
	Forget(node vfs.Node, lookups uint64)
}

// Walk visits the directories, nearest first, until visit returns false. Nothing else leads from an inode's number to its name.
func Walk(tree Tree, as vfs.Process, root vfs.Attr, visit func(vfs.Attr) bool) error {
	found := []vfs.Attr{root}
	defer func() {
		for _, lookedUp := range found[1:] {
			tree.Forget(lookedUp.Node, 1)
		}
	}()
	for i := 0; i < len(found) && visit(found[i]); i++ {
		var names []string
		err := tree.ReadDir(found[i].Node, 0, false, func(e vfs.DirEntry) bool {
			if e.Attr.Mode.IsDir() {
				names = append(names, e.Name)
			}
			return true
		})
		if errors.Is(err, syscall.EIO) { // Any other says that sync has just moved or deleted it.
			return err
		}
		for _, name := range names {
			if child, _, err := tree.LookupFor(as, found[i].Node, name, false); err == nil {
				found = append(found, child)
			}
		}
	}
	return nil
}
