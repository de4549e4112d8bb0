package hosted

import (
	"io/fs"
	"slices"

	"vouch/internal/device/files/hosted/spelling"
	"vouch/internal/device/sync/locks"
	"vouch/internal/device/vfs"
)

// respelled is the core with every name as a share spells it. The rest of this package, the mount and Samba see no other.
type respelled struct{ Core }

func respell(stored []string) []string {
	shown := slices.Clone(stored)
	for i, name := range stored {
		shown[i] = spelling.Shown(name)
	}
	return shown
}

func (c respelled) Lookup(directory vfs.Node, name string) (vfs.Attr, error) {
	return c.Core.Lookup(directory, spelling.Stored(name))
}

func (c respelled) LookupFor(p vfs.Process, directory vfs.Node, name string, again bool) (vfs.Attr, bool, error) {
	return c.Core.LookupFor(p, directory, spelling.Stored(name), again)
}

func (c respelled) NoteLookup(p vfs.Process, directory vfs.Node, name string) bool {
	return c.Core.NoteLookup(p, directory, spelling.Stored(name))
}

func (c respelled) NodeAt(directory vfs.Node, name string) (vfs.Attr, bool) {
	return c.Core.NodeAt(directory, spelling.Stored(name))
}

func (c respelled) ReadDir(directory vfs.Node, after uint64, lookup bool, add func(vfs.DirEntry) bool) error {
	return c.Core.ReadDir(directory, after, lookup, func(e vfs.DirEntry) bool {
		e.Name = spelling.Shown(e.Name)
		return add(e)
	})
}

func (c respelled) Create(p vfs.Process, directory vfs.Node, name string, flags int, mode fs.FileMode) (vfs.Attr, vfs.Handle, error) {
	return c.Core.Create(p, directory, spelling.Stored(name), flags, mode)
}

func (c respelled) Mkdir(directory vfs.Node, name string, mode fs.FileMode) (vfs.Attr, error) {
	return c.Core.Mkdir(directory, spelling.Stored(name), mode)
}

func (c respelled) Symlink(directory vfs.Node, name, target string) (vfs.Attr, error) {
	return c.Core.Symlink(directory, spelling.Stored(name), spelling.Stored(target))
}

func (c respelled) Readlink(node vfs.Node) (string, error) {
	target, err := c.Core.Readlink(node)
	return spelling.Shown(target), err
}

func (c respelled) Link(p vfs.Process, node, directory vfs.Node, name string) (vfs.Attr, error) {
	return c.Core.Link(p, node, directory, spelling.Stored(name))
}

func (c respelled) Rename(p vfs.Process, from vfs.Node, fromName string, to vfs.Node, toName string, mode vfs.RenameMode) error {
	return c.Core.Rename(p, from, spelling.Stored(fromName), to, spelling.Stored(toName), mode)
}

func (c respelled) Unlink(p vfs.Process, directory vfs.Node, name string) error {
	return c.Core.Unlink(p, directory, spelling.Stored(name))
}

func (c respelled) Rmdir(p vfs.Process, directory vfs.Node, name string) error {
	return c.Core.Rmdir(p, directory, spelling.Stored(name))
}

func (c respelled) WayTo(node vfs.Node) ([]string, uint64) {
	names, inode := c.Core.WayTo(node)
	return respell(names), inode
}

func (c respelled) Revive(number, directory vfs.Node, name string, lookups uint64, isSame func(vfs.Attr, bool) bool) bool {
	return c.Core.Revive(number, directory, spelling.Stored(name), lookups, isSame)
}

func (c respelled) LockSubject(path string) (locks.File, error) {
	return c.Core.LockSubject(spelling.Stored(path))
}

// Kernel hears from the core, and has cached the names as a share spells them.
type Kernel struct{ vfs.Kernel }

// Expect implements vfs.Kernel.
func (k Kernel) Expect(changes []vfs.Cached) (done func()) {
	changes = slices.Clone(changes)
	for i, change := range changes {
		changes[i].Name = spelling.Shown(change.Name)
	}
	return k.Kernel.Expect(changes)
}

// InvalidateName implements vfs.Kernel.
func (k Kernel) InvalidateName(directory vfs.Node, name string) {
	k.Kernel.InvalidateName(directory, spelling.Shown(name))
}

// DirectoryMoved implements vfs.Kernel.
func (k Kernel) DirectoryMoved(directory, from vfs.Node, name string) {
	k.Kernel.DirectoryMoved(directory, from, spelling.Shown(name))
}
