package content

import (
	"context"
	"fmt"
	"os"
	"sync"
	"syscall"

	"vouch/internal/device/record"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// Draft is a file being written. Nothing it does disturbs its base.
type Draft struct {
	v       *Version
	hashing sync.WaitGroup
	behind  behind
	unsure  bool // The last sync may not be durable, so the one before still needs its pages.

	// Under v.mu.
	ended     bool
	scattered bool  // Side A alone is not the file, so it needs an Apply.
	next      int64 // Where a sequential writer would continue.
	hashes    map[int]*earlyHash
}

// Create starts an empty draft, for a new file or one truncated to nothing.
func (s *Store) Create(name Name) (*Draft, error) {
	return s.beginWhole(&record.Draft{Label: name.label()})
}

// Edit starts a draft that reads as base. Its cost does not follow base's size.
// The draft keeps base open.
func (s *Store) Edit(name Name, base *Version) (*Draft, error) {
	state := &record.Draft{Label: name.label(), Base: base.Manifest().frozen()}
	if base.content.Size > smallFile {
		return s.beginOverlay(state, base)
	}
	data, giveBack := borrow(int(base.content.Size))
	defer giveBack()
	if _, err := base.ReadAt(offline, data, 0); err != nil {
		return s.beginOverlay(state, base) // Its good pages can still be edited.
	}
	d, err := s.beginWhole(state)
	if err != nil {
		return nil, err
	}
	if err := d.WriteAt(offline, data, 0); err != nil {
		d.Discard()
		return nil, err
	}
	return d, nil
}

func (s *Store) beginWhole(state *record.Draft) (*Draft, error) {
	id, spare := s.takeSpare()
	if !spare {
		id = s.newID(!state.Download)
	}
	state.Id, state.Current = uint64(id), &record.Layout{}
	if err := s.journal.Begin(state); err != nil {
		if spare {
			s.dropSpare(id)
		}
		return nil, err
	}
	d := &Draft{v: s.layeredVersion(state, nil).Retain()}
	d.v.written[0] = true
	if _, err := d.v.body.file.open(os.O_CREATE | os.O_EXCL); err != nil {
		d.Discard()
		return nil, err
	}
	return d, nil
}

func (s *Store) beginOverlay(state *record.Draft, base *Version) (*Draft, error) {
	// No Apply may come between judging the base and joining its children.
	base.mu.RLock()
	defer base.mu.RUnlock()
	base.body.mu.RLock()
	defer base.body.mu.RUnlock()
	size := int64(base.content.Size)
	state.Id, state.Current = uint64(s.newID(!state.Download)), &record.Layout{Size: size, Inherited: size, Intact: size}
	state.Overlay, state.Base, state.BaseDraft = true, base.Manifest().frozen(), uint64(base.ID())
	state.Base.Partial = base.body.partial.Load() && !state.Download // A download stands only on a whole file.
	state.Forked = base.flat && !base.body.current.EqualVT(base.content)
	if err := s.journal.Begin(state); err != nil {
		return nil, err
	}
	return &Draft{v: s.layeredVersion(state, base).Retain(), scattered: true}, nil
}

func (s *Store) layeredVersion(state *record.Draft, base *Version) *Version {
	s.mu.Lock()
	defer s.mu.Unlock()
	v := &Version{store: s, state: state, name: nameOf(state.Label), journaled: true, heeded: s.failures.Load()}
	id := v.ID()
	v.sides = [2]*lazyFile{s.lazy(draftPath(id, "a")), s.lazy(draftPath(id, "b"))}
	switch {
	case !state.Overlay:
		v.join(s.body(id))
		v.sides[0] = v.body.file
		return v
	case base != nil:
		v.stackOn(base)
	default:
		v.join(s.body(ID(state.Base.Body)))
	}
	if state.Download {
		v.sides[0].name = draftPath(id, downloadSuffix)
	}
	return v
}

// ID returns the draft's id.
func (d *Draft) ID() ID { return d.v.ID() }

// Size returns the draft's length.
func (d *Draft) Size() int64 {
	if end := d.behind.end.Load(); end > 0 {
		return end
	}
	d.v.mu.RLock()
	defer d.v.mu.RUnlock()
	return d.v.state.Current.Size
}

// Rename replaces the name that recovery reports. Sync or Mark makes it durable.
func (d *Draft) Rename(name Name) { d.v.Rename(name) }

// ReadAt is like Version.ReadAt. It keeps working after Seal, while the version is open.
func (d *Draft) ReadAt(ctx context.Context, p []byte, offset int64) (n int, err error) {
	if err := d.Stored(); err != nil {
		return 0, err
	}
	err = d.v.fetchingUnlocked(ctx, func(ctx context.Context) (err error) {
		n, err = d.lockAndRead(ctx, p, offset)
		return err
	})
	return n, err
}

func (d *Draft) lockAndRead(ctx context.Context, p []byte, offset int64) (int, error) {
	v := d.v
	v.mu.RLock()
	if v.content != nil {
		v.mu.RUnlock()
		return v.ReadAt(ctx, p, offset)
	}
	defer v.mu.RUnlock()
	if d.ended {
		return 0, ErrEnded
	}
	return d.read(ctx, p, offset)
}

func (d *Draft) read(ctx context.Context, p []byte, offset int64) (int, error) {
	layout := d.v.state.Current
	return readRange(p, offset, layout.Size, func(pages []byte, offset int64) error {
		return d.v.readLayered(ctx, layout, pages, offset)
	})
}

// change runs an edit that ends at end, if the draft can take one.
func (d *Draft) change(ctx context.Context, offset, end int64, edit func(context.Context) error) error {
	switch {
	case offset < 0 || end < offset:
		return syscall.EINVAL
	case end > wire.MaxFileSize:
		return fmt.Errorf("a file can hold %d bytes: %w", int64(wire.MaxFileSize), syscall.EFBIG)
	}
	return d.v.fetchingUnlocked(ctx, func(ctx context.Context) error { return d.lockAndChange(ctx, edit) })
}

func (d *Draft) lockAndChange(ctx context.Context, edit func(context.Context) error) error {
	d.v.mu.Lock()
	defer d.v.mu.Unlock()
	if d.ended {
		return ErrEnded
	}
	if d.unsure {
		if err := d.v.store.journal.Sync(); err != nil {
			return err
		}
		d.unsure = false
	}
	err := edit(ctx)
	d.scattered = d.scattered || err != nil
	return err
}

// WriteAt records and stores all of p. It first verifies the rest of any page
// that it changes in part. After an error the range may be unreadable.
//
// In the midst of a stream it may return once the bytes are in Config.Memory. A
// failure to store them then fails every later call, and Seal with ErrDamaged.
func (d *Draft) WriteAt(ctx context.Context, p []byte, offset int64) error {
	if d.writeBehind(p, offset) {
		return nil
	}
	if err := d.behind.catchUp(false); err != nil {
		return err
	}
	return d.writeNow(ctx, p, offset)
}

func (d *Draft) writeNow(ctx context.Context, p []byte, offset int64) error {
	end := offset + int64(len(p))
	return d.change(ctx, offset, end, func(ctx context.Context) error {
		sequential := offset == d.next || offset >= d.v.state.Current.Size
		if err := d.write(ctx, p, offset); err != nil {
			return err
		}
		if d.next = end; sequential {
			for block := int(offset / blockSize); blockStart(block+1) <= end; block++ {
				d.hashEarly(block)
			}
		}
		return nil
	})
}

func (d *Draft) write(ctx context.Context, p []byte, offset int64) error {
	for len(p) > 0 {
		n := min(len(p), int(blockSize-offset%blockSize))
		if err := d.padLastPage(ctx, pageFloor(offset)); err != nil {
			return err
		}
		if err := d.writeInBlock(ctx, p[:n], offset); err != nil {
			return err
		}
		p, offset = p[n:], offset+int64(n)
	}
	return nil
}

// padLastPage extends a short last page towards size, since a sum covers exactly its page's bytes.
func (d *Draft) padLastPage(ctx context.Context, size int64) error {
	old := d.v.state.Current.Size
	if padding := min(size, pageCeiling(old)) - old; padding > 0 {
		return d.writeInBlock(ctx, zeroPage[:padding], old)
	}
	return nil
}

func (d *Draft) writeInBlock(ctx context.Context, p []byte, offset int64) error {
	end := offset + int64(len(p))
	size := max(end, d.v.state.Current.Size)
	from, to := pageFloor(offset), min(pageCeiling(end), size)
	if from == offset && to == end {
		return d.store(p, offset, size)
	}
	pages, giveBack := borrow(int(to - from))
	defer giveBack()
	head, tail := pages[:offset-from], pages[end-from:]
	clear(head)
	if _, err := d.read(ctx, head, from); err != nil {
		return err
	}
	if _, err := d.read(ctx, tail, end); err != nil {
		return err
	}
	copy(pages[len(head):], p)
	return d.store(pages, offset, size)
}

// store writes whole pages of one block, the first of which holds the byte at changed.
func (d *Draft) store(pages []byte, changed, size int64) error {
	sums := record.SumPages(pages)
	start, count := pageFloor(changed), int(record.PageCount(int64(len(pages))))
	change := &record.Change{Size: size, Offset: changed, Pages: make([]byte, 0, 8*count)}
	for first := 0; first < count; {
		side, last := d.sideFor(start/pageSize+int64(first), changed), first
		for ; last < count && d.sideFor(start/pageSize+int64(last), changed) == side; last++ {
			change.Pages = record.AppendPage(change.Pages, side, sums[last])
		}
		d.v.hasSide[side-record.SideA] = d.v.state.Overlay || side == record.SideB
		if _, err := d.v.side(side).open(os.O_CREATE); err != nil {
			return err
		}
		d.v.written[side-record.SideA] = true
		d.scattered = d.scattered || side == record.SideB
		if err := d.v.side(side).write(pages[first*pageSize:min(last*pageSize, len(pages))], start+int64(first)*pageSize); err != nil {
			return err
		}
		first = last
	}
	return d.record(change, start+int64(len(pages)))
}

// sideFor picks where to write a page so that its synced bytes stay as they are.
func (d *Draft) sideFor(page, changed int64) record.Source {
	state := d.v.state
	synced, _ := state.Synced.Page(page)
	if synced < record.SideA {
		return record.SideA
	}
	if current, _ := state.Current.Page(page); current == synced && changed >= state.Synced.Size {
		return synced // An append.
	}
	return record.SideA + record.SideB - synced
}

// record logs a change to the bytes before end.
func (d *Draft) record(change *record.Change, end int64) error {
	d.forgetHashes(min(change.Offset, d.v.state.Current.Size), end) // Growth lengthens the last block.
	return d.v.log(&record.Entry{Change: change})
}

// Truncate sets the length. Growth takes no space.
func (d *Draft) Truncate(ctx context.Context, size int64) error {
	if err := d.Stored(); err != nil {
		return err
	}
	return d.change(ctx, size, size, func(ctx context.Context) error { return d.truncate(ctx, size) })
}

func (d *Draft) truncate(ctx context.Context, size int64) error {
	old := d.v.state.Current.Size
	if size == old {
		return nil
	}
	d.scattered = true
	if size > old {
		if err := d.padLastPage(ctx, size); err != nil {
			return err
		}
		return d.record(&record.Change{Size: size, Offset: old}, old+1)
	}
	d.forgetHashes(size, old)
	err := d.shorten(ctx, size)
	if err == nil {
		d.scrap(func(body disk.File) error { return body.Truncate(size) })
	}
	return err
}

func (d *Draft) shorten(ctx context.Context, size int64) error {
	if size%pageSize == 0 {
		return d.record(&record.Change{Size: size, Offset: size}, size)
	}
	last := make([]byte, size%pageSize)
	if _, err := d.read(ctx, last, pageFloor(size)); err != nil {
		return err
	}
	return d.store(last, pageFloor(size), size)
}

// PunchHole zeroes a range, keeping the length.
func (d *Draft) PunchHole(ctx context.Context, offset, length int64) error {
	if err := d.Stored(); err != nil {
		return err
	}
	return d.change(ctx, offset, offset+length, func(ctx context.Context) error {
		size := d.v.state.Current.Size
		end := min(offset+length, size)
		if offset >= end {
			return nil
		}
		from := min(pageCeiling(offset), end)
		to := max(pageFloor(end), from)
		if err := d.write(ctx, zeroPage[:from-offset], offset); err != nil {
			return err
		}
		if err := d.write(ctx, zeroPage[:end-to], to); err != nil || from == to {
			return err
		}
		d.scattered = true
		err := d.record(&record.Change{Size: size, Offset: from, Holes: (to - from) / pageSize}, to)
		if err == nil {
			d.scrap(func(body disk.File) error { return body.PunchHole(from, to-from) })
		}
		return err
	})
}

// Discard ends a draft that was not sealed. After a power cut it may be
// recovered again, until the next Tidy.
func (d *Draft) Discard() {
	_ = d.Stored()
	v := d.v
	v.mu.Lock()
	defer v.mu.Unlock()
	if d.ended {
		return
	}
	d.ended = true
	d.forgetHashes(0, v.state.Current.Size)
	_ = v.log(&record.Entry{Retire: true}) // Tidy logs it again.
	v.Retire()
	if !v.state.Overlay {
		v.store.Remove(v.ID())
	}
	v.Close()
}
