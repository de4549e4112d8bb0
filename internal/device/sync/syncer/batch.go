package syncer

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blockcodec"
	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/wire"
)

// lostPause is the rest before a batch sends blocks that the servers lost as fast as they were sent.
const lostPause = 200 * time.Millisecond

// Batch is ops for one folder that are in no core's queue, as those of a restore are.
type Batch struct {
	Folder uint64
	Ops    []*wire.Op
	// Retained says that earlier revisions name all the blocks, so none is read unless the servers ask for it.
	Retained bool
	// Read returns a block that Ops name. Calls may overlap.
	Read func(wire.Hash) ([]byte, error)
}

// Commit is Sender.Commit for a program that has no Syncer.
func Commit(ctx context.Context, gateway Gateway, batch Batch) ([]*wire.Outcome, error) {
	return NewSender(gateway, slog.Default()).Commit(ctx, batch)
}

// Commit sends a batch as a queue is sent, in order, and returns one outcome for each op. It stops at the first error.
func (s *Sender) Commit(ctx context.Context, batch Batch) ([]*wire.Outcome, error) {
	box := outbox.New[*outbox.Pending]()
	queue := box.AddFolder(&entry.Folder{Id: batch.Folder, Writer: true})
	for _, op := range batch.Ops {
		p := &outbox.Pending{Queued: &entry.Queued{Op: op, Entry: op.File}}
		if queue.Push(p); batch.Retained {
			p.WithoutBytes()
		} else {
			p.Blocks = entry.ChangedBlocks(nil, op.Content)
			box.Offer(p)
		}
	}
	var outcomes []*wire.Outcome
	for misses := 0; len(queue.Ops) > 0; {
		if err := s.uploadBatch(ctx, box, batch); err != nil {
			return nil, err
		}
		commit := box.Take(func(p *outbox.Pending) outbox.Content { return batchContent{p.Op.Content, batch.Read} })
		if commit == nil {
			return nil, fmt.Errorf("%d ops cannot be put in a commit", len(queue.Ops))
		}
		commit.ReadInline(ctx)
		request := box.Send(commit)
		if request == nil {
			continue
		}
		request.Series, request.Ticket = 0, nil // It must not end the series that a core has out in this folder, and is never discarded.
		reply, err := s.commit(ctx, request)
		if err != nil {
			return nil, err
		}
		if box.Finish(request, reply) {
			outcomes, queue.Ops, misses = append(outcomes, reply.Outcomes...), slices.Delete(queue.Ops, 0, len(request.Ops)), 0
		} else if misses++; misses > 1 && !clock.Sleep(ctx, lostPause) {
			return nil, ctx.Err()
		}
	}
	return outcomes, nil
}

// uploadBatch leaves no op waiting for an upload, so that none is overtaken.
func (s *Sender) uploadBatch(ctx context.Context, box *outbox.Outbox[*outbox.Pending], batch Batch) error {
	taken := map[*outbox.Pending]*outbox.Upload{}
	for {
		p, upload := box.TakeUpload(func(*outbox.Pending) bool { return false })
		if upload == nil {
			break
		}
		taken[p] = upload
	}
	if len(taken) == 0 {
		return nil
	}
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(allSlots)
	uncommitted := box.Uncommitted()
	go s.keepUploads(ctx, func() []outbox.Uncommitted { return uncommitted })
	for p, upload := range taken {
		upload.ID, upload.Read = p.Entry, func(ctx context.Context, block outbox.Block) ([]byte, error) {
			return batchContent{p.Op.Content, batch.Read}.Block(ctx, block.Index)
		}
		upload.Finish = func(error) {}
		uploads.Go(func() error { return s.upload(ctx, upload) })
		box.FinishUpload(p, nil) // A failure ends the whole batch.
	}
	return uploads.Wait()
}

type batchContent struct {
	*wire.Content
	read func(wire.Hash) ([]byte, error)
}

func (c batchContent) Block(_ context.Context, index int) ([]byte, error) {
	hash := c.BlockHash(index)
	data, err := c.read(hash)
	if err == nil && wire.Sum(data) != hash {
		return nil, fmt.Errorf("%w: what was read for %s is something else", blockcodec.ErrCorrupt, hash)
	}
	return data, err
}

func (batchContent) Patch(context.Context, int) (*wire.Block, error) { return nil, nil }

func (batchContent) Close() {}
