package content

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/store/record"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// recipe says what a fragment in quarantine is a part of: a version, and then each that it was an edit of.
type recipe []layer

type layer struct {
	Content *wire.Content  // Nil for a draft.
	Layout  *record.Layout // Nil if it is no edit.
}

func (v *Version) recipe() recipe {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if r := v.madeOf.Load(); r != nil {
		return *r
	} else if v.flat {
		return recipe{{Content: v.content.CloneVT()}}
	}
	r := recipe{{v.content.CloneVT(), v.state.Current.CloneVT()}}
	if v.base != nil {
		r = append(r, v.base.recipe()...)
	}
	return r
}

// withRecipe takes what has just been set aside of a version. A fragment without one is still better kept than not.
func (v *Version) withRecipe(item quarantine.Item, err error) (quarantine.Item, error) {
	if err == nil && item.IsFragment() {
		v.KeepRecipe(item)
	}
	return item, err
}

// KeepRecipe stores, if it can, what the version's item in quarantine is made of.
func (v *Version) KeepRecipe(item quarantine.Item) {
	data, _ := json.Marshal(v.recipe()) // It has no way to fail.
	_ = v.quarantine().KeepRecipe(item.ID, data)
}

// Aside returns a verified block from an item in quarantine that has a recipe, or nil.
func (s *Store) Aside(item quarantine.Item, hash wire.Hash) []byte {
	var r recipe
	if stored, err := s.cfg.Quarantine.Recipe(item.ID); err != nil || json.Unmarshal(stored, &r) != nil || len(r) == 0 {
		return nil
	}
	block := slices.Index(wire.SplitHashes(r[0].Content.GetHashes()), hash)
	if block < 0 {
		return nil
	}
	kept, err := s.cfg.Quarantine.Open(item.ID)
	if err != nil {
		return nil
	}
	defer kept.Close()
	data := make([]byte, r[0].Content.BlockLength(block))
	if n, _ := kept.ReadAt(data, blockStart(block)); n < len(data) || wire.Sum(data) != hash {
		return nil
	}
	return data
}

// Quarantined lists the items in quarantine.
func (s *Store) Quarantined() ([]quarantine.Item, error) { return s.cfg.Quarantine.List() }

// Complete makes a fragment in quarantine a whole file, with the servers' blocks. Every byte is checked.
func (s *Store) Complete(ctx context.Context, id string) (quarantine.Item, error) {
	return s.cfg.Quarantine.Complete(id, func(item quarantine.Item, stored []byte, kept disk.File) error {
		var r recipe
		if err := errors.Join(json.Unmarshal(stored, &r), s.checkFits(item.Size)); err != nil {
			return err
		} else if r.size() != item.Size {
			return quarantine.ErrChanged
		}
		fetch := func(of *wire.Content, block int) ([]byte, error) {
			data, _, err := s.fetch(ctx, Name{Folder: item.Folder, File: item.Source, Path: item.Path}, of, block)
			return data, err
		}
		buffer := make([]byte, min(blockSize, item.Size))
		for block := range wire.BlockCount(uint64(item.Size)) {
			data := buffer[:min(blockSize, item.Size-blockStart(block))]
			_, err := kept.ReadAt(data, blockStart(block))
			if err == nil {
				err = r.complete(data, block, fetch)
			}
			if err == nil && !isZero(data) {
				_, err = kept.WriteAt(data, blockStart(block))
			} else if err == nil {
				err = kept.PunchHole(blockStart(block), int64(len(data)))
			}
			if err != nil {
				return fmt.Errorf("block %d: %w", block, err)
			}
		}
		return nil
	})
}

func (r recipe) size() int64 {
	if r[0].Layout != nil {
		return r[0].Layout.Size
	}
	return int64(r[0].Content.GetSize())
}

// complete fills the gaps in a block of the fragment.
func (r recipe) complete(data []byte, block int, fetch func(*wire.Content, int) ([]byte, error)) error {
	if hasBlock(r[0].Content, block, wire.Sum(data)) {
		return nil
	}
	fetched := make([][]byte, len(r))
	for at := 0; at < len(data); at += pageSize {
		page, offset := data[at:min(at+pageSize, len(data))], blockStart(block)+int64(at)
		depth, source := r.find(offset)
		of := r[depth]
		switch {
		case source == record.Zero:
			clear(page)
			continue
		case source != record.Base && of.Layout.Match(offset, page):
			continue
		case block >= blockCount(of.Content) || isStandIn(of.Content.BlockHash(block)):
			return quarantine.ErrChanged
		case fetched[depth] == nil:
			var err error
			if fetched[depth], err = fetch(of.Content, block); err != nil {
				return err
			}
		}
		if at >= len(fetched[depth]) {
			return io.ErrUnexpectedEOF
		}
		clear(page[copy(page, fetched[depth][at:]):])
	}
	return nil
}

// find returns the layer that a page comes from.
func (r recipe) find(offset int64) (depth int, _ record.Source) {
	for depth, l := range r {
		if l.Layout == nil {
			return depth, record.Base
		} else if source, _ := l.Layout.Page(offset / pageSize); source != record.Base {
			return depth, source
		}
	}
	return 0, record.Zero
}
