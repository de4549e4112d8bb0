package gather

import (
	"errors"
	"sync"
)

// Rounds lets many callers share one run of a job, such as an fsync. The zero value is ready.
// Behind a mutex they would wake one by one, and on a busy machine that takes far longer than the job.
type Rounds struct {
	mu            sync.Mutex
	running, next *round
}

type round struct {
	done chan struct{}
	err  error
}

// Do returns the outcome of a run that began after the call did. All callers must pass the same job, and runs do not overlap.
func (r *Rounds) Do(job func() error) error {
	r.mu.Lock()
	if joined := r.next; joined != nil {
		r.mu.Unlock()
		<-joined.done
		return joined.err
	}
	own := &round{done: make(chan struct{})}
	defer close(own.done)
	if before := r.running; before != nil {
		r.next = own
		r.mu.Unlock()
		<-before.done
		r.mu.Lock()
	}
	r.running, r.next = own, nil
	r.mu.Unlock()
	own.err = job()
	return own.err
}

// DoUnless is Do for a caller whom the run under way may serve too, which isDone then tells.
func (r *Rounds) DoUnless(isDone func() bool, job func() error) error {
	r.mu.Lock()
	running := r.running
	r.mu.Unlock()
	if running != nil && !isDone() {
		<-running.done
	}
	if isDone() {
		return nil
	}
	return r.Do(job)
}

// Together overlaps some waits, as for a disk.
func Together(first func() error, others ...func() error) error {
	errs := make([]error, 1+len(others))
	var group sync.WaitGroup
	for i, other := range others {
		group.Go(func() { errs[1+i] = other() })
	}
	errs[0] = first()
	group.Wait()
	return errors.Join(errs...)
}
