package syncer

import (
	"context"
	"errors"

	"vouch/internal/wire"
)

var errNewFolder = errors.New("the device has been given a folder that it had not heard of")

// access is what the core has been told of the device's folders. It never changes.
type access struct {
	folders map[uint64]bool
	changes uint64
}

func (s *Syncer) noteAccess(welcome *wire.Welcome) {
	now := &access{map[uint64]bool{}, s.AccessChanges()}
	if !welcome.SameAccess {
		now.changes++
	}
	for _, grant := range welcome.Grants {
		now.folders[grant.Folder.Id] = true
	}
	s.access.Store(now)
}

// AccessChanges grows with each connection, and each decision of an administrator on the device.
func (s *Syncer) AccessChanges() uint64 {
	if a := s.access.Load(); a != nil {
		return a.changes
	}
	return 0
}

// KnownFolders returns a check, for later, that the device had by now heard of every folder that it has been given.
func (s *Syncer) KnownFolders() (check func(context.Context) error) {
	known := s.access.Load()
	return func(ctx context.Context) error {
		given, err := s.link.Folders(ctx)
		for _, folder := range given.GetFolders() {
			if known == nil || !known.folders[folder.Id] {
				return errNewFolder
			}
		}
		return err
	}
}

// TellHeld says which files the device holds, and returns those that an administrator has said to accept.
func (s *Syncer) TellHeld(ctx context.Context, held *wire.HeldFiles) (*wire.AcceptOrder, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.AcceptOrder, error) { return s.link.TellHeld(ctx, held) })
}
