package content

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"vouch/internal/device/store/record"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// Apply makes the version's body hold it, and returns its manifest. That is free
// for a whole file written in order. An overlay is synced, then applied in place,
// after any that it is stacked on; close and retire its base first, to spare a
// copy of each edited block. If the body has moved on or was removed, the
// version gets a new one: the only case in which the manifest changes. Applying
// a version again does nothing, even if a later one has been applied since.
func (v *Version) Apply() (Manifest, error) {
	if v.isFlat() {
		return v.Manifest(), nil
	}
	if v.Unhashed() {
		return Manifest{}, ErrUnhashed
	}
	defer v.Retain().Close()
	if err := v.store.redo(v.waitsFor); err != nil {
		return Manifest{}, err
	}
	v.applyMu.Lock()
	defer v.applyMu.Unlock()
	if v.isFlat() {
		return v.Manifest(), nil
	}
	if v.base != nil {
		if _, err := v.base.Apply(); err != nil {
			return Manifest{}, err
		}
	}
	if err := v.store.Sync(v); err != nil {
		return Manifest{}, err
	}
	if slices.ContainsFunc(wire.SplitHashes(v.content.Hashes), isStandIn) {
		v.madeOf.Store(new(v.recipe()))
	}
	applied, err := v.applyInPlace()
	if err == nil && !applied {
		err = v.applyToNewBody()
	}
	if err != nil {
		return Manifest{}, err
	}
	return v.Manifest(), nil
}

func (v *Version) applyInPlace() (bool, error) {
	b, step, err := v.claimBody()
	if b == nil {
		return false, err
	}
	// From here a crash is followed by a redo, so the body may be changed. Readers do not wait for that.
	if err := v.store.journal.Sync(); err != nil {
		return false, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := v.copyPages(b, step); err != nil {
		return false, err
	}
	v.becomeFlat(b, true)
	return true, nil
}

// claimBody makes the version a torn one, which later ones wait for. It returns no body if that has moved on.
func (v *Version) claimBody() (b *body, step int64, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if b = v.body; v.base != nil {
		b = v.base.body
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !v.state.Applied && v.state.Overlay && (v.state.Forked || b.doomed.Load() || !b.current.EqualVT(v.base.content)) {
		return nil, 0, nil
	}
	if step, err = v.moveStep(b); err != nil {
		return nil, 0, err
	}
	if !v.state.Applied {
		if err := v.prepare(b); err != nil {
			return nil, 0, err
		}
		b.current = v.content // A redo leaves this alone: later versions may be in the body too.
		v.store.mu.Lock()
		v.store.torn[v] = struct{}{}
		v.store.mu.Unlock()
	} else if b != v.body { // Rot took its base's entries, and that has had to get a new body.
		b.current = v.content
	}
	return b, step, nil
}

// copyPages can be repeated, so long as later versions are then repeated too.
// It copies rot as it finds it: the block's hash exposes that to any reader.
func (v *Version) copyPages(b *body, step int64) error {
	file, _, err := b.openToMend()
	if err != nil {
		return err
	}
	layout, moved := v.state.Current, mover{v: v, body: file, step: step}
	for run := range layout.Runs(0, layout.Size) {
		switch {
		case run.Source == record.Zero:
			// The last page is freed only if the range covers all of it.
			err = file.PunchHole(run.Offset, pageCeiling(run.End)-run.Offset)
		case run.Source != record.Base && v.side(run.Source) != b.file:
			err = moved.copy(run)
		}
		if err != nil {
			return err
		}
	}
	return file.Truncate(layout.Size)
}

func (v *Version) copyRun(to disk.File, run record.Run) error {
	data, giveBack := v.store.borrow(int(run.End - run.Offset))
	defer giveBack()
	n, err := v.readWritten(run.Source, data, run.Offset)
	if err == nil && n > 0 {
		_, err = to.WriteAt(data[:n], run.Offset)
	}
	return err
}

func (v *Version) frozenIn(b *body) *record.Frozen {
	manifest := v.Manifest()
	manifest.Body = b.id
	return manifest.frozen()
}

// becomeFlat needs v.mu.
func (v *Version) becomeFlat(b *body, unsettled bool) {
	v.saveSums(b, v.content)
	s := v.store
	s.mu.Lock()
	defer s.mu.Unlock()
	if b != v.body {
		v.leave()
		v.join(b)
	}
	v.flat, v.manifest.Body, v.unsettled = true, b.id, unsettled
	v.unstack()
	delete(s.torn, v)
	s.untidy[v] = struct{}{}
}

func (v *Version) applyToNewBody() error {
	s := v.store
	s.mu.Lock()
	b := s.body(v.ID())
	s.mu.Unlock()
	if err := v.copyToBody(b.id); err != nil {
		return err
	}
	v.mu.Lock()
	err := v.log(&record.Entry{Apply: true, Settle: true, Sealed: v.frozenIn(b)})
	v.mu.Unlock()
	if err != nil {
		return err
	}
	// The caller will change this body, so a restart must not copy over it again.
	if err := s.journal.Sync(); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.current, b.hollow = v.content, true
	b.partial.Store(v.Manifest().Partial)
	v.becomeFlat(b, false)
	return nil
}

func (v *Version) copyToBody(id ID) error {
	if err := v.store.checkFits(v.copyBytes()); err != nil {
		return err
	}
	fsys := v.store.cfg.Disk
	file, err := fsys.OpenFile(Path(id), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := v.copyTo(file); errors.Is(err, syscall.ENOSPC) {
		return errors.Join(err, file.Truncate(0))
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), fsys.SyncDir(bodiesDir))
}

// copyTo writes out all that is on this disk, unverified and without the network.
// ErrUnreadable means that it did so with zeros for what the disk refused to read.
func (v *Version) copyTo(file disk.File) error {
	v.mu.RLock()
	defer v.mu.RUnlock()
	size := v.size()
	buffer, giveBack := v.store.borrow(int(min(blockSize, size)))
	defer giveBack()
	var unreadable error
	for offset := int64(0); offset < size; offset += blockSize {
		data := buffer[:min(blockSize, size-offset)]
		if unreadable = weakest(unreadable, v.readUnverified(data, offset)); isZero(data) {
			continue
		}
		if _, err := file.WriteAt(data, offset); err != nil {
			return err
		}
	}
	if err := file.Truncate(size); err != nil || unreadable == nil {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, unreadable)
}

// readUnverified needs v.mu. Its bytes go only where they will be verified, or to quarantine.
func (v *Version) readUnverified(pages []byte, offset int64) (failure error) {
	if v.flat {
		if block := int(offset / blockSize); IsHole(v.content, block) {
			clear(pages)
		} else {
			failure = salvage(pages, func(p []byte, at int) (int, error) { return v.readStored(block, p, int(offset%blockSize)+at) })
		}
		return failure
	}
	for run := range v.state.Current.Runs(offset, offset+int64(len(pages))) {
		var err error
		switch part := pages[run.Offset-offset : run.End-offset]; {
		case run.Source >= record.SideA:
			err = salvage(part, func(p []byte, at int) (int, error) { return v.readWritten(run.Source, p, run.Offset+int64(at)) })
		case run.Source == record.Base && v.base != nil:
			v.base.mu.RLock()
			err = v.base.readUnverified(part, run.Offset)
			v.base.mu.RUnlock()
		default:
			clear(part)
		}
		failure = weakest(failure, err)
	}
	return failure
}
