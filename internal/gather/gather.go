// Package gather turns a crowd's questions into a few calls. A question alone leaves at once.
// Each leaves after it was put, so its answer is as fresh as if it had gone by itself.
package gather

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Line gathers questions. Its exported fields are set before the first.
type Line[Q, A any] struct {
	// Ask answers the first of some questions, and at least one. The rest go again. ctx ends once nobody waits.
	Ask    func(ctx context.Context, questions []Q) ([]A, error)
	Most   int           // Questions in a call.
	AtOnce int           // Calls under way.
	Gap    time.Duration // The least between two calls' leaving.

	mu      sync.Mutex
	waiting []*question[Q, A]
	running int
	next    time.Time // When a call may leave.
}

type question[Q, A any] struct {
	ctx      context.Context
	asked    Q
	answer   A
	err      error
	answered chan struct{}
}

// Do waits for an answer, or for ctx to end. A question that is given up before it leaves costs nothing.
func (l *Line[Q, A]) Do(ctx context.Context, asked Q) (none A, _ error) {
	q := &question[Q, A]{ctx: ctx, asked: asked, answered: make(chan struct{})}
	l.mu.Lock()
	if l.waiting = append(l.waiting, q); l.running < l.AtOnce {
		l.running++
		go l.run()
	}
	l.mu.Unlock()
	select {
	case <-q.answered:
		return q.answer, q.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (l *Line[Q, A]) run() {
	for taken := l.take(); len(taken) > 0; taken = l.take() {
		l.ask(taken)
	}
}

// take returns none if the caller is to stop running.
func (l *Line[Q, A]) take() (taken []*question[Q, A]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.waiting) > 0 && time.Now().Before(l.next) {
		wait := time.Until(l.next)
		l.mu.Unlock()
		time.Sleep(wait)
		l.mu.Lock()
	}
	for ; len(l.waiting) > 0 && len(taken) < l.Most; l.waiting[0], l.waiting = nil, l.waiting[1:] {
		if q := l.waiting[0]; q.ctx.Err() == nil {
			taken = append(taken, q)
		}
	}
	if len(taken) == 0 {
		l.running--
	} else {
		l.next = time.Now().Add(l.Gap)
	}
	return taken
}

func (l *Line[Q, A]) ask(taken []*question[Q, A]) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var gone atomic.Int64
	questions, all := make([]Q, len(taken)), int64(len(taken))
	for i, q := range taken {
		questions[i] = q.asked
		defer context.AfterFunc(q.ctx, func() {
			if gone.Add(1) == all {
				cancel()
			}
		})()
	}
	for len(taken) > 0 {
		answers, err := l.Ask(ctx, questions)
		if ctx.Err() != nil {
			return
		} else if err != nil {
			answers = make([]A, len(taken))
		}
		for i, answer := range answers {
			taken[i].answer, taken[i].err = answer, err
			close(taken[i].answered)
		}
		taken, questions = taken[len(answers):], questions[len(answers):]
	}
}
