package past

import (
	"context"
	"io/fs"
	"syscall"

	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

// Create implements vfs.FileSystem, as all of this file does. Nothing changes in the past, and so nothing there needs syncing.
func (f *FileSystem) Create(p vfs.Process, directory vfs.Node, name string, flags int, mode fs.FileMode) (vfs.Attr, vfs.Handle, error) {
	if directory.IsPast() {
		return vfs.Attr{}, 0, syscall.EROFS
	}
	return f.Core.Create(p, directory, name, flags, mode)
}

// Mkdir is refused there.
func (f *FileSystem) Mkdir(directory vfs.Node, name string, mode fs.FileMode) (vfs.Attr, error) {
	if directory.IsPast() {
		return vfs.Attr{}, syscall.EROFS
	}
	return f.Core.Mkdir(directory, name, mode)
}

// Symlink is refused there.
func (f *FileSystem) Symlink(directory vfs.Node, name, target string) (vfs.Attr, error) {
	if directory.IsPast() {
		return vfs.Attr{}, syscall.EROFS
	}
	return f.Core.Symlink(directory, name, target)
}

// Link from there fails as it does between disks, so that programs copy.
func (f *FileSystem) Link(p vfs.Process, node, directory vfs.Node, name string) (vfs.Attr, error) {
	if directory.IsPast() {
		return vfs.Attr{}, syscall.EROFS
	} else if node.IsPast() {
		return vfs.Attr{}, syscall.EXDEV
	}
	return f.Core.Link(p, node, directory, name)
}

// Rename is refused to or from there, and onto the way in.
func (f *FileSystem) Rename(p vfs.Process, from vfs.Node, fromName string, to vfs.Node, toName string, mode vfs.RenameMode) error {
	if from.IsPast() || to.IsPast() || f.isWayIn(to, toName) {
		return syscall.EROFS
	}
	return f.Core.Rename(p, from, fromName, to, toName, mode)
}

func (f *FileSystem) isWayIn(directory vfs.Node, name string) bool {
	if name != wire.PastName {
		return false
	}
	way, _ := f.WayTo(directory)
	return len(way) == 1
}

// Unlink is refused there.
func (f *FileSystem) Unlink(p vfs.Process, directory vfs.Node, name string) error {
	if directory.IsPast() {
		return syscall.EROFS
	}
	return f.Core.Unlink(p, directory, name)
}

// Rmdir is refused there.
func (f *FileSystem) Rmdir(p vfs.Process, directory vfs.Node, name string) error {
	if directory.IsPast() {
		return syscall.EROFS
	}
	return f.Core.Rmdir(p, directory, name)
}

// SetAttr is refused there.
func (f *FileSystem) SetAttr(ctx context.Context, p vfs.Process, node vfs.Node, change vfs.Change) (vfs.Attr, error) {
	if node.IsPast() {
		return vfs.Attr{}, syscall.EROFS
	}
	return f.Core.SetAttr(ctx, p, node, change)
}

// SetXattr is refused there.
func (f *FileSystem) SetXattr(node vfs.Node, name string, value []byte, mode vfs.XattrMode) error {
	if node.IsPast() {
		return syscall.EROFS
	}
	return f.Core.SetXattr(node, name, value, mode)
}

// RemoveXattr is refused there.
func (f *FileSystem) RemoveXattr(node vfs.Node, name string) error {
	if node.IsPast() {
		return syscall.EROFS
	}
	return f.Core.RemoveXattr(node, name)
}

// SyncDir succeeds there.
func (f *FileSystem) SyncDir(directory vfs.Node) error {
	if directory.IsPast() {
		return nil
	}
	return f.Core.SyncDir(directory)
}

// Sync succeeds there.
func (f *FileSystem) Sync(h vfs.Handle) error {
	if h.IsPast() {
		return nil
	}
	return f.Core.Sync(h)
}

// Flush succeeds there.
func (f *FileSystem) Flush(h vfs.Handle, closer vfs.Closer) error {
	if h.IsPast() {
		return nil
	}
	return f.Core.Flush(h, closer)
}
