package content

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

// Memory can change, so a new check must never be taken on the strength of an earlier test:
// it would vouch for a bit that flipped in between. Wherever bytes pass from one check to
// another, the new check is taken first, and the same buffer is then tested against the old.

// sumsOfBlock returns the page sums of data, or nil unless it is that block of the content.
func sumsOfBlock(data []byte, content *wire.Content, block int) record.Sums {
	if len(data) != content.BlockLength(block) {
		return nil
	}
	sums := record.SumPages(data)
	if wire.Sum(data) != content.BlockHash(block) {
		return nil
	}
	return sums
}

// recheck tests bytes that were read from a layered version. Any past its end must be zero.
func (v *Version) recheck(ctx context.Context, layout *record.Layout, data []byte, offset int64) error {
	if len(data) == 0 || offset%pageSize == 0 && v.matchesSums(layout, data, offset) {
		return nil
	}
	return v.readsAgainAs(data, func(again []byte) (int, error) {
		return v.store.readRange(again, offset, layout.Size, func(pages []byte, offset int64) error {
			return v.readLayered(ctx, layout, pages, offset)
		})
	})
}

// matchesSums spares most rechecks a read. It is false for part of a page, and where the base's sums are lost.
func (v *Version) matchesSums(layout *record.Layout, pages []byte, offset int64) bool {
	inherited := sync.OnceValue(func() record.Sums { return v.base.recordedSums(int(offset / blockSize)) })
	for run := range layout.Runs(offset, offset+int64(len(pages))) {
		part := pages[run.Offset-offset : run.End-offset]
		switch {
		case run.Source == record.Zero && isZero(part):
		case run.Source == record.Base && inherited() != nil && inherited().Match(int(run.Offset%blockSize/pageSize), part):
		case run.Source >= record.SideA && layout.Match(run.Offset, part):
		default:
			return false
		}
	}
	return true
}

// readsAgainAs tests bytes against a second verified read.
func (v *Version) readsAgainAs(data []byte, read func(again []byte) (int, error)) error {
	again, giveBack := v.store.borrow(len(data))
	defer giveBack()
	n, err := read(again)
	if err == nil && (!bytes.Equal(data[:n], again[:n]) || !isZero(data[n:])) {
		return v.flipped()
	}
	return err
}

// checkLayout tests the record itself. A page's sum says nothing of the file's size, or of a page that is taken for unwritten.
func (v *Version) checkLayout() error {
	if !v.state.IsIntact() {
		return fmt.Errorf("%w: %w", ErrDamaged, v.flipped())
	}
	return nil
}

// flipped reports bad memory.
func (v *Version) flipped() error {
	v.store.report(Damage{Name: v.currentName(), Err: ErrFlipped})
	return ErrFlipped
}

// despiteFlips gives a step that can be repeated a second try.
func despiteFlips(step func() error) error {
	if err := step(); !errors.Is(err, ErrFlipped) {
		return err
	}
	return step()
}
