// Package sectors tells a bad sector from a disk that is failing as a whole.
//
// An error is no evidence about a file: the disk may be unplugged, or the process
// short of descriptors. It counts against the file only if disk.MayBeDamage says
// that it can, and it comes again and again while the same disk reads something else.
package sectors

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"vouch/internal/disk"
)

const (
	attempts  = 10 // A disk that fails at random passes for a bad sector once in a million times, at worst.
	pause     = 40 * time.Millisecond
	pageSize  = 4096
	probeName = "probe"
)

// ErrBad means that the disk works, and still cannot read this.
var ErrBad = errors.New("this part of the disk is bad")

// Try repeats a read that the disk fails. Unless its error wraps ErrBad or is an
// answer, such as absence, it proves nothing: stop, and judge another time.
func Try(fsys disk.FS, read func() error) error {
	diskWorked := true
	for attempt := 1; ; attempt++ {
		err := read()
		if !disk.MayBeDamage(err) {
			return err
		}
		if diskWorked = diskWorked && Works(fsys); attempt < attempts {
			time.Sleep(pause)
		} else if diskWorked {
			return fmt.Errorf("%w: %w", ErrBad, err)
		} else {
			return err
		}
	}
}

// Works sends a byte to the medium and back. A disk with no room for it must read one that it has.
func Works(fsys disk.FS) bool {
	err := with(fsys, probeName, os.O_RDWR|os.O_CREATE, func(file disk.File) error {
		_, err := file.WriteAt([]byte{1}, 0)
		return errors.Join(err, file.Sync())
	})
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		entries, _ := fsys.List(".")
		return slices.ContainsFunc(entries, func(e disk.Entry) bool { return e.Type.IsRegular() && reads(fsys, e.Name) })
	}
	return err == nil && reads(fsys, probeName)
}

// reads reports whether a file's first byte comes from the medium.
func reads(fsys disk.FS, name string) bool {
	return with(fsys, name, os.O_RDONLY, func(file disk.File) error {
		if err := file.DropCache(); err != nil {
			return err
		}
		_, err := file.ReadAt(make([]byte, 1), 0)
		return err
	}) == nil
}

func with(fsys disk.FS, name string, flag int, do func(disk.File) error) error {
	file, err := fsys.OpenFile(name, flag, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	return do(file)
}

// Lstat returns nil, and no error, for a name that is absent or whose inode is bad.
func Lstat(fsys disk.FS, name string) (info fs.FileInfo, err error) {
	err = Try(fsys, func() (err error) {
		info, err = fsys.Lstat(name)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrBad) {
		return nil, nil
	}
	return info, err
}

// File turns bad sectors into the rot that every reader already copes with: they
// read as zeros. So none of its errors says anything about the file.
type File struct {
	disk disk.FS
	file disk.File
	size int64
}

// Open opens a file for reading. One whose inode is bad does not exist.
func Open(fsys disk.FS, name string) (*File, error) {
	f := &File{disk: fsys}
	err := Try(fsys, func() (err error) {
		if f.file, err = fsys.OpenFile(name, os.O_RDONLY, 0); err != nil {
			return err
		}
		info, err := f.file.Stat()
		if err != nil {
			return errors.Join(err, f.file.Close())
		}
		f.size = info.Size()
		return nil
	})
	switch {
	case errors.Is(err, ErrBad):
		return nil, fmt.Errorf("%w: %w", fs.ErrNotExist, err)
	case err != nil:
		return nil, err
	}
	return f, nil
}

// Copy copies the file called name.
func Copy(to io.WriterAt, fsys disk.FS, name string) error {
	from, err := Open(fsys, name)
	if err != nil {
		return err
	}
	defer from.Close()
	_, err = io.Copy(io.NewOffsetWriter(to, 0), io.NewSectionReader(from, 0, from.size))
	return err
}

// Size is the file's size when it was opened.
func (f *File) Size() int64 { return f.size }

// Close releases the file.
func (f *File) Close() error { return f.file.Close() }

// ReadAt implements io.ReaderAt, for ranges within Size.
func (f *File) ReadAt(p []byte, offset int64) (n int, err error) {
	err = Try(f.disk, func() (err error) {
		n, err = f.file.ReadAt(p, offset)
		return err
	})
	if !errors.Is(err, ErrBad) {
		return n, err
	}
	for n = 0; n < len(p); {
		at := offset + int64(n)
		page := p[n:min(len(p), n+int(pageSize-at%pageSize))]
		if _, err := f.file.ReadAt(page, at); err != nil {
			if !Works(f.disk) {
				return n, err
			}
			if _, err := f.file.ReadAt(page, at); disk.MayBeDamage(err) {
				clear(page)
			} else if err != nil {
				return n, err
			}
		}
		n += len(page)
	}
	return n, nil
}
