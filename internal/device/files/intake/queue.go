package intake

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/vfs"
)

const (
	// The core may be this far behind, which bounds the wait of any other call.
	maxCalls, maxBytes = 384, 2 << 20
	// It takes so many at a time. Programs wait for one such batch at most, and so stay in their routines.
	batchCalls = 32
	// It looks for them at this pace, since waking it would cost a program more than its answer does.
	pace = 2 * time.Millisecond
	// A run ends after so many looks in vain.
	idleLooks = 10
)

var errFlipped = fmt.Errorf("its bytes changed in memory: %w", syscall.EIO)

// call has been answered.
type call struct {
	frame
	directory vfs.Node
	name      string
	cast      cast
	closer    *vfs.Closer
	passed    chan struct{} // If set, it is only a place in the queue.
}

// queue is the calls that the core has yet to hear.
type queue struct {
	hurry   chan struct{}
	behind  atomic.Int32
	reached atomic.Int64 // The core has heard the log up to here.

	mu      sync.Mutex
	calls   []*call
	bytes   int
	created time.Time         // When the core last made a file.
	refused map[vfs.Node]bool // What it has not made, since the first failure.
	failure error
}

func (q *queue) isEmpty() bool { return q.behind.Load() == 0 }

// push waits while the core is too far behind.
func (q *queue) push(c *call) {
	q.behind.Add(1)
	q.mu.Lock()
	if q.calls, q.bytes = append(q.calls, c), q.bytes+len(c.text); len(q.calls) < maxCalls && q.bytes < maxBytes {
		q.mu.Unlock()
		return
	}
	q.awaitPlace(context.Background(), 0)
}

// await reports whether the queue has emptied before ctx ended.
func (q *queue) await(ctx context.Context) bool {
	q.mu.Lock()
	return q.awaitPlace(ctx, len(q.calls))
}

// awaitPlace unlocks the queue.
func (q *queue) awaitPlace(ctx context.Context, place int) bool {
	passed := make(chan struct{})
	q.calls = slices.Insert(q.calls, place, &call{passed: passed})
	q.mu.Unlock()
	select {
	case q.hurry <- struct{}{}:
	default:
	}
	select {
	case <-passed:
		return true
	case <-ctx.Done():
		return false
	}
}

func (q *queue) take() (batch []*call) {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch = q.calls[:min(batchCalls, len(q.calls))]
	q.calls = q.calls[len(batch):]
	for _, c := range batch {
		q.bytes -= len(c.text)
	}
	return batch
}

func (q *queue) takeRefused() (refused map[vfs.Node]bool, failure error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	refused, failure, q.refused, q.failure = q.refused, q.failure, nil, nil
	return refused, failure
}

// skips reports a call on what was refused. Nothing is made after that either: it may be a marker.
func (q *queue) skips(c *call) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if c.Kind == madeFile {
		q.created = time.Now()
	}
	if q.failure != nil && c.makes() {
		q.refused[c.Node] = true
	}
	return q.refused[c.Node]
}

func (q *queue) refuse(node vfs.Node, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.failure == nil {
		q.refused, q.failure = map[vfs.Node]bool{}, err
	}
	q.refused[node] = true
}

// replay lasts as long as a run.
func (in *Intake) replay() {
	looks := time.NewTimer(pace)
	defer looks.Stop()
	for idle, closing := 0, in.closing; idle < idleLooks && !in.spoiled.Load() || !in.stop(idle >= idleLooks); looks.Reset(pace) {
		select {
		case <-in.queue.hurry:
		case <-looks.C:
			idle++
		case <-closing:
			idle, closing = idleLooks, nil
		}
		for isFull := true; isFull; {
			batch := in.queue.take()
			for _, c := range batch {
				in.play(c)
				idle = 0
			}
			isFull = len(batch) == batchCalls
			clear(batch)
		}
	}
}

// stop forgets a run, and reports whether it has ended it too. It never waits for the gate, whose holder may be waiting for the queue.
func (in *Intake) stop(ends bool) bool {
	select {
	case in.gate <- struct{}{}:
		defer in.leave()
	default:
		return false
	}
	if !in.queue.isEmpty() {
		return false
	}
	if in.forget(context.Background()); ends {
		in.log.remove()
		in.running.Store(false)
	}
	return ends
}

func (in *Intake) play(c *call) {
	if c.passed != nil {
		close(c.passed)
		return
	}
	defer in.queue.behind.Add(-1)
	defer in.programs.lag(c.cast, -1)
	if in.queue.skips(c) {
		if c.makes() {
			in.invalidate(c.directory, c.name)
		}
		return
	}
	in.at.Store(c.At)
	err := in.make(c)
	if in.at.Store(0); err != nil {
		in.queue.refuse(c.Node, err)
		in.spoiled.Store(true)
		in.retract(c)
	} else if c.end != 0 && !in.spoiled.Load() {
		in.queue.reached.Store(c.end)
	}
}

// make fails only if the core now lacks a name or some bytes that a program was promised.
func (in *Intake) make(c *call) (err error) {
	ctx, h := context.Background(), vfs.Handle(c.Node)
	in.programs.show(c.cast)
	switch c.Kind {
	case lookedUp:
		_, _, _ = in.core.LookupFor(c.Process, c.directory, c.name, false)
	case madeDirectory:
		_, err = in.core.MkdirAs(vfs.Numbers{Node: c.Node, Inode: c.Inode}, c.directory, c.name, c.Mode)
	case madeFile:
		_, _, err = in.core.CreateAs(vfs.Numbers{Node: c.Node, Inode: c.Inode}, c.Process, c.directory, c.name, int(c.Flags), c.Mode)
	case wrote:
		if err = in.core.Write(ctx, c.Process, h, c.text, c.Offset); err == nil && xxh3.Hash(c.text) != c.TextSum {
			err = errFlipped
		}
	case changed:
		if attr, refusal := in.core.SetAttr(ctx, c.Process, c.Node, c.change()); refusal != nil || c.SetsMode && attr.Mode&fs.ModePerm != c.Mode {
			in.spoiled.Store(true)
			in.cfg.Kernel.InvalidateAttributes(c.Node)
		}
	case closed:
		err = in.core.Flush(h, *c.closer)
	case released:
		in.core.Release(h)
	default:
	}
	return err
}

// retract takes from the core what it has of a file whose call has failed. The log has all of it.
func (in *Intake) retract(c *call) {
	if !c.makes() {
		_ = in.core.Unlink(c.Process, c.directory, c.name) // If it stays, it is held.
		in.core.CutOff(c.Node)
	}
	in.invalidate(c.directory, c.name)
}

func (in *Intake) invalidate(directory vfs.Node, name string) {
	in.cfg.Kernel.InvalidateName(directory, name)
	in.cfg.Kernel.InvalidateNode(directory)
}
