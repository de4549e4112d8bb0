package pack

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"vouch/internal/disk"
	"vouch/internal/wire"
)

// Reread tries again the packs that a replay could not read in full, and takes in the blocks that the index lacks.
// Read errors may pass, and may have struck every copy at once.
func (s *Store) Reread(ctx context.Context) (failures error) {
	s.mu.Lock()
	var unread []uint32
	for number, info := range s.packs {
		if info.unread > 0 {
			unread = append(unread, number)
		}
	}
	s.mu.Unlock()
	for _, number := range unread {
		select {
		case s.rewrites <- struct{}{}:
			failures = errors.Join(failures, s.reread(s.info(number)))
			<-s.rewrites
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return failures
}

// reread changes nothing unless more can be read than before, since it also brings back what was collected meanwhile.
func (s *Store) reread(info packInfo) error {
	file, _, err := s.open(info.id.number)
	if errors.Is(err, fs.ErrNotExist) {
		return s.takeIn(info, nil, 0)
	} else if err != nil {
		return err
	}
	defer file.Close()
	found, err := scan(file, info.id.boot, 0, info.size)
	if err != nil || found.unread >= info.unread {
		return err
	}
	buffer := blockBuffers.Get().(*[wire.BlockSize]byte)
	defer blockBuffers.Put(buffer)
	for headers := range slices.Chunk(found.headers, 1024) {
		records := make([]record, len(headers))
		for i, h := range headers {
			if records[i] = (record{header: h, replayed: true}); !h.kind.holdsBlock() {
				continue
			}
			switch _, err := readData(file, h.key, entry{offset: h.offset, length: h.length, compressed: h.kind == kindCompressed}, buffer[:]); {
			case disk.IsUnreadable(err):
				records[i].unread = true
			case isDamage(err):
				records[i].kind = kindStamp
			case err != nil:
				return err
			}
		}
		if err := s.takeIn(info, records, info.unread); err != nil {
			return err
		}
	}
	return s.takeIn(info, nil, found.unread)
}

// takeIn displaces no good copy.
func (s *Store) takeIn(info packInfo, records []record, unread int64) error {
	return s.update(func(c *change) error {
		for i, r := range records {
			if e, err := s.index.entry(r.key); err != nil {
				return err
			} else if e.state() == wire.CopyState_GOOD {
				records[i].kind = kindStamp
			}
		}
		s.packs[info.id.number].unread = unread
		return c.index(info.id, records, info.size, 0)
	})
}
