package quarantine

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"strings"

	"vouch/internal/disk"
	"vouch/internal/wire"
)

// recipeName is the file that says what an item is made of, and so how to complete a fragment: a hash, and then what it is the hash of.
const recipeName = "recipe"

// OnlyChangedBlocks ends the reason of an item that has holes where its file was good.
const OnlyChangedBlocks = "; only the changed blocks are kept"

// IsFragment reports whether the item is not a whole file, and so must not replace one.
func (i Item) IsFragment() bool { return strings.HasSuffix(i.Reason, OnlyChangedBlocks) }

// KeepRecipe durably stores what Complete will need.
func (s *Store) KeepRecipe(id string, recipe []byte) error {
	sum := wire.Sum(recipe)
	err := s.withSpare(func() error {
		return s.write(path.Join(root, id, recipeName), os.O_CREATE|os.O_TRUNC, func(file disk.File) error {
			_, err := file.WriteAt(append(sum[:], recipe...), 0)
			return err
		})
	})
	return errors.Join(err, s.disk.SyncDir(path.Join(root, id)))
}

// Recipe returns what KeepRecipe stored.
func (s *Store) Recipe(id string) ([]byte, error) {
	file, err := s.disk.OpenFile(path.Join(root, id, recipeName), os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return nil, err
	} else if len(data) < wire.HashSize || wire.Hash(data) != wire.Sum(data[wire.HashSize:]) {
		return nil, ErrChanged
	}
	return data[wire.HashSize:], nil
}

// Complete has fill make a fragment whole. It returns as it is any item that has no recipe.
func (s *Store) Complete(id string, fill func(_ Item, recipe []byte, kept disk.File) error) (Item, error) {
	item, err := s.Get(id)
	if err != nil || !item.IsFragment() {
		return item, err
	}
	recipe, err := s.Recipe(id)
	if errors.Is(err, fs.ErrNotExist) {
		return item, nil
	}
	name, _, lost := s.find(id)
	if err = errors.Join(err, lost); err != nil {
		return item, err
	}
	kept, err := s.disk.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return item, err
	} else if err := errors.Join(fill(item, recipe, kept), kept.Sync(), kept.Close()); err != nil {
		return item, err
	}
	reason := strings.TrimSuffix(item.Reason, OnlyChangedBlocks)
	sum := s.sumOf(context.Background(), name, reason)
	if err := s.redescribe(id, func(described *about) { described.Reason, described.Sum = reason, sum }); err != nil {
		return item, err
	}
	return s.Get(id)
}

// Unsound ends the reason of an item in which some bytes are not those that were written.
const Unsound = "; some of its bytes are damaged"

// IsUnsound reports whether restoring the item would publish damage.
func (i Item) IsUnsound() bool { return strings.HasSuffix(i.Reason, Unsound) }
