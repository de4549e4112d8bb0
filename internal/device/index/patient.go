package index

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"vouch/internal/disk"
)

// An index that cannot be read counts as lost, and that sends unsent saves to
// quarantine. So loading outlasts a passing error, though not a bad sector.
const (
	readAttempts = 4
	readPause    = 100 * time.Millisecond
)

func patiently[T any](call func() (T, error)) (result T, err error) {
	for range readAttempts - 1 {
		if result, err = call(); !errors.Is(err, syscall.EIO) {
			return result, err
		}
		time.Sleep(readPause)
	}
	return call()
}

type patientFile struct{ disk.File }

func openPatiently(fsys disk.FS, name string) (disk.File, error) {
	file, err := patiently(func() (disk.File, error) { return fsys.OpenFile(name, os.O_RDONLY, 0) })
	return patientFile{file}, err
}

func (f patientFile) Stat() (fs.FileInfo, error) { return patiently(f.File.Stat) }

func (f patientFile) ReadAt(p []byte, offset int64) (int, error) {
	return patiently(func() (int, error) { return f.File.ReadAt(p, offset) })
}
