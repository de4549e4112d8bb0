package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"vouch/internal/disk"
)

// paddedFS pads Pebble's logs. Pebble gains the same by reusing old logs, which
// a quiet cluster takes months to fill, and so it reads past a log's end as past such a one.
type paddedFS struct{ vfs.FS }

func (f paddedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || category != "pebble-wal" {
		return file, err
	}
	return &paddedLog{File: file}, nil
}

func (f paddedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	old, err := f.Stat(oldName)
	if err != nil {
		return nil, err
	}
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	if err != nil {
		return nil, err
	}
	return &paddedLog{File: file, padding: disk.Padding{End: old.Size()}}, nil
}

func (f paddedFS) Unwrap() vfs.FS { return f.FS }

// paddedLog has one writer at a time, which also syncs it.
type paddedLog struct {
	vfs.File
	end     int64
	padding disk.Padding
}

func (l *paddedLog) Write(p []byte) (int, error) {
	n, err := l.File.Write(p)
	l.end += int64(n)
	return n, err
}

func (l *paddedLog) SyncData() error {
	l.padding.Follow(l.File, l.end, time.Now())
	return l.File.SyncData()
}
