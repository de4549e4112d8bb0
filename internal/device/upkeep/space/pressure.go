package space

import (
	"context"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
)

// Saves and pins may take half of the reserve. Past that, whatever the servers can give back makes way
// for them, and a write waits while uploads are making more such. So the index never meets a full disk.

const (
	maxFloor = 256 << 20
	// leastWrite allows for a small file's inode, and its rows in the index.
	leastWrite = 64 << 10
	// maxUnseen may be written between two looks at the disk, which other programs fill too.
	maxUnseen = 32 << 20
	// sendPatience is how long a write waits for uploads that make no progress.
	sendPatience          = 2 * time.Minute
	leastPause, mostPause = 100 * time.Millisecond, 5 * time.Second
	pressedFor            = time.Minute
)

type pressure struct {
	unseen     atomic.Int64 // What may be written before the next look.
	waiters    atomic.Int32
	sent       atomic.Int64 // Changes as uploads progress.
	gaveUpAt   atomic.Int64 // One more than sent was, when a wait last ended in vain.
	pressedAt  atomic.Pointer[time.Time]
	easedBy    atomic.Int64 // That much free room ends the pressure at once: something other than evictions has made it.
	demands    chan demand
	stopped    chan struct{}
	unanswered atomic.Bool // A question about blocks has waited long in vain, and is being repeated.
}

// demand asks Run to evict until nothing is lacking.
type demand struct {
	lacking func(content.Room) excess
	done    chan struct{}
}

// shortOfFloor is what a write lacks. It asks for more than would just do, since each round of evictions syncs the disk.
func shortOfFloor(bytes int64) func(content.Room) excess {
	return func(room content.Room) (short excess) {
		if floor := min(room.Reserve/2, maxFloor); room.Free-bytes < floor {
			short.bytes = 2*floor + bytes - room.Free
		}
		if room.FreeFiles < room.ReserveFiles/2 {
			short.files = -room.SpareFiles()
		}
		return short
	}
}

// BeforeWrite makes room for a program's write if it can. The write itself finds out if it could not.
func (s *Keeper) BeforeWrite(ctx context.Context, bytes int64) {
	if bytes > 0 && s.isTimeToLook(bytes) {
		if lacking := shortOfFloor(bytes); lacking(content.RoomOn(s.disk)).remains() {
			s.awaitRoom(ctx, lacking)
		}
		s.noteLook()
	}
}

func (s *Keeper) isTimeToLook(bytes int64) bool { return s.unseen.Add(-max(bytes, leastWrite)) < 0 }

func (s *Keeper) noteLook() {
	room := content.RoomOn(s.disk)
	s.unseen.Store(min(room.Free/16, min(room.FreeFiles/16, maxUnseen/leastWrite)*leastWrite))
}

func (s *Keeper) makeRoom(ctx context.Context, lacking func(content.Room) excess) (isMade bool) {
	if !lacking(content.RoomOn(s.disk)).remains() {
		return true
	}
	d := demand{lacking, make(chan struct{})}
	for demands := s.demands; ; demands = nil {
		select {
		case demands <- d:
		case <-d.done:
			return !lacking(content.RoomOn(s.disk)).remains()
		case <-ctx.Done():
			return false
		case <-s.stopped:
			return true
		}
	}
}

func (s *Keeper) isSending() (is bool) {
	s.core.Locked(func() { is = s.core.IsSending() })
	return is
}

// awaitRoom gives up only after a try during which nothing was being sent, since an upload that ends meanwhile leaves more to evict.
func (s *Keeper) awaitRoom(ctx context.Context, lacking func(content.Room) excess) {
	wasSending := s.isSending()
	if s.makeRoom(ctx, lacking) || !s.core.Connected() && !s.isPressed() { // An import outlasts a short outage.
		return
	}
	s.waiters.Add(1)
	defer s.waiters.Add(-1)
	for sent, since := s.sent.Load(), time.Now(); s.gaveUpAt.Load() != sent+1; {
		if !wasSending && !s.isSending() || !clock.Sleep(ctx, min(max(time.Since(since)/2, leastPause), mostPause)) {
			return
		}
		if wasSending = s.isSending(); s.makeRoom(ctx, lacking) {
			return
		}
		if now := s.sent.Load(); now != sent {
			sent, since = now, time.Now()
		} else if time.Since(since) > sendPatience {
			s.gaveUpAt.Store(sent + 1)
		}
	}
}

// NoteSent hears that an upload has progressed. It needs no lock.
func (s *Keeper) NoteSent() { s.sent.Add(1) }

// isPressed reports that files have lately made way.
func (s *Keeper) isPressed() bool {
	at := s.pressedAt.Load()
	return at != nil && time.Since(*at) < pressedFor && content.RoomOn(s.disk).Free < s.easedBy.Load()
}

// Report says if programs are waiting.
func (s *Keeper) Report(status *report.Status) {
	if s.waiters.Load() > 0 && s.core.IsSending() {
		status.Add("", "the disk is nearly full, so programs' writes are waiting for earlier saves to be sent and make way")
	}
}

// meet evicts lost folders' files, then what reads have fetched, then the files that nobody has used here, then the others.
func (s *Keeper) meet(d demand) {
	defer close(d.done)
	if !d.lacking(content.RoomOn(s.disk)).remains() {
		return
	}
	if s.dropPartway(); !s.core.Connected() { // Going offline takes no file away.
		return
	}
	s.measureFormer()
	s.freeFormer()
	_ = s.core.Settle(true)        // It frees what was deleted, and a save cannot go before it. Status reports a failure.
	room := content.RoomOn(s.disk) // The disk may be emptied while files make way.
	over := d.lacking(room)
	if !over.remains() {
		return
	}
	var parts []tree.Key
	s.measureCache()
	s.core.Locked(func() {
		for k := range s.parts {
			if !s.core.IsOpen(k) {
				parts = append(parts, k)
			}
		}
	})
	s.findOldest()
	victims, whole := s.victimsAmong(parts), s.confirmed(s.oldest)
	for _, isUsed := range []bool{false, true} {
		for _, v := range whole {
			if v.isUsed == isUsed {
				victims = append(victims, v)
			}
		}
	}
	if left, _ := s.evictInTurn(victims, over); left != over {
		s.easedBy.Store(room.Free + over.bytes - min(left.bytes, 0) + 2*room.Reserve) // A large file frees more than was asked.
		s.pressedAt.Store(new(time.Now()))
		for range 2 { // The first round may free the last thing that needs a body.
			_ = s.core.Settle(true)
		}
	}
}
