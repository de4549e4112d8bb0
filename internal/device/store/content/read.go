package content

import (
	"context"
	"errors"
	"fmt"
	"io"

	"vouch/internal/blockcodec"
	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

// ReadAt returns verified bytes, repairing damage on the way, or an error and
// none. The count is short only at the end of the file, which is no error.
func (v *Version) ReadAt(ctx context.Context, p []byte, offset int64) (int, error) {
	defer v.Retain().Close()
	return v.store.readRange(p, offset, int64(v.content.Size), func(pages []byte, offset int64) error {
		return v.readPages(ctx, pages, offset)
	})
}

// readRange serves any range from a reader of whole pages within one block.
func (s *Store) readRange(p []byte, offset, size int64, read func(pages []byte, offset int64) error) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("read at the negative offset %d", offset)
	}
	end := offset + max(0, min(int64(len(p)), size-offset))
	for at := offset; at < end; {
		stop := min(end, at-at%blockSize+blockSize)
		part, from, to := p[at-offset:stop-offset], pageFloor(at), min(pageCeiling(stop), size)
		var err error
		if from == at && to == stop {
			err = read(part, at)
		} else {
			pages, giveBack := s.borrow(int(to - from))
			err = read(pages, from)
			copy(part, pages[at-from:])
			giveBack()
		}
		if err != nil {
			clear(p)
			return 0, err
		}
		at = stop
	}
	return int(end - offset), nil
}

func (v *Version) readPages(ctx context.Context, pages []byte, offset int64) error {
	if v.isFlat() {
		return v.readFlat(ctx, pages, offset)
	}
	err := v.fetchingUnlocked(ctx, func(ctx context.Context) error {
		v.mu.RLock()
		if !v.flat {
			defer v.mu.RUnlock()
			return v.readLayered(ctx, v.state.Current, pages, offset)
		}
		v.mu.RUnlock()
		return v.readFlat(ctx, pages, offset)
	})
	block := int(offset / blockSize)
	if !errors.Is(err, ErrDamaged) || isStandIn(v.Manifest().Content.BlockHash(block)) {
		return err
	}
	// It is not applied yet, but may well have been sent.
	good, err := v.repair(ctx, block)
	if err == nil {
		copy(pages, good[offset%blockSize:])
	}
	return err
}

func (v *Version) isFlat() bool {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	return v.flat
}

func (v *Version) readLayered(ctx context.Context, layout *record.Layout, pages []byte, offset int64) error {
	for run := range layout.Runs(offset, offset+int64(len(pages))) {
		part := pages[run.Offset-offset : run.End-offset]
		var err error
		switch {
		case run.Source == record.Zero:
			clear(part)
		case run.Source != record.Base:
			err = v.readSide(layout, run, part)
		case v.base == nil:
			err = fmt.Errorf("%q: the save that it edits is gone: %w", v.currentName().Path, ErrDamaged)
		default:
			err = v.base.readPages(ctx, part, run.Offset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *Version) side(source record.Source) *lazyFile { return v.sides[source-record.SideA] }

func (v *Version) readSide(layout *record.Layout, run record.Run, part []byte) error {
	for range 2 { // This is the only copy, so a flip in the buffer must not condemn it.
		if n, err := v.readWritten(run.Source, part, run.Offset); err != nil {
			return fmt.Errorf("%w: %w", ErrUnreadable, err)
		} else if n == len(part) && layout.Match(run.Offset, part) {
			return nil
		}
	}
	return fmt.Errorf("%q, bytes %d to %d: %w", v.currentName().Path, run.Offset, run.End, ErrDamaged)
}

// Block returns a whole block, checked against its hash, for an upload. If that
// fails with ErrDamaged, or the servers do not have the block, the save is lost.
func (v *Version) Block(ctx context.Context, block int) ([]byte, error) {
	defer v.Retain().Close()
	data := make([]byte, v.content.BlockLength(block))
	if v.isFlat() {
		if sound, _ := v.readWhole(block, data); sound {
			return data, nil
		}
		return v.repair(ctx, block)
	}
	if err := v.readPages(ctx, data, blockStart(block)); err != nil {
		return nil, err
	}
	if wire.Sum(data) != v.content.BlockHash(block) {
		return nil, fmt.Errorf("%q, block %d: %w", v.currentName().Path, block, ErrDamaged)
	}
	return data, nil
}

// edited returns the content that the version started from, or nil.
func (v *Version) edited() *wire.Content {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if v.state.GetBase() == nil {
		return nil
	}
	return manifestOf(v.state.Base).Content
}

// IsEdit reports whether Patch may return anything.
func (v *Version) IsEdit() bool { return v.state.GetOverlay() }

// Patch returns a block as a patch to the same block of the version that was
// edited, or nil if the whole block is as cheap. It reads only the edited pages.
func (v *Version) Patch(ctx context.Context, block int) (*wire.Block, error) {
	if !v.state.GetOverlay() {
		return nil, nil
	}
	base, start, length := v.edited(), blockStart(block), v.content.BlockLength(block)
	if block >= blockCount(base) || IsHole(base, block) || isStandIn(base.BlockHash(block)) || isStandIn(v.content.BlockHash(block)) {
		return nil, nil
	}
	var ranges []*wire.Range
	total := 0
	for run := range v.state.Current.Runs(start, start+int64(length)) {
		if run.Source > record.Zero || run.Source == record.Zero && run.Offset < int64(base.Size) {
			ranges = append(ranges, &wire.Range{Offset: uint32(run.Offset - start), Length: uint32(run.End - run.Offset)})
			total += int(run.End - run.Offset)
		}
	}
	if !blockcodec.PatchPays(total, length) {
		return nil, nil
	}
	data, giveBack := v.store.borrow(length)
	defer giveBack()
	for _, r := range ranges {
		if _, err := v.ReadAt(ctx, data[r.Offset:][:r.Length], start+int64(r.Offset)); err != nil {
			return nil, err
		}
	}
	return blockcodec.EncodePatch(v.content.BlockHash(block), data, base.BlockHash(block), ranges), nil
}

// ReaderAt returns the version as one that reports its end.
func (v *Version) ReaderAt(ctx context.Context) io.ReaderAt { return readerAt{ctx, v} }

type readerAt struct {
	ctx     context.Context
	version *Version
}

func (r readerAt) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.version.ReadAt(r.ctx, p, offset)
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}
