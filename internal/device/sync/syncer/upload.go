package syncer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blockcodec"
	"vouch/internal/clock"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/link"
	"vouch/internal/wire"
)

// askedAtOnce bounds what one question can cost the servers, which read again each block that they have.
const askedAtOnce = 256

var errUnreadable = errors.New("the core could not read block")

func (s *Sender) sendUploads(run *session, source Source) {
	for run.ctx.Err() == nil {
		upload, err := source.NextUpload(run.ctx)
		if err != nil {
			return
		}
		s.offered.Raise()
		run.workers.Go(func() {
			var err error
			_ = s.problems.attempt(run.ctx, task{upload.Folder, uploading}, func(ctx context.Context) error {
				if err = s.upload(ctx, upload); errors.Is(err, errUnreadable) {
					if !errors.Is(err, outbox.ErrRotten) {
						clock.Sleep(ctx, retryPause)
					}
					return nil // The core knows, and reports it if it matters.
				}
				if errors.Is(err, link.ErrWithdrawn) {
					return nil
				}
				if upload.IsEarly() && wire.DeferralIn(err).LacksRoom() {
					return nil // No save needs these blocks yet, and those that are queued may fit.
				}
				return unlessDeferred(source, upload.Folder, err)
			})
			if !upload.IsEarly() {
				upload.Finish(err)
			}
		})
	}
}

// upload returns once the servers have every block. On a slow link most of a
// sealed file is still queued from when it was being written, so a block that
// another upload is sending is waited for.
func (s *Sender) upload(ctx context.Context, upload *outbox.Upload) error {
	ctx = link.WithPermit(ctx, upload.Permit)
	if err := link.CheckPermit(ctx); err != nil {
		return err
	}
	var done atomic.Int64
	defer func() { s.uploaded.Add(-done.Load()) }()
	count := func(block outbox.Block) {
		done.Add(int64(block.Size))
		s.uploaded.Add(int64(block.Size))
	}
	ask := !upload.Unasked
	for pending := upload.Blocks; len(pending) > 0; count = func(outbox.Block) {} {
		var mine, theirs []outbox.Block
		var busy []<-chan struct{}
		for _, block := range distinct(pending, count) {
			switch released, stored := s.sending.try(blockKey{upload.Folder, block.Hash}, !upload.IsEarly()); {
			case stored:
				count(block)
			case released == nil:
				mine = append(mine, block)
			default:
				theirs, busy = append(theirs, block), append(busy, released)
			}
		}
		var round errgroup.Group
		round.Go(func() error { return s.putMissing(ctx, upload, mine, ask, count) })
		for i, released := range busy {
			<-released
			count(theirs[i])
		}
		if err := round.Wait(); !ask && !upload.IsEarly() && wire.DeferralIn(err).GetReason() == wire.OverQuota {
			theirs = pending // A quota has more room for what is known to be a save.
		} else if err != nil || upload.IsEarly() { // What another has claimed needs no head start.
			return err
		}
		pending, ask = theirs, true
	}
	return nil
}

// distinct leaves out blocks that repeat an earlier one, and passes them to repeated.
func distinct(blocks []outbox.Block, repeated func(outbox.Block)) (first []outbox.Block) {
	seen := map[wire.Hash]bool{}
	for _, block := range blocks {
		if seen[block.Hash] {
			repeated(block)
		} else {
			first, seen[block.Hash] = append(first, block), true
		}
	}
	return first
}

// putMissing sends those of its claimed blocks that the servers lack, and releases them all.
func (s *Sender) putMissing(ctx context.Context, upload *outbox.Upload, blocks []outbox.Block, ask bool, count func(outbox.Block)) (err error) {
	finish := func(block outbox.Block, stored bool) {
		count(block)
		s.sending.release(blockKey{upload.Folder, block.Hash}, stored && upload.IsEarly())
	}
	var missing map[wire.Hash]bool
	puts, putCtx := errgroup.WithContext(ctx)
	for i, block := range blocks {
		if ask && i%askedAtOnce == 0 && err == nil && putCtx.Err() == nil {
			asked := blocks[i:min(i+askedAtOnce, len(blocks))]
			var later []outbox.Block
			if i == 0 && len(blocks) < len(upload.Blocks) { // A quota admits all of a save, or none.
				later = upload.Blocks
			} else if i == 0 {
				later = blocks[len(asked):]
			}
			missing, err = s.missing(putCtx, upload, asked, later)
		}
		if failed := err != nil || putCtx.Err() != nil; failed || ask && !missing[block.Hash] {
			finish(block, !failed)
			continue
		}
		giveBack := s.slots.take(upload.Folder, upload.ID, block.Size)
		inTurn, sent := s.order.begin(putCtx, upload.ID, block.Size)
		puts.Go(func() error {
			defer giveBack()
			err := s.slots.hold(inTurn, func(ctx context.Context) error { return s.put(ctx, upload, block) })
			sent(err)
			finish(block, err == nil)
			return err
		})
	}
	return cmp.Or(puts.Wait(), err, ctx.Err())
}

func (s *Sender) missing(ctx context.Context, upload *outbox.Upload, blocks, later []outbox.Block) (map[wire.Hash]bool, error) {
	request := &wire.MissingRequest{Folder: upload.Folder, ForSave: !upload.IsEarly()}
	request.Hashes, request.Lengths = describe(blocks)
	request.Later, request.LaterLengths = describe(later)
	reply, err := s.gateway.Missing(ctx, request)
	missing := map[wire.Hash]bool{}
	for _, hash := range wire.SplitHashes(reply.GetHashes()) {
		missing[hash] = true
	}
	return missing, err
}

func describe(blocks []outbox.Block) (hashes []byte, lengths []uint32) {
	for _, block := range blocks {
		hashes, lengths = append(hashes, block.Hash[:]...), append(lengths, uint32(block.Size))
	}
	return hashes, lengths
}

func (s *Sender) put(ctx context.Context, upload *outbox.Upload, part outbox.Block) error {
	if err := cmp.Or(ctx.Err(), link.CheckPermit(ctx)); err != nil {
		return err
	}
	plain, err := upload.Read(ctx, part)
	if err != nil {
		return fmt.Errorf("%w %d: %w", errUnreadable, part.Index, err)
	}
	if s.putSplice(ctx, upload, part, plain) {
		return nil
	}
	block := blockcodec.Encode(part.Hash, plain)
	if err := s.up.passInTurn(ctx, upload.Folder, wire.DataBytes(block)); err != nil {
		return err
	}
	err = s.gateway.Put(ctx, &wire.PutBlockRequest{
		Folder: upload.Folder, Blocks: []*wire.Block{block}, Upload: upload.ID, Index: uint32(part.Index),
	})
	if err == nil && upload.Recycle != nil { // Otherwise it may still be queued on a connection.
		upload.Recycle(plain)
	}
	return err
}
