package content

import (
	"os"
	"sync/atomic"

	"vouch/internal/gather"
)

// bodyNames counts new bodies, so that one sync of their directory serves all that were made before it, spares included.
type bodyNames struct {
	made, durable atomic.Uint64
	syncs         gather.Rounds
}

// makeBody creates a body's file, unless it is a spare.
func (s *Store) makeBody(b *body) error {
	_, err := b.file.open(os.O_CREATE | os.O_EXCL)
	if err == nil && b.number.Load() == 0 {
		b.number.Store(s.names.made.Add(1))
	}
	return err
}

func (s *Store) isNamed(b *body) bool {
	number := b.number.Load()
	return number != 0 && number <= s.names.durable.Load()
}

// syncName makes a body's name durable.
func (s *Store) syncName(b *body) error {
	return s.names.syncs.DoUnless(func() bool { return s.isNamed(b) }, func() error {
		made := s.names.made.Load()
		err := s.cfg.Disk.SyncDir(bodiesDir)
		if err == nil {
			s.names.durable.Store(made)
		}
		return err
	})
}
