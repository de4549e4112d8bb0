package gather

import (
	"cmp"
	"sync"
)

// Rounds lets many callers share one run of a job, such as an fsync. The zero value is ready.
// Behind a mutex they would wake one by one, and on a busy machine that takes far longer than the job.
type Rounds struct {
	mu            sync.Mutex
	running, next *round
}

type round struct {
	done     chan struct{}
	isJoined bool
	err      error
}

// Do returns the outcome of a run that began after the call did. All callers must pass the same job, and runs do not overlap.
func (r *Rounds) Do(job func() error) error { return r.DoUnless(nil, job) }

// DoUnless is Do for a caller whom an earlier run, or the one under way, may serve too. isDone tells, and must not wait.
func (r *Rounds) DoUnless(isDone func() bool, job func() error) error {
	if isDone != nil && isDone() {
		return nil
	}
	r.mu.Lock()
	before := r.running
	if joined := r.next; joined != nil {
		joined.isJoined = true
		r.mu.Unlock()
		if isDone != nil {
			if <-before.done; isDone() {
				return nil
			}
		}
		<-joined.done
		return joined.err
	}
	own := &round{done: make(chan struct{})}
	defer close(own.done)
	if before != nil {
		r.next = own
		r.mu.Unlock()
		<-before.done
		r.mu.Lock()
	}
	r.running, r.next = own, nil
	r.mu.Unlock()
	if own.isJoined || isDone == nil || !isDone() {
		own.err = job()
	}
	return own.err
}

// Together overlaps some waits, as for a disk, and returns the first of their errors. The caller does the first itself,
// since on a crowded machine each change of goroutine can cost more than the wait.
func Together(waits ...func() error) error {
	if len(waits) == 0 {
		return nil
	}
	errs := make([]error, len(waits))
	var group sync.WaitGroup
	for i := 1; i < len(waits); i++ {
		group.Go(func() { errs[i] = waits[i]() })
	}
	errs[0] = waits[0]()
	group.Wait()
	return cmp.Or(errs...)
}
