package tree

import (
	"io/fs"
	"time"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

var kindModes = map[wire.Kind]fs.FileMode{wire.Kind_DIRECTORY: fs.ModeDir, wire.Kind_SYMLINK: fs.ModeSymlink}

// Describe returns what a save shows to programs.
func Describe(kind wire.Kind, saved *entry.Stored, ctime int64) vfs.Attr {
	attributes, holds := saved.GetAttributes(), saved.GetContent()
	return vfs.Attr{
		Mode:  kindModes[kind] | fs.FileMode(attributes.GetMode()),
		Size:  int64(holds.GetSize()) + int64(len(holds.GetLinkTarget())),
		Holes: content.HolesIn(holds),
		Links: 1,
		Mtime: time.Unix(0, attributes.GetMtimeNs()),
		Ctime: time.Unix(0, ctime),
	}
}

// DescribeEntry describes its last save.
func DescribeEntry(e File) vfs.Attr {
	attr := Describe(e.Kind, e.Saved, e.Ctime())
	attr.Inode, attr.Digest = e.Ino(), int64(xxh3.Hash(e.Saved.GetContent().GetHashes()))
	if e.TouchedNs != 0 {
		attr.Mtime = time.Unix(0, e.TouchedNs)
	}
	return attr
}

// DescribeRoot describes the list of folders, which only ever grows.
func DescribeRoot(all []*Folder) vfs.Attr {
	changed := time.Unix(0, 0)
	if len(all) > 0 {
		changed = time.Unix(0, all[len(all)-1].AddedNs)
	}
	return vfs.Attr{Node: vfs.Root, Inode: uint64(vfs.Root), Mode: fs.ModeDir | 0o755, Links: 1, Mtime: changed, Ctime: changed}
}
