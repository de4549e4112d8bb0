// Package fetch decides how content comes to a device: what an update's inline blocks
// finish, how many files download at once, when a patch is asked for, and what is fetched
// ahead of its commit. A core says which files it wants, and keeps their bytes.
package fetch

import (
	"math"
	"sync"
	"time"

	"vouch/internal/wire"
)

// lanes say how many files of up to each size download at once, which bounds the bytes too. Larger files never hold up smaller ones.
var lanes = [...]struct {
	bytes uint64
	files int
}{{32 << 10, 128}, {wire.MaxSmallBytes, 32}, {wire.MaxInlineBlockBytes, 8}, {math.MaxUint64, 3}}

// A lane that has no more than handful files begins them all, so that each soon has its first block and can be opened.
const handful = 16

// RetryPause is how long a download that failed waits before it is tried again.
const RetryPause = time.Second

// Queue runs the downloads of files, named by K, in the order asked. Its methods need Lock held.
type Queue[K any] struct {
	Lock     sync.Locker
	Online   func() bool  // Called with Lock held. Call Resume once it is true again.
	Spawn    func(func()) // Called with Lock held.
	Download func(K)

	lanes [len(lanes)]lane[K]
}

type lane[K any] struct {
	waiting       []K
	workers, busy int
}

// Add queues a file that is to have some content.
func (q *Queue[K]) Add(file K, content *wire.Content) {
	i := 0
	for content.GetSize() > lanes[i].bytes {
		i++
	}
	q.lanes[i].waiting = append(q.lanes[i].waiting, file)
	q.Resume()
}

// Resume starts what there is room for.
func (q *Queue[K]) Resume() {
	for i, limit := range lanes {
		q.staff(&q.lanes[i], limit.files)
	}
}

func (q *Queue[K]) staff(l *lane[K], limit int) {
	for ; q.Online() && l.workers < l.needs(limit); l.workers++ {
		q.Spawn(func() { q.serve(l, limit) })
	}
}

func (l *lane[K]) needs(limit int) (workers int) {
	files := l.busy + len(l.waiting)
	if files <= handful {
		return files
	}
	return min(files, limit)
}

func (q *Queue[K]) serve(l *lane[K], limit int) {
	q.Lock.Lock()
	defer q.Lock.Unlock()
	for len(l.waiting) > 0 && q.Online() && l.workers <= l.needs(limit) {
		file := l.waiting[0]
		l.waiting = l.waiting[1:]
		l.busy++
		q.Lock.Unlock()
		q.Download(file)
		q.Lock.Lock()
		l.busy--
	}
	if l.workers--; len(l.waiting) == 0 {
		l.waiting = nil
	}
}
