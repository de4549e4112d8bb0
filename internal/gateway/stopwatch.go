package gateway

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/wire"
)

const (
	// orderLasts is also how long results are kept, so that any number of consoles see each.
	orderLasts  = 6 * time.Second
	longestTime = time.Minute
	// mostTimed bounds the saves that are under way or kept, when a burst outruns the order.
	mostTimed = 512
	// offlineSave is how long before its author connected a save counts as made offline.
	// Moving from a failed gateway takes less.
	offlineSave = 10 * time.Second
)

// stopwatch asks members when a sample of saves became readable. The console
// joins the gateways' results into save-to-last. It is idle unless one asks.
type stopwatch struct {
	current atomic.Pointer[timingOrder]

	mu      sync.Mutex
	running int
	results []timingResult // Oldest first.
}

type timingOrder struct {
	oneIn uint64
	until time.Time
}

type timingResult struct {
	*wire.TimedSave
	ended time.Time
}

// order asks for one save in so many to be timed, unless that is zero, and returns the recent results.
func (w *stopwatch) order(oneIn uint32) (recent []*wire.TimedSave) {
	if oneIn == 0 {
		return nil
	}
	w.current.Store(&timingOrder{uint64(oneIn), time.Now().Add(orderLasts)})
	w.mu.Lock()
	defer w.mu.Unlock()
	w.results = slices.DeleteFunc(w.results, func(r timingResult) bool { return time.Since(r.ended) > orderLasts })
	for _, result := range w.results {
		recent = append(recent, result.TimedSave)
	}
	return recent
}

// consider times whichever of the published revisions the order picks. The caller holds the shard's lock.
func (w *stopwatch) consider(f *feed, revisions []*wire.Revision) {
	order := w.current.Load()
	if order == nil || time.Now().After(order.until) {
		return
	}
	for _, revision := range revisions {
		save := binary.BigEndian.Uint64(revision.Id)
		wrote := revision.Kind == wire.Kind_FILE && revision.WroteContent()
		if !wrote || save%order.oneIn != 0 || !w.begin() {
			continue
		}
		members := make([]*session, len(f.subscribers))
		for i, sub := range f.subscribers {
			members[i] = sub.session
		}
		request := &wire.AwaitRequest{Folder: f.folder, File: revision.File, Seq: revision.Seq}
		go func() { w.end(timeSave(f.shard.server.life, save, request, members)) }()
	}
}

func (w *stopwatch) begin() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	room := w.running+len(w.results) < mostTimed
	if room {
		w.running++
	}
	return room
}

func (w *stopwatch) end(timed *wire.TimedSave) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running--
	w.results = append(w.results, timingResult{timed, time.Now()})
}

// timeSave leaves out members that disconnect. Every answer takes one trip to get
// here, the author's too, so those trips cancel out.
func timeSave(ctx context.Context, save uint64, request *wire.AwaitRequest, members []*session) *wire.TimedSave {
	ctx, cancel := context.WithTimeout(ctx, longestTime)
	defer cancel()
	timed := &wire.TimedSave{Save: save}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, member := range members {
		asking.Go(func() {
			reply, err := wire.DeviceAwait.Do(ctx, member.conn, request)
			mu.Lock()
			defer mu.Unlock()
			now := time.Now()
			switch saved := now.Add(-time.Duration(reply.GetSavedAgoNs())); {
			case err != nil && ctx.Err() == nil:
			case saved.Equal(now):
				timed.LastNs = now.UnixNano()
			case member.since.Sub(saved) < offlineSave:
				timed.SavedNs = saved.UnixNano()
			}
		})
	}
	asking.Wait()
	return timed
}
