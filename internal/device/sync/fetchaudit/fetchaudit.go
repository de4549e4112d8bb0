// Package fetchaudit tells the servers whose content a device has fetched, for administrators' audits.
//
// Only the device knows: a block may serve many files, and may come from a neighbour.
package fetchaudit

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A quiet device tells after a second, and a busy one once a minute. In between it announces them to its gateway.
const (
	gathering = time.Second
	every     = time.Minute
	burst     = 3
)

// Log is safe for concurrent use. A nil one notes nothing.
type Log struct {
	send, announce func(context.Context, *wire.Downloads) error
	news           chan struct{}
	turn           *semaphore.Weighted // So that Tell returns only once all that was noted before it has been told.

	mu                  sync.Mutex
	untold, unannounced byFolder
}

type byFolder map[uint64]map[revision]time.Time

func (all byFolder) add(folder uint64, times map[revision]time.Time) {
	if all[folder] == nil {
		all[folder] = map[revision]time.Time{}
	}
	maps.Copy(all[folder], times)
}

// revision has its position or, if the index has not kept that, its id, which is five times as long.
type revision struct {
	seq uint64
	id  string
}

// New takes the ways to the servers.
func New(send, announce func(context.Context, *wire.Downloads) error) *Log {
	return &Log{send: send, announce: announce, news: make(chan struct{}, 1), turn: semaphore.NewWeighted(1), untold: byFolder{}, unannounced: byFolder{}}
}

// Changed notes another device's content that has just become whole here.
func (l *Log) Changed(change tree.Change) {
	before, now := change.Before.GetSaved(), change.After.Saved
	if now.GetForeign() && !now.Partial && (before.GetPartial() || !entry.SameContent(before.GetContent(), now.Content)) {
		l.Fetched(change.After.Folder.Id, change.After.Remote)
	}
}

// Fetched notes a revision, which may be nil, if it has content.
func (l *Log) Fetched(folder uint64, r *wire.Revision) {
	if l == nil || r.GetContent().GetSize() == 0 {
		return
	}
	fetched := revision{seq: r.Seq}
	if r.Seq == 0 {
		fetched.id = string(r.Id)
	}
	l.note(folder, map[revision]time.Time{fetched: time.Now()}, true)
}

func (l *Log) note(folder uint64, times map[revision]time.Time, areNew bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.untold.add(folder, times); areNew {
		l.unannounced.add(folder, times)
	}
	l.wake()
}

func (l *Log) wake() {
	select {
	case l.news <- struct{}{}:
	default:
	}
}

// Run tells until ctx ends.
func (l *Log) Run(ctx context.Context) {
	for pace := rate.NewLimiter(rate.Every(every), burst); ; {
		select {
		case <-l.news:
		case <-ctx.Done():
		}
		if !clock.Sleep(ctx, gathering) {
			return
		} else if pace.Allow() || !l.announceNew(ctx) {
			l.Tell(ctx)
		}
	}
}

// announceNew reports false if the gateway has no room for them. Any other failure leaves them for the next Tell.
func (l *Log) announceNew(ctx context.Context) bool {
	if l.turn.Acquire(ctx, 1) != nil {
		return true
	}
	defer l.turn.Release(1)
	l.mu.Lock()
	unannounced := l.unannounced
	if l.unannounced = (byFolder{}); len(l.untold) > 0 {
		l.wake()
	}
	l.mu.Unlock()
	for folder, times := range unannounced {
		if len(times) > wire.MaxDownloads || rpc.CodeOf(l.announce(ctx, listOf(folder, slices.Collect(maps.Keys(times)), times))) == rpc.Exists {
			return false
		}
	}
	return true
}

// Tell keeps for later what the servers could not take, unless they never will.
func (l *Log) Tell(ctx context.Context) {
	if l.turn.Acquire(ctx, 1) != nil {
		return
	}
	defer l.turn.Release(1)
	l.mu.Lock()
	untold := l.untold
	l.untold, l.unannounced = byFolder{}, byFolder{}
	l.mu.Unlock()
	for folder, times := range untold {
		for some := range slices.Chunk(slices.Collect(maps.Keys(times)), wire.MaxDownloads) {
			if err := l.send(ctx, listOf(folder, some, times)); err != nil && rpc.CodeOf(err) != rpc.Denied && rpc.CodeOf(err) != rpc.Invalid {
				l.note(folder, times, false)
				break
			}
			for _, r := range some {
				delete(times, r)
			}
		}
	}
}

func listOf(folder uint64, some []revision, times map[revision]time.Time) *wire.Downloads {
	list := &wire.Downloads{Folder: folder}
	for _, r := range some {
		list.Seqs, list.Revisions = append(list.Seqs, r.seq), append(list.Revisions, r.id...)
		list.AgesMs = append(list.AgesMs, uint64(time.Since(times[r]).Milliseconds()))
	}
	return list
}
