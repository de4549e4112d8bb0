package content

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/blockcodec"
	"vouch/internal/device/record"
	"vouch/internal/wire"
)

// Version is frozen content. It is usable while it is open or not yet retired,
// and holds file descriptors only while it is open.
//
// Inside this package it is also the storage of a draft, before it has content.
// It is layered (read through its layout, its sides and its base) until it is
// flat (read from its body).
type Version struct {
	store   *Store
	state   *record.Draft // Nil if it came from Open. Only the journal changes it.
	sides   [2]*lazyFile
	hasSide [2]bool // Sides that may exist as files of their own.
	content *wire.Content
	sums    []byte // Manifest.Record.

	applyMu sync.Mutex

	syncMu  sync.Mutex
	written [2]bool // Sides with unsynced pages.
	named   [2]bool // Sides whose names are durable.
	suspect bool    // A sync may have failed, so unsynced pages must be written again.
	heeded  uint64  // The store's failures that suspect accounts for.
	durable atomic.Bool

	writeOut writeOut

	mu sync.RWMutex
	// Changed only under both mu and the store's lock.
	flat bool
	base *Version
	body *body

	// Under the store's lock.
	name         Name
	manifest     Manifest
	opens        int
	children     map[*Version]struct{} // Overlays that read through it.
	journaled    bool
	retired      bool
	retireLogged bool
	unsettled    bool

	unreadableSince atomic.Pointer[time.Time] // When SetAside first met an error.

	lastRead, readAhead atomic.Int64 // One past the last block read, and the last one asked for early.
}

// ID returns the id of the draft or download that it came from; zero if it came from Open.
func (v *Version) ID() ID { return ID(v.state.GetId()) }

// Manifest describes the version. The caller must not change it.
func (v *Version) Manifest() Manifest {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	return v.manifest
}

func (v *Version) currentName() Name {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	return v.name
}

// Rename is like Draft.Rename; Store.Sync makes it durable. A version from Open is in no journal.
func (v *Version) Rename(name Name) {
	v.store.mu.Lock()
	v.name = name
	v.store.mu.Unlock()
	v.store.journal.Insist(&record.Entry{Id: uint64(v.ID()), Label: name.label()})
}

func (v *Version) log(entry *record.Entry) error {
	entry.Id = uint64(v.ID())
	return v.store.journal.Append(entry)
}

// Retain opens the version once more, and returns it.
func (v *Version) Retain() *Version {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	v.retain()
	return v
}

// Close undoes one Retain, or the call that returned the version.
func (v *Version) Close() {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	v.release()
}

// Retire says that the version need not survive a restart, except in its
// body. It may be recovered again until the next Tidy.
func (v *Version) Retire() {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	if v.journaled {
		v.retired = true
		v.store.untidy[v] = struct{}{}
	}
}

// The methods from here to ReadAt need the store's lock.

func (v *Version) retain() {
	if v.opens++; v.opens > 1 {
		return
	}
	v.body.opens++
	if v.base != nil {
		v.base.retain()
	}
}

func (v *Version) release() {
	if v.opens <= 0 {
		panic("content: a version was closed more often than it was opened")
	}
	if v.opens--; v.opens > 0 {
		return
	}
	v.closeSides()
	v.body.release()
	if v.base != nil {
		v.base.release()
	}
	if _, swept := v.store.swept[v.body]; swept || v.journaled && v.retired {
		v.store.callForTidy()
	}
	v.dropIfDone()
}

func (v *Version) closeSides() {
	for _, side := range v.sides {
		if side != nil && side != v.body.file {
			side.close()
		}
	}
}

func (v *Version) queued() bool { return v.journaled && !v.retired }

func (v *Version) needed() bool { return v.opens > 0 || len(v.children) > 0 || v.queued() }

func (v *Version) join(b *body) {
	v.body = b
	b.versions[v] = struct{}{}
	if v.opens > 0 {
		b.opens++
	}
}

func (v *Version) leave() {
	b := v.body
	delete(b.versions, v)
	if v.opens > 0 {
		b.release()
	}
	if _, swept := v.store.swept[b]; len(b.versions) == 0 && !swept && v.store.bodies[b.id] == b {
		delete(v.store.bodies, b.id)
	}
}

func (v *Version) stackOn(base *Version) {
	if base.children == nil {
		base.children = map[*Version]struct{}{}
	}
	v.base, base.children[v] = base, struct{}{}
	v.join(base.body)
}

func (v *Version) unstack() {
	base := v.base
	if base == nil {
		return
	}
	v.base = nil
	delete(base.children, v)
	if v.opens > 0 {
		base.release()
	} else {
		base.dropIfDone()
	}
}

func (v *Version) dropIfDone() {
	if !v.needed() && !v.journaled {
		v.unstack()
		v.leave()
	}
}

// ReadAt returns verified bytes, repairing damage on the way, or an error and
// none. The count is short only at the end of the file, which is no error.
func (v *Version) ReadAt(ctx context.Context, p []byte, offset int64) (int, error) {
	defer v.Retain().Close()
	return readRange(p, offset, int64(v.content.Size), func(pages []byte, offset int64) error {
		return v.readPages(ctx, pages, offset)
	})
}

// readRange serves any range from a reader of whole pages within one block.
func readRange(p []byte, offset, size int64, read func(pages []byte, offset int64) error) (int, error) {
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
			pages, giveBack := borrow(int(to - from))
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
	n, err := v.side(run.Source).read(part, run.Offset)
	if err == nil && (n < len(part) || !layout.Match(run.Offset, part)) {
		return fmt.Errorf("%q, bytes %d to %d: %w", v.currentName().Path, run.Offset, run.End, ErrDamaged)
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return nil
}

// Block returns a whole block, checked against its hash, for an upload. If that
// fails with ErrDamaged, or the servers do not have the block, the save is lost.
func (v *Version) Block(ctx context.Context, block int) ([]byte, error) {
	defer v.Retain().Close()
	data := make([]byte, v.content.BlockLength(block))
	if v.isFlat() {
		if v.readWhole(block, data) {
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
	if total > length/2 {
		return nil, nil
	}
	data, giveBack := borrow(length)
	defer giveBack()
	for _, r := range ranges {
		if _, err := v.ReadAt(ctx, data[r.Offset:][:r.Length], start+int64(r.Offset)); err != nil {
			return nil, err
		}
	}
	return blockcodec.EncodePatch(v.content.BlockHash(block), data, base.BlockHash(block), ranges), nil
}
