package space

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
)

// pinsDir has an empty file for each choice of pin or unpin, so that these outlast the index.
const pinsDir = "pins"

const pinName = "%x-%x-%d" // Folder, file, choice.

// RecordPin runs after a path has been pinned or unpinned. It also forgets the choices that no longer stand.
func (s *Keeper) RecordPin(name string) error {
	recorded, err := s.disk.List(pinsDir)
	if err != nil && !disk.IsAbsence(err) {
		return err
	}
	var chosen string
	var ended []string
	s.core.Locked(func() {
		if e, err := s.core.Lookup(name); err == nil && (e.Keep == entry.Keep_PINNED || e.Keep == entry.Keep_UNPINNED) {
			chosen = fmt.Sprintf(pinName, e.Folder.Id, e.ID, e.Keep)
		}
		for _, item := range recorded {
			if f, e, keep := s.pinOf(item.Name); f != nil && !f.Rebuilding && (e.Entry == nil || e.Keep != keep) {
				ended = append(ended, item.Name)
			}
		}
	})
	return s.recordPins(chosen, ended)
}

func (s *Keeper) recordPins(chosen string, ended []string) (err error) {
	if err = s.disk.Mkdir(pinsDir, 0o700); errors.Is(err, fs.ErrExist) {
		err = nil
	}
	for _, name := range ended {
		err = errors.Join(err, s.disk.Remove(path.Join(pinsDir, name)))
	}
	if chosen != "" && err == nil {
		var file disk.File
		if file, err = s.disk.OpenFile(path.Join(pinsDir, chosen), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			err = file.Close()
		}
	}
	return errors.Join(err, s.disk.SyncDir(pinsDir), s.disk.SyncDir("."))
}

func (s *Keeper) pinOf(name string) (f *tree.Folder, e tree.File, keep entry.Keep) {
	f, id, keep := s.parsePin(name)
	if f != nil {
		e = s.core.Get(f.Key(id))
	}
	return f, e, keep
}

func (s *Keeper) parsePin(name string) (f *tree.Folder, id uint64, keep entry.Keep) {
	var folder uint64
	if _, err := fmt.Sscanf(name, pinName, &folder, &id, &keep); err == nil {
		f = tree.FolderWithID(s.core, folder)
	}
	return f, id, keep
}

// RecordedPins returns the files of a folder that RecallPins looks for. The core is not locked.
func (s *Keeper) RecordedPins(f *tree.Folder) (files []uint64, _ error) {
	recorded, err := s.disk.List(pinsDir)
	if disk.IsAbsence(err) {
		return nil, nil
	}
	tree.InChunks(s.core, recorded, func(item disk.Entry) {
		if in, id, _ := s.parsePin(item.Name); in == f {
			files = append(files, id)
		}
	})
	return files, err
}

// RecallPins runs once a folder's rebuild has caught up. The core is not locked.
func (s *Keeper) RecallPins(rebuilt *tree.Folder) error {
	recorded, err := s.disk.List(pinsDir)
	if disk.IsAbsence(err) {
		return nil
	}
	tree.InChunks(s.core, recorded, func(item disk.Entry) {
		if f, e, keep := s.pinOf(item.Name); f == rebuilt && e.Entry != nil && e.Keep != keep && e.Keep != entry.Keep_ON_DEMAND {
			s.core.SetKeep(e.Key, keep)
		}
	})
	return err
}
