package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/time/rate"
)

const scrubBytesPerSecond = 16 << 20

// Scrub checks every table's checksums at a gentle pace, so that rot in cold
// data is healed before it strikes a second replica. Damage fails the store.
func (s *Store) Scrub(ctx context.Context) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return s.check(err)
	}
	pace := rate.NewLimiter(scrubBytesPerSecond, scrubBytesPerSecond)
	for _, tables := range levels {
		for _, table := range tables {
			for left := int(table.Size); left > 0; left -= scrubBytesPerSecond {
				if err := pace.WaitN(ctx, min(left, scrubBytesPerSecond)); err != nil {
					return err
				}
			}
			name := table.BackingSSTNum.String() + ".sst"
			// A table that is gone has been compacted, which checked it.
			if err := s.scrubTable(ctx, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return s.check(fmt.Errorf("scrub %s: %w", name, err))
			}
		}
	}
	return nil
}

func (s *Store) scrubTable(ctx context.Context, name string) error {
	file, err := s.disk.fs.Open(s.disk.fs.PathJoin(s.disk.path(databaseDir), name))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.WithoutCancel(ctx), readable, s.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
