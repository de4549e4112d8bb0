package content

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/device/record"
	"vouch/internal/wire"
)

const (
	minBehindWrite = 128 << 10
	maxBehindWrite = 1 << 20
	behindDepth    = 8
	// Writes are stored behind only while this much is free, so a full disk still fails the call that meets it.
	minBehindSpace = 1 << 30
)

// behind lets a program that streams a large file hand over its next buffer
// while the last is still being stored. Every other call waits for it to catch up.
type behind struct {
	mu      sync.Mutex // Orders the writes, and keeps out new ones while someone waits.
	slots   chan struct{}
	last    chan struct{} // Closed once the latest write is stored. Nil if there is none to wait for.
	roomy   bool
	end     atomic.Int64 // Of the latest write, until it has been waited for.
	failure atomic.Pointer[error]

	gathering *gathering // The latest write, if it was small.
	run       int        // Of small writes.
	lastSmall time.Time
}

type loanKey struct{ start *byte }

// WithLoan tells WriteAt that it may keep p, which spares a copy. It then
// calls lend before it returns, and the result once it is done with p.
func WithLoan(ctx context.Context, p []byte, lend func() (giveBack func())) context.Context {
	return context.WithValue(ctx, loanKey{&p[0]}, lend)
}

func keepBytes(ctx context.Context, p []byte) (data []byte, giveBack func()) {
	if lend, ok := ctx.Value(loanKey{&p[0]}).(func() func()); ok {
		return p, lend()
	}
	data, giveBack = borrow(len(p))
	copy(data, p)
	return data, giveBack
}

// writeBehind reports whether it took the write, which it does only for a stream of appends to a large draft.
func (d *Draft) writeBehind(ctx context.Context, p []byte, offset int64) bool {
	if len(p) == 0 || len(p) > maxBehindWrite || offset < blockSize {
		return false
	}
	b, small := &d.behind, len(p) < minBehindWrite
	b.mu.Lock()
	defer b.mu.Unlock()
	if small && !b.streams() || b.failure.Load() != nil || !d.continues(offset, len(p)) {
		return false
	}
	if gathered := small && b.gathering.add(p); !gathered && !d.storeBehind(ctx, p, offset) {
		return false
	}
	b.end.Store(offset + int64(len(p)))
	return true
}

// streams counts a small write, and reports whether it is one of many. It needs b.mu.
func (b *behind) streams() bool {
	now := time.Now()
	if now.Sub(b.lastSmall) > gatherFor {
		b.run = 0
	}
	b.run, b.lastSmall = b.run+1, now
	return b.run > gatherAfter
}

// storeBehind needs b.mu. It reports false if the store has closed.
func (d *Draft) storeBehind(ctx context.Context, p []byte, offset int64) bool {
	b := &d.behind
	if b.gathering.close(); b.slots == nil {
		b.slots = make(chan struct{}, behindDepth)
	}
	b.slots <- struct{}{}
	var g *gathering
	var data []byte
	var giveBack func()
	if len(p) < minBehindWrite {
		g, giveBack = newGathering(p)
	} else {
		data, giveBack = keepBytes(ctx, p)
	}
	previous, done := b.last, make(chan struct{})
	finish := func() {
		giveBack()
		<-b.slots
	}
	if !d.v.store.spawn(d.v, func() {
		if g != nil {
			data = g.await()
		}
		var sums record.Sums // Taken while earlier writes are stored.
		if offset%pageSize == 0 {
			sums = record.SumPages(data)
		}
		if previous != nil {
			<-previous
		}
		if b.failure.Load() == nil {
			if err := d.writeNow(offline, data, sums, offset); err != nil {
				b.failure.Store(new(fmt.Errorf("%w: an earlier write failed: %w", ErrDamaged, err)))
			}
		}
		finish()
		close(done)
	}) {
		finish()
		return false
	}
	b.last, b.gathering = done, g
	return true
}

// continues needs b.mu.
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

// Stored returns once all that was written is stored, though not durably.
func (d *Draft) Stored() error { return d.catchUp() }

// catchUp waits for the writes that are behind, and reports if one ever failed.
func (d *Draft) catchUp() error { return d.behind.wait(true) }

func (b *behind) wait(endsRun bool) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if endsRun {
		b.run = 0
	}
	if b.last != nil {
		b.gathering.close()
		<-b.last
		b.last = nil
		b.end.Store(0)
	}
	if failure := b.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
