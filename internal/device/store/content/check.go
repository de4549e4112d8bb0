package content

import (
	"context"
	"errors"
	"fmt"

	"vouch/internal/device/store/record"
)

// Pace is called before a check reads some bytes, and may wait. It may be nil.
type Pace func(ctx context.Context, bytes int) error

func (p Pace) wait(ctx context.Context, bytes int) error {
	if p == nil {
		return nil
	}
	return p(ctx, bytes)
}

// Check reads a version past the page cache, and repairs it in place or fetches what is absent.
func (v *Version) Check(ctx context.Context, pace Pace) error { return v.check(ctx, pace, true) }

// CheckStored is Check, except that it leaves absent what was never fetched.
func (v *Version) CheckStored(ctx context.Context, pace Pace) error { return v.check(ctx, pace, false) }

// CheckStored is like Version.CheckStored. ErrDamaged means that the draft's own pages are bad.
func (d *Draft) CheckStored(ctx context.Context, pace Pace) error {
	if !d.v.retainIfNeeded() {
		return ErrEnded
	}
	defer d.v.Close()
	if err := d.Sync(); err != nil {
		return err
	}
	return d.v.check(ctx, pace, false)
}

func (v *Version) check(ctx context.Context, pace Pace, fill bool) error {
	defer v.Retain().Close()
	if v.mayBeUnwritten() {
		_ = v.store.Tidy() // While that fails, only the cache is checked.
	}
	if err := v.dropCache(); err != nil {
		return err
	}
	if !v.isFlat() {
		return v.checkLayered(ctx, pace, fill)
	}
	evictions := v.body.evictions.Load()
	fill = fill || !v.body.partial.Load()
	err := eachBlock(ctx, blockCount(v.content), parallelism, func(ctx context.Context, block int) error {
		if !fill {
			if absent, _ := v.looksAbsent(block); absent { // An error is for the check to meet.
				return nil
			}
		}
		if err := pace.wait(ctx, v.content.BlockLength(block)); err != nil {
			return err
		}
		return v.checkBlock(ctx, block)
	})
	if err != nil || !fill {
		return err
	}
	name := v.currentName()
	item, err := v.finishCheck(name, evictions)
	if further := v.body.repaired.end(); item != "" {
		v.store.report(Damage{Name: name, Quarantine: item, Err: err, Further: further})
	}
	return err
}

// dropCache has the next reads come from the disk.
func (v *Version) dropCache() (err error) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	v.syncMu.Lock()
	defer v.syncMu.Unlock()
	if !v.durable.Load() && v.written != [2]bool{} || v.mayBeUnwritten() {
		return nil // After a failed sync the cache may hold the only copy.
	}
	files := []*lazyFile{v.body.file}
	if !v.flat {
		files = v.sides[:]
	}
	for _, lazy := range files {
		if file, absent := lazy.open(0); absent == nil {
			err = errors.Join(err, file.DropCache())
		}
	}
	return err
}

// mayBeUnwritten reports whether a failed sync may have dropped an edit of v's body, which Tidy has yet to write again.
func (v *Version) mayBeUnwritten() bool {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	for other := range v.body.versions {
		if other.unsettled {
			return v.store.tidyFor.Load() != v.store.failures.Load()
		}
	}
	return false
}

// checkLayered checks a draft, or a version that is not applied yet, and then what it reads through.
func (v *Version) checkLayered(ctx context.Context, pace Pace, fill bool) error {
	for offset, more := int64(0), true; more; offset += blockSize {
		var read int
		var err error
		if read, more, err = v.checkSides(offset); err == nil && read > 0 {
			err = pace.wait(ctx, read)
		}
		if err != nil {
			return err
		}
	}
	if base := v.retainBase(); base != nil {
		defer base.Close()
		if err := base.check(ctx, pace, fill); err != nil {
			return err
		}
	}
	v.applyMu.Lock()
	wasApplied := v.isFlat()
	if v.applyMu.Unlock(); wasApplied { // The base's repairs may have come too late for its body.
		return v.check(ctx, pace, fill)
	}
	return nil
}

