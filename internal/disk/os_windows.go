package disk

import (
	"errors"
	"io/fs"
	"time"
)

// Windows has no real FS yet. This much lets the packages that use only the interface compile there.

// Direct is no flag here.
const Direct = 0

var systemDamage []error

// StatOf describes a file further.
func StatOf(fs.FileInfo) Stat { return Stat{Links: 1} }

// WritePrivateFile fails.
func WritePrivateFile(path string, _ []byte) error {
	return &fs.PathError{Op: "write", Path: path, Err: errors.ErrUnsupported}
}

// ChangeTime is the nearest that fs.FileInfo has here.
func ChangeTime(info fs.FileInfo) time.Time { return info.ModTime() }
