package files

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"vouch/internal/device/entry"
	"vouch/internal/disk"
)

// pinsDir has an empty file for each choice of pin or unpin, so that these outlast the index.
const pinsDir = "pins"

const pinName = "%x-%x-%d" // Folder, file, choice.

// RecordPin runs after a path has been pinned or unpinned. It also forgets the choices that no longer stand.
func (c *Core) RecordPin(name string) error {
	recorded, err := c.cfg.Disk.List(pinsDir)
	if err != nil && !disk.IsAbsence(err) {
		return err
	}
	var chosen string
	var ended []string
	c.locked(func() {
		if e, err := c.find(name); err == nil && (e.Keep == entry.Keep_PINNED || e.Keep == entry.Keep_UNPINNED) {
			chosen = fmt.Sprintf(pinName, e.folder.Id, e.id, e.Keep)
		}
		for _, item := range recorded {
			if f, e, keep := c.pinOf(item.Name); f != nil && !f.Rebuilding && (e == nil || e.Keep != keep) {
				ended = append(ended, item.Name)
			}
		}
	})
	if err = c.cfg.Disk.Mkdir(pinsDir, 0o700); errors.Is(err, fs.ErrExist) {
		err = nil
	}
	for _, name := range ended {
		err = errors.Join(err, c.cfg.Disk.Remove(path.Join(pinsDir, name)))
	}
	if chosen != "" && err == nil {
		var file disk.File
		if file, err = c.cfg.Disk.OpenFile(path.Join(pinsDir, chosen), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			err = file.Close()
		}
	}
	return errors.Join(err, c.cfg.Disk.SyncDir(pinsDir), c.cfg.Disk.SyncDir("."))
}

func (c *Core) pinOf(name string) (f *folder, e *file, keep entry.Keep) {
	var folder, id uint64
	if _, err := fmt.Sscanf(name, pinName, &folder, &id, &keep); err == nil {
		if f = c.folderWithID(folder); f != nil {
			e = c.get(key{f, id})
		}
	}
	return f, e, keep
}

// recallPins runs once a rebuild has caught up.
func (r *rebuilder) recallPins() error {
	recorded, err := r.cfg.Disk.List(pinsDir)
	if disk.IsAbsence(err) {
		return nil
	}
	inChunks(r.Core, recorded, func(item disk.Entry) {
		if f, e, keep := r.pinOf(item.Name); f == r.folder && e != nil && e.Keep != keep && e.Keep != entry.Keep_ON_DEMAND {
			e.Keep = keep
			r.save(e)
		}
	})
	return err
}
