package replica

import (
	"context"

	"vouch/internal/rpc"
)

// MaxCommand is the largest command, in bytes. An edit of the largest file names each of its blocks twice, in 16 MiB.
const MaxCommand = 24 << 20

// Propose commits a command and returns what Apply returned for it here. It
// fails with an *UnavailableError unless this server leads the group, or with
// the context's error. The caller must not modify the command afterwards.
func (h *Host) Propose(ctx context.Context, group uint32, command []byte) (any, error) {
	if err := checkCommand(command); err != nil {
		return nil, err
	}
	return h.await(ctx, group, command)
}

// Barrier returns once a quorum has confirmed that this server leads the group
// and everything committed before the call is applied here, which makes a
// following View linearizable. Concurrent calls share one round of messages.
func (h *Host) Barrier(ctx context.Context, group uint32) error {
	_, err := h.await(ctx, group, nil)
	return err
}

// await makes one request, which is dropped if ctx ends before it is in the log.
func (h *Host) await(ctx context.Context, group uint32, command []byte) (any, error) {
	g, err := h.group(group)
	if err != nil {
		return nil, err
	}
	type outcome struct {
		result any
		err    error
	}
	done := make(chan outcome, 1)
	q := &request{ctx: ctx, command: command, done: func(result any, err error) { done <- outcome{result, err} }}
	g.run.submit(g, q)
	select {
	case o := <-done:
		return o.result, o.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// arrival is a request on its way to its group.
type arrival struct {
	*request
	group *group
}

// submit has one caller act for all that arrive meanwhile, so that Raft's messages never queue for the lock behind a crowd.
func (r *run) submit(g *group, q *request) {
	r.arrivalsMu.Lock()
	r.arrivals = append(r.arrivals, arrival{q, g})
	first := len(r.arrivals) == 1
	r.arrivalsMu.Unlock()
	if !first {
		return
	}
	take := func() (taken []arrival) {
		r.arrivalsMu.Lock()
		defer r.arrivalsMu.Unlock()
		taken, r.arrivals = r.arrivals, nil
		return taken
	}
	enqueued := false
	r.act(func() {
		for _, a := range take() {
			a.group.enqueue(a.request)
		}
		enqueued = true
	})
	if !enqueued {
		for _, a := range take() {
			a.finish(r.unavailable(a.group.id, "", closing))
		}
	}
}

// Proposal is a command that nobody waits for.
type Proposal struct {
	Group   uint32
	Command []byte
	// Done is called once, with what Propose would return. It must not block or call the Host.
	// Config.Idle follows a success.
	Done func(result any, err error)
}

// Expect says that a Submit will follow shortly. Barriers wait for it, or for the next tick, so as to share its messages.
func (h *Host) Expect() { h.expecting.Store(true) }

// Submit proposes commands together, so that they share their messages and their fsync.
func (h *Host) Submit(proposals []Proposal) {
	taken := 0
	h.expecting.Store(false)
	if r := h.run.Load(); r != nil {
		r.act(func() {
			r.asking = true
			for _, g := range *r.groups.Load() {
				if g.barriers.queued != nil {
					g.touch()
				}
			}
			for _, p := range proposals {
				if err := checkCommand(p.Command); err != nil {
					p.Done(nil, err)
				} else if g := r.lookUp(p.Group); g == nil {
					p.Done(nil, h.unavailable(p.Group, "", notHosted))
				} else {
					g.enqueue(&request{ctx: context.Background(), command: p.Command, done: p.Done})
				}
				taken++
			}
		})
	}
	for _, p := range proposals[taken:] {
		p.Done(nil, h.unavailable(p.Group, "", *h.outage.Load()))
	}
}

func checkCommand(command []byte) error {
	if len(command) == 0 || len(command) > MaxCommand {
		return rpc.Errorf(rpc.Invalid, "a command of %d bytes is empty or over the limit of %d", len(command), MaxCommand)
	}
	return nil
}
