// Package stopwatch asks members when a sample of saves became readable. The console joins the gateways' results into save-to-last.
package stopwatch

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/rpc"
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

// Member is a device's connection.
type Member struct {
	Conn  *rpc.Conn
	Since time.Time
}

// Stopwatch is idle unless a console asks. The zero value is ready.
type Stopwatch struct {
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

// Order asks for one save in so many to be timed, unless that is zero, and returns the recent results.
func (w *Stopwatch) Order(oneIn uint32) (recent []*wire.TimedSave) {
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

// Consider times whichever of a folder's published revisions the order picks. It calls list before it returns, if at all.
func (w *Stopwatch) Consider(ctx context.Context, folder uint64, revisions []*wire.Revision, list func() []Member) {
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
		members, request := list(), &wire.AwaitRequest{Folder: folder, File: revision.File, Seq: revision.Seq}
		go func() { w.end(timeSave(ctx, save, request, members)) }()
	}
}

func (w *Stopwatch) begin() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	room := w.running+len(w.results) < mostTimed
	if room {
		w.running++
	}
	return room
}

func (w *Stopwatch) end(timed *wire.TimedSave) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running--
	w.results = append(w.results, timingResult{timed, time.Now()})
}

// timeSave leaves out members that disconnect. Every answer takes one trip to get
// here, the author's too, so those trips cancel out.
func timeSave(ctx context.Context, save uint64, request *wire.AwaitRequest, members []Member) *wire.TimedSave {
	ctx, cancel := context.WithTimeout(ctx, longestTime)
	defer cancel()
	timed := &wire.TimedSave{Save: save}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, member := range members {
		asking.Go(func() {
			reply, err := wire.DeviceAwait.Do(ctx, member.Conn, request)
			mu.Lock()
			defer mu.Unlock()
			now := time.Now()
			switch saved := now.Add(-time.Duration(reply.GetSavedAgoNs())); {
			case err != nil && ctx.Err() == nil:
			case saved.Equal(now):
				timed.LastNs = now.UnixNano()
			case member.Since.Sub(saved) < offlineSave:
				timed.SavedNs = saved.UnixNano()
			}
		})
	}
	asking.Wait()
	return timed
}
