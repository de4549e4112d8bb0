package files

import (
	"context"
	"slices"

	"vouch/internal/clock"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/wire"
)

// NextCommit waits for ops that are ready. Run each commit in its own goroutine, and always answer with FinishCommit.
func (c *Core) NextCommit(ctx context.Context) (*wire.CommitRequest, error) {
	for {
		var commit *outbox.Commit[*op]
		var vacancies, restored uint64
		var cursor *wire.Cursor
		var durable bool
		c.locked(func() {
			c.catchUpToSend()
			c.rules.Sift()
			c.compactQueues()
			if commit = c.takeSound(); commit != nil {
				restored, cursor = c.restores.Known(commit.Ops[0].folder.shared()), commit.Ops[0].folder.Cursor
				vacancies, durable = c.vacancies, !slices.ContainsFunc(commit.Ops, func(o *op) bool { return o.pushed > c.durableOps })
			}
		})
		switch {
		case commit == nil:
			if err := c.awaitSignal(ctx, c.outbox.Sendable); err != nil {
				return nil, err
			}
		// An op must be stored before it is sent. The transaction that queued it may not have got that far.
		case !c.outliveVacancies(vacancies) || !durable && !c.index.Flush() && c.index.Sync() != nil:
			c.locked(func() {
				c.outbox.PutBack(commit)
				c.announceChange()
			})
			if !clock.Sleep(ctx, retryDelay) {
				return nil, ctx.Err()
			}
		default:
			commit.ReadInline(withoutFetch(ctx))
			if request := c.send(commit); request != nil {
				request.Restored, request.Cursor = &restored, cursor
				return request, nil
			}
		}
	}
}

func (c *Core) awaitSignal(ctx context.Context, raised outbox.Signal) error {
	select {
	case <-raised:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-c.ctx.Done():
		return errClosed
	}
}

// outliveVacancies syncs the index if it has lately held a move or a deletion that
// no op carried. Any other state that a power cut could bring back leads to the
// same ops again, but that one would be published although the save went another way.
func (c *Core) outliveVacancies(count uint64) bool {
	if c.syncedVacancies.Load() < count && c.index.Sync() == nil {
		c.syncedVacancies.Store(count)
	}
	return c.syncedVacancies.Load() >= count
}

func (c *Core) inlineContent(o *op) outbox.Content {
	if !o.Bytes.GetPartial() || o.tracked != nil && o.Op.Content.GetSize() > wire.MaxSmallBytes { // An edit of a file on demand has its own pages.
		if version := c.bytesOf(o); version != nil {
			return version
		}
	}
	return nil
}

func (c *Core) send(commit *outbox.Commit[*op]) *wire.CommitRequest {
	c.mu.Lock()
	defer c.unlock()
	request := c.outbox.Send(commit)
	if request == nil {
		c.announceChange()
	}
	return request
}

// MayCommit is asked before each try to send a commit. One that is refused is answered with no reply.
func (c *Core) MayCommit(request *wire.CommitRequest) bool {
	c.mu.Lock()
	defer c.unlock()
	c.rules.Sift()
	f := c.folderWithID(request.Folder).shared()
	return !slices.ContainsFunc(request.Ops, func(o *wire.Op) bool { return c.rules.Withholds(f.Key(o.File)) })
}

// FinishCommit takes the reply, which may name missing blocks. A nil reply offers
// the same ops again at once, so back off before passing it.
func (c *Core) FinishCommit(request *wire.CommitRequest, reply *wire.CommitReply) {
	c.mu.Lock()
	defer c.unlock()
	defer c.rules.Sift()
	c.announceChange() // Some wait for the queue to be asked, though the index may have no change for them.
	f, answered := c.folderWithID(request.Folder), c.outbox.Finish(request, reply)
	if c.stopped.Store(f.shared()); answered {
		c.finishAnswered(f)
	} else if reply.GetTicket() != 0 {
		c.vacancies++ // A power cut must not bring the refusal back, and with it the right to discard.
	}
}
