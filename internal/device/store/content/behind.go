package content

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"vouch/internal/wire"
)

const (
	// Appends are a stream once this many bytes have come with no read or sync between.
	streamAfter = blockSize
	// A slot with fewer than gatherBytes waits up to gatherFor for more.
	gatherBytes = 256 << 10
	gatherFor   = 2 * time.Millisecond
	// Writes are stored behind only while this much is free, so a full disk still fails the call that meets it.
	minBehindSpace = 1 << 30
)

// behind lets a program that streams a large file go on while its last writes are
// being stored. They wait in the spool, so a killed client loses none of them.
// Every other call waits for it to catch up.
type behind struct {
	mu      sync.Mutex // Orders the writes, and keeps out new ones while someone waits.
	run     int64      // Bytes written since anything else was asked of the draft.
	last    *batch     // Nil if there is none to wait for.
	entry   uint64     // The draft's last in the journal before that batch's stream began.
	roomy   bool
	end     atomic.Int64 // Of the latest write, until it has been waited for.
	failure atomic.Pointer[error]
}

// batch is appends that are stored as one.
type batch struct {
	mu     sync.Mutex
	slot   slot
	tally  tally
	full   bool
	closed chan struct{} // Once it is full.
	stored chan struct{}
}

// add reports whether there was still room and time.
func (b *batch) add(p []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	added := !b.full && b.slot.add(&b.tally, p)
	if !added || b.tally.length >= gatherBytes {
		b.close()
	}
	return added
}

// close needs b.mu.
func (b *batch) close() {
	if !b.full {
		b.full = true
		close(b.closed)
	}
}

func (b *batch) hurry() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.close()
}

// writeBehind reports whether it took the write.
func (d *Draft) writeBehind(p []byte, offset int64) bool {
	b := &d.behind
	b.mu.Lock()
	defer b.mu.Unlock()
	// The journal always hears of a write before any is spooled, so a mark never hides one.
	streams := b.run >= streamAfter && d.v.store.cfg.Memory != nil && !d.Spoiled()
	if b.run += int64(len(p)); !streams || len(p) == 0 || len(p) > slotBytes || !d.continues(offset, len(p)) {
		return false
	}
	if (b.last == nil || !b.last.add(p)) && !d.beginBatch(p, offset) {
		return false
	}
	b.end.Store(offset + int64(len(p)))
	return true
}

// continues reports whether a write is an append that has room. It needs b.mu.
func (d *Draft) continues(offset int64, length int) bool {
	b, end := &d.behind, offset+int64(length)
	if b.last == nil {
		d.v.mu.RLock()
		appends := !d.ended && !d.v.state.Overlay && offset == d.v.state.Current.Size
		d.v.mu.RUnlock()
		if !appends {
			return false
		}
	} else if offset != b.end.Load() {
		return false
	}
	if b.last == nil || end/blockSize != offset/blockSize {
		space, err := d.v.store.cfg.Disk.Space()
		b.roomy = err == nil && space.Free >= minBehindSpace
	}
	return b.roomy && end <= wire.MaxFileSize
}

// beginBatch needs b.mu. It reports false if there is no spool, or the store has closed.
func (d *Draft) beginBatch(p []byte, offset int64) bool {
	b, s := &d.behind, d.v.store
	previous, next := b.last, &batch{slot: s.spool.take(func(work func()) { s.spawn(d.v, work) }), closed: make(chan struct{}), stored: make(chan struct{})}
	if next.slot == nil {
		return false
	}
	if previous == nil {
		b.entry = s.journal.LastEntry(uint64(d.ID()))
	}
	next.tally = next.slot.begin(d.ID(), offset, b.entry)
	next.add(p)
	started := s.spawn(d.v, func() {
		defer close(next.stored)
		defer s.spool.giveBack(next.slot)
		defer time.AfterFunc(gatherFor, next.hurry).Stop()
		<-next.closed
		if err := d.storeBatch(next, previous, offset); err != nil {
			b.failure.Store(new(fmt.Errorf("%w: an earlier write failed: %w", ErrDamaged, err)))
		}
	})
	if !started {
		s.spool.giveBack(next.slot)
		return false
	}
	b.last = next
	return true
}

// storeBatch works from a checked copy, since the spool is a file like any other, and can be damaged.
func (d *Draft) storeBatch(b, previous *batch, offset int64) error {
	data, giveBack := d.v.store.borrow(int(b.tally.length))
	defer giveBack()
	sound := b.slot.read(b.tally, data)
	if previous != nil {
		<-previous.stored
	}
	switch {
	case d.Spoiled():
		return nil
	case !sound:
		return fmt.Errorf("its bytes changed in shared memory: %w", syscall.EIO)
	}
	if err := d.writeNow(offline, data, offset); err != nil || b.slot.matches(b.tally, data) {
		return err
	}
	return d.v.flipped()
}

// Spoiled reports whether a write was answered and then not stored. Such a draft can only be set aside.
func (d *Draft) Spoiled() bool { return d.behind.failure.Load() != nil }

// Stored returns once all that was written is stored, though not durably. It reports if any of it ever failed.
func (d *Draft) Stored() error { return d.behind.catchUp(true) }

func (b *behind) catchUp(endsRun bool) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if endsRun {
		b.run = 0
	}
	if b.last != nil {
		b.last.hurry()
		<-b.last.stored
		b.last = nil
		b.end.Store(0)
	}
	if failure := b.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
