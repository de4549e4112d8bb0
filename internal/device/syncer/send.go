package syncer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blockcodec"
	"vouch/internal/device/files"
	"vouch/internal/wire"
)

// parallelPuts bounds the blocks in flight, and so the memory that uploads take.
const parallelPuts = 8

var errUnreadable = errors.New("the core could not read a block")

// sendCommits sends each commit as soon as the core offers it. The core offers
// one at a time for each folder, so saves batch up only behind a busy link.
func (s *Syncer) sendCommits(run *session) {
	for run.ctx.Err() == nil {
		request, err := s.core.NextCommit(run.ctx)
		if err != nil {
			return
		}
		run.workers.Go(func() {
			var reply *wire.CommitReply
			_ = s.problems.attempt(run.ctx, task{request.Folder, committing}, func(ctx context.Context) (err error) {
				reply, err = s.commit(ctx, request)
				return err
			})
			if pause := linger(request); pause > 0 {
				sleep(run.ctx, pause)
			}
			s.core.FinishCommit(request, reply)
		})
	}
}

// linger is how long a folder rests after a commit. Saves that piled up behind
// the last one are a burst, and the rest lets more of it share the next. A lone
// save never rests, nor does a backlog that fills its commits anyway.
func linger(request *wire.CommitRequest) time.Duration {
	const loneOps, perOp, longest, fullBytes = 2, 2 * time.Millisecond, 25 * time.Millisecond, 1 << 20
	if len(request.Ops) >= wire.MaxCommitOps/2 || blockBytes(request.Blocks...) >= fullBytes {
		return 0
	}
	return min(time.Duration(max(0, len(request.Ops)-loneOps))*perOp, longest)
}

func (s *Syncer) commit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitReply, error) {
	outgoing := &wire.CommitRequest{Folder: request.Folder, Ops: request.Ops, Inherited: request.Inherited}
	for _, block := range request.Blocks {
		outgoing.Blocks = append(outgoing.Blocks, compressed(block))
	}
	if err := s.up.pass(ctx, blockBytes(outgoing.Blocks...), true); err != nil {
		return nil, err
	}
	return s.link.SendCommit(ctx, outgoing)
}

func compressed(block *wire.Block) *wire.Block {
	if block.Compressed {
		return block
	}
	outgoing := blockcodec.Encode(wire.Hash(block.Hash), block.Data)
	outgoing.Patch = block.Patch
	return outgoing
}

func (s *Syncer) sendUploads(run *session) {
	for run.ctx.Err() == nil {
		upload, err := s.core.NextUpload(run.ctx)
		if err != nil {
			return
		}
		run.workers.Go(func() {
			var err error
			_ = s.problems.attempt(run.ctx, task{upload.Folder, uploading}, func(ctx context.Context) error {
				if err = s.upload(ctx, upload); errors.Is(err, errUnreadable) {
					sleep(ctx, retryPause)
					return nil // The core knows, and reports it if it matters.
				}
				return err
			})
			s.core.FinishUpload(upload, err)
		})
	}
}

// upload puts the blocks that the servers lack. Uploads queue for a slot one
// block at a time, so a short one is never stuck behind a long one.
func (s *Syncer) upload(ctx context.Context, upload *files.Upload) error {
	request := &wire.MissingRequest{Folder: upload.Folder}
	for _, block := range upload.Blocks {
		request.Hashes = append(request.Hashes, block.Hash[:]...)
	}
	reply, err := s.link.Missing(ctx, request)
	if err != nil {
		return err
	}
	missing := map[wire.Hash]bool{}
	for _, hash := range wire.SplitHashes(reply.Hashes) {
		missing[hash] = true
	}
	var done atomic.Int64
	countDone := func(block files.UploadBlock) {
		done.Add(int64(block.Size))
		s.uploaded.Add(int64(block.Size))
	}
	defer func() { s.uploaded.Add(-done.Load()) }()
	puts, putCtx := errgroup.WithContext(ctx)
	for _, block := range upload.Blocks {
		if !missing[block.Hash] {
			countDone(block)
			continue
		}
		if putCtx.Err() != nil {
			break
		}
		delete(missing, block.Hash)
		s.putSlots <- struct{}{}
		puts.Go(func() error {
			defer func() { <-s.putSlots }()
			defer countDone(block)
			return s.put(putCtx, upload, block)
		})
	}
	if err := puts.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (s *Syncer) put(ctx context.Context, upload *files.Upload, part files.UploadBlock) error {
	block, err := upload.Read(ctx, part)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnreadable, err)
	}
	block = compressed(block)
	if err := s.up.pass(ctx, blockBytes(block), false); err != nil {
		return err
	}
	return s.link.Put(ctx, &wire.PutBlockRequest{
		Folder: upload.Folder, Blocks: []*wire.Block{block}, Upload: upload.ID, Index: uint32(part.Index),
	})
}

// reportDamage tells the administrators what the device found on itself.
func (s *Syncer) reportDamage(ctx context.Context) {
	for sleep(ctx, time.Second) {
		if !s.link.Status().Connected {
			continue
		}
		incidents := incidentsOf(s.core.TakeDamage(), s.core.Subscriptions())
		if err := s.link.Report(ctx, incidents); err != nil && ctx.Err() == nil {
			s.cfg.Logger.Warn("cannot report damage", "incidents", len(incidents), "error", err)
		}
	}
}

func incidentsOf(damage []files.Damage, folders []files.Subscription) []*wire.Incident {
	var incidents []*wire.Incident
	for _, d := range damage {
		name, path, _ := strings.Cut(d.Path, "/")
		incident := &wire.Incident{
			Id: make([]byte, wire.IDSize), Path: []byte(path), Verdict: d.Verdict,
			Repaired: d.Verdict != "lost", TimeNs: d.Time.UnixNano(),
		}
		rand.Read(incident.Id)
		for _, folder := range folders {
			if folder.Name == name {
				incident.Folder = folder.Folder
			}
		}
		incidents = append(incidents, incident)
	}
	return incidents
}
