// Package lazy has files that are opened, and directories that are made, only once they are needed.
package lazy

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"

	"vouch/internal/disk"
)

// File opens on first use, so that a long queue of saves holds no descriptors.
type File struct {
	Disk disk.FS
	Name string

	mu   sync.Mutex
	file disk.File
}

// Open returns the file for reading and writing. The flag counts only if it is not open yet.
func (f *File) Open(flag int) (file disk.File, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil {
		if file, err = f.Disk.OpenFile(f.Name, os.O_RDWR|flag, 0o600); err != nil {
			return nil, err
		}
		f.file = file
	}
	return f.file, nil
}

// Read fills p, with zeros where the file has no bytes, and returns how many it had.
func (f *File) Read(p []byte, offset int64) (n int, err error) {
	file, err := f.Open(0)
	if err == nil {
		n, err = file.ReadAt(p, offset)
	}
	clear(p[n:])
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return n, nil
	}
	return n, err
}

// Write makes the file if need be.
func (f *File) Write(p []byte, offset int64) error {
	file, err := f.Open(os.O_CREATE)
	if err == nil {
		_, err = file.WriteAt(p, offset)
	}
	return err
}

// Sync fails if there is no file.
func (f *File) Sync() error {
	file, err := f.Open(0)
	if err != nil {
		return err
	}
	return file.Sync()
}

// Close ignores errors: only a sync promises anything.
func (f *File) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file != nil {
		_ = f.file.Close()
		f.file = nil
	}
}