// retainBase opens what v reads through, or returns nil.
func (v *Version) retainBase() *Version {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	if v.base != nil {
		v.base.retain()
	}
	return v.base
}

// checkSides verifies the pages written to the block at offset.
func (v *Version) checkSides(offset int64) (read int, more bool, err error) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	layout := v.state.Current
	if v.flat {
		return 0, false, nil
	}
	for run := range layout.Runs(offset, min(offset+blockSize, layout.Size)) {
		if run.Source >= record.SideA && err == nil {
			data, giveBack := v.store.borrow(int(run.End - run.Offset))
			read, err = read+len(data), v.readSide(layout, run, data)
			giveBack()
		}
	}
	return read, offset+blockSize < layout.Size, err
}

// looksAbsent reports whether a block of a partial body was never fetched. Most
// are ruled out by one page, or a scrub would read every hole of a huge file.
func (v *Version) looksAbsent(block int) (bool, error) {
	length := v.content.BlockLength(block)
	if length > smallFile && v.blockSums(block) == nil {
		length = pageSize
	}
	data, giveBack := v.store.borrow(length)
	defer giveBack()
	_, err := v.readStored(block, data, 0)
	return err == nil && isZero(data), err
}

// checkBlock fetches a block unless it is here and good.
func (v *Version) checkBlock(ctx context.Context, block int) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if stored, err := v.isStored(block); stored || err != nil {
		return err
	}
	if _, err := v.repair(ctx, block); err != nil {
		return err
	}
	if stored, err := v.isStored(block); stored || err != nil {
		return err
	}
	return fmt.Errorf("%q, block %d: %w", v.currentName().Path, block, errNotMended)
}

// isStored fails only if it cannot tell.
func (v *Version) isStored(block int) (bool, error) {
	data, giveBack := v.store.borrow(v.content.BlockLength(block))
	defer giveBack()
	if IsHole(v.content, block) {
		_, _ = v.readStored(block, data, 0) // No read of a hole touches the disk.
		return isZero(data) || !v.isCurrent(), nil
	}
	if sound, err := v.readWhole(block, data); inconclusive(err) {
		return false, fmt.Errorf("%w: %w", ErrUnreadable, err)
	} else if !sound {
		return false, nil
	}
	if v.content.Size > smallFile && v.blockSums(block) == nil {
		v.learnSums(block, data)
	}
	return true, nil
}

func (v *Version) isCurrent() bool {
	v.body.mu.RLock()
	defer v.body.mu.RUnlock()
	return v.body.current.EqualVT(v.content)
}

var errEvicted = errors.New("it was evicted meanwhile")

// finishCheck sets the size of a body whose every block was found good.
func (v *Version) finishCheck(name Name, evictions uint64) (item string, err error) {
	b, want := v.body, int64(v.content.Size)
	b.mending.Lock()
	defer b.mending.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	stands := func() bool { // The check still speaks for the body.
		if err != nil || !b.current.EqualVT(v.content) {
			return false
		} else if b.evictions.Load() != evictions {
			err = errEvicted
		}
		return err == nil
	}
	if !stands() {
		return "", err
	}
	file, size, err := b.openToMend()
	if err == nil && size > want {
		b.unlocked(func() { item, err = v.store.keepEvidence(name, b, size, want, size) })
	}
	if size != want && stands() {
		err = file.Truncate(want)
	}
	// Filling it made its name, which a link under files/ must not outlive.
	if filled := b.partial.Load(); err == nil && (size != want || filled) {
		b.unlocked(func() { err = v.store.syncBody(file, filled) })
	}
	if stands() {
		b.hollow, b.incident = false, nil
		b.partial.Store(false)
	}
	return item, err
}
