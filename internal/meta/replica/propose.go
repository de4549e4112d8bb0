package replica

import (
	"context"

	"vouch/internal/rpc"
)

// MaxCommand is the largest command, in bytes.
const MaxCommand = 16 << 20

// Propose commits a command and returns what Apply returned for it here. It
// fails with an *UnavailableError unless this server leads the group, or with
// the context's error. The caller must not modify the command afterwards.
func (h *Host) Propose(ctx context.Context, group uint32, command []byte) (any, error) {
	p, err := h.Prepare(ctx, group)
	if err != nil {
		return nil, err
	}
	p.Command = command
	Submit(ctx, p)
	return p.Wait(ctx)
}

// Proposal is Propose in steps, for a command that many callers wait for.
type Proposal struct {
	Command []byte
	request
}

// Prepare starts a proposal, which is dropped if ctx ends before it is in the log.
func (h *Host) Prepare(ctx context.Context, group uint32) (*Proposal, error) {
	g, err := h.group(group)
	if err != nil {
		return nil, err
	}
	return &Proposal{request: request{ctx: ctx, group: g, done: make(chan struct{})}}, nil
}

// Submit proposes one host's commands together, so that they share their
// messages and their fsync.
func Submit(ctx context.Context, proposals ...*Proposal) {
	// The store may have been reopened between one Prepare and the next.
	byRun := map[*run][]*request{}
	for _, p := range proposals {
		if p.command = p.Command; len(p.command) == 0 || len(p.command) > MaxCommand {
			p.finish(rpc.Errorf(rpc.Invalid, "a command of %d bytes is empty or over the limit of %d", len(p.command), MaxCommand))
		} else {
			byRun[p.group.run] = append(byRun[p.group.run], &p.request)
		}
	}
	for r, requests := range byRun {
		select {
		case r.commands <- requests:
		case <-r.stopped:
		case <-ctx.Done():
			for _, q := range requests {
				q.finish(ctx.Err())
			}
		}
	}
}

// Wait returns as Propose does. It may be called before Submit.
func (q *request) Wait(ctx context.Context) (any, error) {
	select {
	case <-q.done:
		return q.result, q.err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-q.group.run.stopped:
		return nil, q.group.run.unavailable(q.group.id, "", "the metadata store is closing")
	}
}

// Barrier returns once a quorum has confirmed that this server leads the group
// and everything committed before the call is applied here, which makes a
// following View linearizable. Concurrent calls share one round of messages.
func (h *Host) Barrier(ctx context.Context, group uint32) error {
	p, err := h.Prepare(ctx, group)
	if err == nil {
		p.group.run.post(func() { enqueue([]*request{&p.request}) })
		_, err = p.Wait(ctx)
	}
	return err
}
