package content

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

// Draft is a file being written. Nothing it does disturbs its base.
type Draft struct {
	v       *Version
	hashing sync.WaitGroup
	behind  behind
	unsure  bool // The last sync may not be durable, so the one before still needs its pages.
	marked  atomic.Bool

	// Under v.mu.
	ended     bool
	scattered bool  // Side A alone is not the file, so it needs an Apply.
	next      int64 // Where a sequential writer would continue.
	hashes    map[int]*earlyHash
}

// Create starts an empty draft, for a new file or one truncated to nothing.
func (s *Store) Create(name Name) (*Draft, error) {
	if err := s.admitDraft(); err != nil {
		return nil, err
	}
	return s.beginWhole(&record.Draft{Label: name.label()})
}

// CreateSoon is Create for a caller that many wait for, and that then calls Flush. In a burst of new files it leaves the disk to that.
func (s *Store) CreateSoon(name Name) (*Draft, error) {
	if err := s.admitDraft(); err != nil {
		return nil, err
	}
	return s.beginWholeBy(s.journal.BeginSoon, &record.Draft{Label: name.label()})
}

// Flush ends a CreateSoon or a RenameSoon.
func (s *Store) Flush() { s.journal.Flush() }

func (s *Store) admitDraft() error {
	if s.cfg.Admit == nil {
		return nil
	}
	return s.cfg.Admit()
}

// AwaitBody does the waiting of an Edit, which lasts for as long as the disk takes to apply a save. It calls unlocked only if it must wait.
func (v *Version) AwaitBody(unlocked func(wait func())) {
	if v.mu.TryRLock() {
		b := v.body
		if v.mu.RUnlock(); b.mu.TryRLock() {
			b.mu.RUnlock()
			return
		}
	}
	unlocked(func() {
		v.mu.RLock()
		defer v.mu.RUnlock()
		v.body.mu.RLock()
		defer v.body.mu.RUnlock()
	})
}

// Edit starts a draft that reads as base. Its cost does not follow base's size.
// The draft keeps base open.
func (s *Store) Edit(name Name, base *Version) (*Draft, error) {
	if err := s.admitDraft(); err != nil {
		return nil, err
	}
	state := &record.Draft{Label: name.label(), Base: base.Manifest().frozen()}
	if IsEditedInPlace(base.content.Size) {
		return s.beginOverlay(state, base)
	}
	data, giveBack := s.borrow(int(base.content.Size))
	defer giveBack()
	if _, err := base.ReadAt(offline, data, 0); err != nil {
		return s.beginOverlay(state, base) // Its good pages can still be edited.
	}
	d, err := s.beginWhole(state.CloneVT())
	if err != nil {
		return nil, err
	}
	if err := d.WriteAt(offline, data, 0); err != nil {
		d.Discard()
		return nil, err
	}
	if base.readsAgainAs(data, func(again []byte) (int, error) { return base.ReadAt(offline, again, 0) }) != nil {
		d.Discard()
		return s.beginOverlay(state, base) // That takes no copy.
	}
	return d, nil
}

func (s *Store) beginWhole(state *record.Draft) (*Draft, error) {
	return s.beginWholeBy(s.journal.Begin, state)
}

func (s *Store) beginWholeBy(begin func(*record.Draft) error, state *record.Draft) (*Draft, error) {
	id, spare := s.takeSpare(state.Download)
	if !spare { // Recovery must hear of a body before it exists.
		id, begin = s.newID(!state.Download), s.journal.Begin
	}
	state.Id, state.Current = uint64(id), &record.Layout{}
	if err := begin(state); err != nil {
		if spare {
			s.dropSpare(id)
		}
		return nil, err
	}
	d := &Draft{v: s.layeredVersion(state, nil).Retain()}
	d.v.written[0] = true
	if err := s.makeBody(d.v.body); err != nil {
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

// RenameSoon is as for a Version.
func (d *Draft) RenameSoon(name Name) { d.v.RenameSoon(name) }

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
	return d.v.store.readRange(p, offset, layout.Size, func(pages []byte, offset int64) error {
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
	d.marked.Store(false)
	err := edit(ctx)
	d.scattered = d.scattered || err != nil
	return err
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
