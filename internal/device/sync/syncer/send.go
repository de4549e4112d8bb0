package syncer

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/blockcodec"
	"vouch/internal/clock"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/stack"
	"vouch/internal/wire"
)

// slowCommit is when a folder goes back to one commit out. More would only queue, ahead of other folders' saves.
// The servers' own time does not count, since slow ones need more commits out and not fewer.
const slowCommit = time.Second

// Gateway is what sending needs of a link.Client.
type Gateway interface {
	SendCommit(context.Context, *wire.CommitRequest) (*wire.CommitReply, error)
	Missing(context.Context, *wire.MissingRequest) (*wire.MissingReply, error)
	Keep(context.Context, *wire.KeepRequest) error
	Put(context.Context, *wire.PutBlockRequest) error
	PutSplice(context.Context, *wire.PutSpliceRequest) error
}

// Sender is the half of a Syncer that commits and uploads.
type Sender struct {
	order    inOrder
	gateway  Gateway
	log      *slog.Logger
	up       meter
	slots    *slots
	sending  claims
	repeats  repeats
	uploaded atomic.Int64
	problems problems
	offered  outbox.Signal // Raised with each upload.
}

// NewSender returns one that does nothing until Run or Commit.
func NewSender(gateway Gateway, log *slog.Logger) *Sender {
	return &Sender{gateway: gateway, log: log, slots: newSlots(), offered: outbox.NewSignal(), problems: problems{log: log, failures: map[task]failure{}}}
}

// Run sends what source offers. It returns once ctx has ended, and all that it took is finished.
func (s *Sender) Run(ctx context.Context, source Source) {
	run := &session{ctx: ctx}
	run.workers.Go(func() { s.sendCommits(run, source) })
	run.workers.Go(func() { s.sendUploads(run, source) })
	run.workers.Go(func() { s.keepUploads(ctx, source.Uncommitted) })
	for clock.Sleep(ctx, deferredPause) {
		source.RetryDeferred()
	}
	run.workers.Wait()
}

// gated is a Source that may come to keep what it has offered.
type gated interface {
	MayCommit(*wire.CommitRequest) bool
}

// sendCommits sends each commit as soon as it is offered, except in a burst.
func (s *Sender) sendCommits(run *session, source Source) {
	var burst pace
	for rest := time.Duration(0); run.ctx.Err() == nil && (rest == 0 || clock.Sleep(run.ctx, rest)); {
		asked := time.Now()
		request, err := source.NextCommit(run.ctx)
		if err != nil {
			return
		}
		rest = burst.restAfter(request, time.Since(asked))
		run.workers.Go(func() {
			stack.Reserve()
			var reply *wire.CommitReply
			began, ctx := time.Now(), run.ctx
			if gate, has := source.(gated); has {
				ctx = link.WithPermit(ctx, func() bool { return gate.MayCommit(request) })
			}
			if request.Number > 0 { // If it fails it is sent again, and meets its error as the first of a series.
				reply, _ = s.commit(ctx, request)
			} else {
				_ = s.problems.attempt(ctx, task{request.Folder, committing}, func(ctx context.Context) (err error) {
					if reply, err = s.commit(ctx, request); errors.Is(err, link.ErrWithdrawn) {
						return nil
					}
					return unlessDeferred(source, request.Folder, err)
				})
			}
			if reply != nil && time.Since(began)-time.Duration(reply.ServedNs) > slowCommit {
				reply.Ordered = false
			}
			source.FinishCommit(request, reply)
		})
	}
}

func (s *Sender) commit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitReply, error) {
	outgoing := &wire.CommitRequest{
		Folder: request.Folder, Ops: request.Ops, Inherited: request.Inherited, Uploaded: request.Uploaded,
		Restored: request.Restored, Series: request.Series, Number: request.Number, Ticket: request.Ticket, Cursor: request.Cursor,
	}
	blocks, repeated := s.repeats.without(request)
	outgoing.Inherited = append(slices.Clip(outgoing.Inherited), repeated...)
	for _, block := range blocks {
		outgoing.Blocks = append(outgoing.Blocks, compressed(block))
	}
	if err := s.up.pass(ctx, wire.DataBytes(outgoing.Blocks...), true); err != nil {
		return nil, err
	}
	reply, err := s.gateway.SendCommit(ctx, outgoing)
	if s.repeats.note(request, reply); rpc.CodeOf(err) != rpc.Corrupt || len(request.Blocks) == 0 {
		return reply, err
	}
	// One bad patch must not hold up a folder for good. An upload checks each block whole, and finds out which it is.
	s.log.Warn("the servers refused a commit's inline blocks", "error", err)
	reply = new(wire.CommitReply)
	for _, block := range request.Blocks {
		reply.Missing = append(reply.Missing, block.Hash...)
	}
	return reply, nil
}

func compressed(block *wire.Block) *wire.Block {
	if block.Compressed {
		return block
	}
	outgoing := blockcodec.Encode(wire.Hash(block.Hash), block.Data)
	outgoing.Patch = block.Patch
	return outgoing
}
