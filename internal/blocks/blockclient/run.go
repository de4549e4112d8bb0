package blockclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// asker returns the link for a question, and what starts it there. The reply has a state for each of its ballots.
type asker func(q *question) (*link, sender)

type sender func(*rpc.Conn, func(*wire.ProbeReply, error))

// running is a poll under way. Answers are counted on their connections' goroutines, which
// wake the caller only if there is something for it to do. It must not keep the blocks in memory.
type running struct {
	began time.Time
	wake  chan struct{}

	mu         sync.Mutex
	poll       *poll // Nil once the caller has gone.
	lastAnswer time.Duration
}

// run returns once every ballot is decided. Questions that were sent by then go on by themselves.
func (c *Client) run(ctx context.Context, p *poll, ask asker) error {
	r := &running{poll: p, began: time.Now(), wake: make(chan struct{}, 1)}
	var asked []*question
	defer func() {
		r.mu.Lock()
		r.poll = nil
		r.mu.Unlock()
		for _, q := range asked {
			if q.leave(); q.withdraw != nil {
				q.withdraw()
			}
		}
	}()
	check := time.NewTicker(pollCheck)
	defer check.Stop()
	for {
		r.mu.Lock()
		questions, open := p.next()
		r.mu.Unlock()
		if !open {
			return nil
		}
		for _, q := range questions {
			c.start(r, q, ask)
		}
		asked = append(asked, questions...)
		select {
		case <-r.wake:
		case <-check.C:
			c.review(r, asked)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *Client) review(r *running, asked []*question) {
	r.mu.Lock()
	waited := time.Since(r.began)
	patient := r.poll.thrifty &&
		!slices.ContainsFunc(asked, func(q *question) bool { return !q.answered.Load() && q.to.reach.silentFor(longestWait) })
	if !r.poll.overdue && !patient && isOverdue(waited, r.lastAnswer) {
		r.poll.overdue = true
		c.hedges.Inc()
	}
	overdue := r.poll.overdue
	r.mu.Unlock()
	for _, q := range asked {
		if !q.answered.Load() {
			if c.doubt(q.to); overdue {
				q.leave()
			}
		}
	}
}

func (q *question) leave() {
	if !q.left && !q.answered.Load() {
		q.left = true
		q.to.stragglers.add(q.link.Client, &q.answered)
	}
}

// start sends a question once its connection has room. If the poll ends first, repair makes the copy
// that this costs. So a slow server holds no more of this process's memory than its connections' backlogs.
func (c *Client) start(r *running, q *question, ask asker) {
	var send sender
	q.link, send = ask(q)
	q.link.calls.Add(1)
	answer := func(reply *wire.ProbeReply, err error) {
		if q.states, q.err = reply.GetStates(), checkStates(reply, len(q.ballots), err); q.err != nil {
			q.to.fail()
			c.doubt(q.to)
		} else {
			q.to.reach.doubted.Store(nil) // Any answer will do: a congested network is slow to open the probe's connection.
		}
		r.count(q)
	}
	if conn := q.link.Connected(); conn != nil && conn.Backlog() <= rpc.MaxBacklog {
		send(conn, answer)
		return
	}
	var wanted context.Context
	wanted, q.withdraw = context.WithCancel(context.Background())
	go func() {
		conn, err := q.link.Connect(c.life)
		if err == nil {
			err = conn.WaitForBacklog(wanted, rpc.MaxBacklog)
		}
		switch {
		case err == nil:
			send(conn, answer)
		case conn != nil && conn.Context().Err() == nil:
			c.abandoned.Inc()
			r.count(q)
		default:
			answer(nil, err)
		}
	}()
}

func (r *running) count(q *question) {
	q.link.calls.Add(-1)
	q.answered.Store(true)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.poll == nil {
		return
	}
	if q.err == nil {
		r.lastAnswer = time.Since(r.began)
	}
	if r.poll.count(q) {
		select {
		case r.wake <- struct{}{}:
		default:
		}
	}
}
