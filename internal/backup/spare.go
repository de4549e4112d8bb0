package backup

import (
	"os"
	"path/filepath"
)

// Dropping backups needs a little room before it frees any, so an empty file keeps that from other programs.
const spareFile, spareBytes = "spare", 16 << 20

// keepRoom does what the disk allows.
func (a *Archive) keepRoom() {
	dir, err := a.subdirectory(groupDir)
	if err != nil {
		return
	}
	defer dir.Close()
	if space, _ := dir.Space(); space.Free < 4*spareBytes {
		return
	} else if file, err := dir.OpenFile(spareFile, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = file.Reserve(0, spareBytes)
		file.Close()
	}
}

func (a *Archive) useRoom() { _ = os.Remove(filepath.Join(a.dir, groupDir, spareFile)) }
