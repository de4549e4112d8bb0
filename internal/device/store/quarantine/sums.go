package quarantine

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"strings"

	"lukechampine.com/blake3"

	"vouch/internal/wire"
)

// Sum is the BLAKE3 hash of an item's bytes, or of a link's target, as they were set aside.
// A fragment and a directory have none, nor has what could not be read then.
type Sum string

// ErrChanged means that an item's bytes do not have its Sum.
var ErrChanged = errors.New("its bytes have changed on the disk since they were set aside")

func sumOf(bytes io.Reader) (Sum, error) {
	hash := blake3.New(wire.HashSize, nil)
	if _, err := io.Copy(hash, bytes); err != nil {
		return "", err
	}
	return Sum(hex.EncodeToString(hash.Sum(nil))), nil
}

// Check reads an item's bytes to their end.
func (want Sum) Check(bytes io.Reader) error {
	got, err := sumOf(bytes)
	if err == nil && want != "" && got != want {
		return ErrChanged
	}
	return err
}

func (s *Store) sumOf(ctx context.Context, name, reason string) (sum Sum) {
	switch info, err := s.disk.Lstat(name); {
	case err != nil || Item{Reason: reason}.IsFragment():
	case info.Mode().IsRegular():
		if file, err := s.disk.OpenFile(name, os.O_RDONLY, 0); err == nil {
			defer file.Close()
			sum, _ = sumOf(stoppable{io.NewSectionReader(file, 0, info.Size()), ctx.Err})
		}
	case info.Mode().Type() == fs.ModeSymlink:
		if target, err := s.disk.Readlink(name); err == nil {
			sum, _ = sumOf(strings.NewReader(target))
		}
	}
	return sum
}

// sumAgain takes an item's bytes as they are now.
func (s *Store) sumAgain(ctx context.Context, id string) error {
	kept, _, err := s.find(id)
	item, unread := s.Get(id)
	if err = errors.Join(err, unread); err != nil {
		return err
	}
	if sum := s.sumOf(ctx, kept, item.Reason); sum != item.Sum {
		return s.redescribe(id, func(described *about) { described.Sum, described.Size = sum, nil })
	}
	return nil
}

// SumOlder gives a sum to items that lack one, so that later damage shows.
func (s *Store) SumOlder(ctx context.Context, items []Item) {
	for _, item := range items {
		_ = s.sumAgain(ctx, item.ID) // The next start tries again.
	}
}

// stoppable ends a long read with its context.
type stoppable struct {
	io.Reader
	stopped func() error
}

func (r stoppable) Read(p []byte) (int, error) {
	if err := r.stopped(); err != nil {
		return 0, err
	}
	return r.Reader.Read(p)
}
