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

// mostDepth bounds how many times that a lane of small files may have.
const mostDepth = 4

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
	// Depth, if set, multiplies the lanes of small files, for when their fetches mostly wait. It is called with Lock held.
	Depth func() int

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
	for i := range lanes {
		for l := &q.lanes[i]; q.Online() && l.workers < q.needs(i); l.workers++ {
			q.Spawn(func() { q.serve(i) })
		}
	}
}

func (q *Queue[K]) needs(i int) (workers int) {
	files, limit := q.lanes[i].busy+len(q.lanes[i].waiting), lanes[i].files
	if files <= handful {
		return files
	} else if q.Depth != nil && lanes[i].bytes <= wire.MaxInlineBlockBytes {
		limit *= min(max(q.Depth(), 1), mostDepth)
	}
	return min(files, limit)
}

func (q *Queue[K]) serve(i int) {
	q.Lock.Lock()
	defer q.Lock.Unlock()
	l := &q.lanes[i]
	for len(l.waiting) > 0 && q.Online() && l.workers <= q.needs(i) {
		file := l.waiting[0]
		l.waiting = l.waiting[1:]
		l.busy++
		q.Lock.Unlock()
		q.Download(file)
		q.Lock.Lock()
		l.busy--
		q.Resume() // The depth may have grown.
	}
	if l.workers--; len(l.waiting) == 0 {
		l.waiting = nil
	}
}
