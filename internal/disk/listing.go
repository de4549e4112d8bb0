//go:build unix

package disk

import (
	"bytes"
	"io/fs"
	"path"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// List implements FS. Entries come in no particular order.
func (d *Dir) List(name string) (entries []Entry, err error) {
	dir, err := d.open(name, unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	buffer := make([]byte, 16<<10+unsafe.Sizeof(unix.Dirent{})) // The last record is shorter than its type.
	for n := 1; n > 0 && err == nil; {
		err = osFile{dir}.call("list", func(fd int) (err error) {
			n, err = unix.ReadDirent(fd, buffer[:16<<10])
			return err
		})
		for at := 0; at < n; {
			record := (*unix.Dirent)(unsafe.Pointer(&buffer[at]))
			child, _, _ := bytes.Cut(buffer[at+int(unsafe.Offsetof(record.Name)):at+int(record.Reclen)], []byte{0})
			if at += int(record.Reclen); string(child) == "." || string(child) == ".." {
				continue
			}
			entry := Entry{Name: string(child), Inode: record.Ino, Type: typeOf(uint32(record.Type) << 12)}
			if record.Type == unix.DT_UNKNOWN {
				info, err := d.Lstat(path.Join(name, entry.Name))
				if err != nil {
					return nil, err
				}
				entry.Type = info.Mode().Type()
			}
			entries = append(entries, entry)
		}
	}
	return entries, err
}

func typeOf(mode uint32) fs.FileMode {
	switch mode & unix.S_IFMT {
	case unix.S_IFREG:
		return 0
	case unix.S_IFDIR:
		return fs.ModeDir
	case unix.S_IFLNK:
		return fs.ModeSymlink
	}
	return fs.ModeIrregular
}

// Lstat implements FS.
func (d *Dir) Lstat(name string) (fs.FileInfo, error) {
	info := &fileInfo{name: name}
	err := d.at("lstat", name, func(dir int, base string) error { return unix.Fstatat(dir, base, &info.stat, unix.AT_SYMLINK_NOFOLLOW) })
	if err != nil {
		return nil, err
	}
	return info, nil
}

type fileInfo struct {
	name string
	stat unix.Stat_t
}

func (i *fileInfo) Name() string       { return path.Base(i.name) }
func (i *fileInfo) Size() int64        { return i.stat.Size }
func (i *fileInfo) ModTime() time.Time { return time.Unix(i.stat.Mtim.Unix()) }
func (i *fileInfo) IsDir() bool        { return i.Mode().IsDir() }

func (i *fileInfo) Mode() fs.FileMode {
	mode := uint32(i.stat.Mode) //nolint:unconvert // Its width differs by system.
	return typeOf(mode) | fs.FileMode(mode).Perm()
}

// Sys returns a *syscall.Stat_t, as the os package does. Both types are the kernel's own.
func (i *fileInfo) Sys() any { return (*syscall.Stat_t)(unsafe.Pointer(&i.stat)) }
