package quarantine

import (
	"errors"
	"os"
	"syscall"
)

// A disk is often full of the very thing that is to be set aside, so room for an item's description is kept ahead.
const (
	spareName  = "quarantine.spare"
	spareBytes = 64 << 10
)

// KeepSpare takes that room, if there is any. After an item has used it, Drop takes it again.
func (s *Store) KeepSpare() {
	file, err := s.disk.OpenFile(spareName, os.O_RDWR|os.O_CREATE, 0o600)
	if err == nil {
		err = file.Reserve(0, spareBytes)
		_ = file.Close()
	}
	s.lacksSpare.Store(err != nil)
}

// withSpare tries a small write again with that room.
func (s *Store) withSpare(write func() error) error {
	if err := write(); !errors.Is(err, syscall.ENOSPC) || s.disk.Remove(spareName) != nil {
		return err
	}
	s.lacksSpare.Store(true)
	_ = s.disk.SyncDir(".") // A journalled disk hands out freed blocks only after that.
	return write()
}
