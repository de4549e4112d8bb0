package backup

import (
	"os"
	"path/filepath"
)

// Dropping backups needs a little room before it frees any, so an empty file keeps that from other programs.
const spareFile, spareBytes = "spare", 16 << 20

// keepRoom does what the disk allows. Unless it is taking back what it had, it leaves a nearly full disk alone.
func (a *Archive) keepRoom(had bool) {
	dir, err := a.subdirectory(groupDir)
	if err != nil {
		return
	}
	defer dir.Close()
	if space, _ := dir.Space(); !had && space.Free < 4*spareBytes {
		return
	} else if file, err := dir.OpenFile(spareFile, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = file.Reserve(0, spareBytes)
		file.Close()
	}
}

func (a *Archive) useRoom() (had bool) {
	return os.Remove(filepath.Join(a.dir, groupDir, spareFile)) == nil
}
