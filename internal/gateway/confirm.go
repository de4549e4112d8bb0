package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/gateway/window"
	"vouch/internal/wire"
)

const (
	// A run is the blocks that the servers read again together. It is short, since a run that is done stays done.
	runBytes, runBlocks = 4 * wire.BlockSize, 64
	// rereadTime is how long one request reads again. It leaves the rest to the next, well within workTimeout.
	rereadTime = 10 * time.Second
	// mostUnstamped keeps the largest file's commit within one command of its shard.
	mostUnstamped = 1 << 16
)

// lookupTime is allowed for each block that a request names, since one step has to look up all of a file's.
const lookupTime = 2 * time.Millisecond

// timeFor is how long the servers behind have for a request.
func timeFor(request any) time.Duration {
	var blocks int
	switch request := request.(type) {
	case *wire.CommitRequest:
		for _, op := range request.Ops {
			blocks += len(op.GetContent().GetHashes()) / wire.HashSize
		}
	case *wire.MissingRequest:
		blocks = (len(request.Hashes) + len(request.Later)) / wire.HashSize
	}
	return workTimeout + time.Duration(blocks)*lookupTime
}

// evidence sorts a request's blocks by what it takes to be sure of them.
type evidence struct {
	inline    []*wire.Block // To be stored.
	receipted []wire.Hash   // Written or read for this save: to be found and stamped.
	inherited []wire.Hash   // Said to be retained, which the shard will check: to be found.
	unknown   []wire.Hash   // To be read again and stamped.
}

// sortBlocks takes the blocks that earlier commits of the series have just stored as carried. No revision may name those yet.
func sortBlocks(request *wire.CommitRequest, named map[wire.Hash]int, carried []wire.Hash, hasReceipt func(wire.Hash) bool) (e evidence) {
	sorted := make(map[wire.Hash]bool, len(named))
	repeated := func(hash wire.Hash) bool {
		_, isNamed := named[hash]
		seen := sorted[hash]
		sorted[hash] = true
		return !isNamed || seen
	}
	for _, block := range request.Blocks {
		if !repeated(wire.Hash(block.Hash)) {
			e.inline = append(e.inline, block)
		}
	}
	e.receipted = slices.DeleteFunc(carried, repeated)
	if e.inherited = slices.DeleteFunc(wire.SplitHashes(request.Inherited), repeated); len(e.inherited) > mostUnstamped {
		e.receipted, e.inherited = append(e.receipted, e.inherited...), nil
	}
	for i, op := range request.Ops {
		if slices.Contains(request.Uploaded, uint32(i)) && op.Check() == nil {
			e.receipted = append(e.receipted, slices.DeleteFunc(wire.SplitHashes(op.Content.GetHashes()), repeated)...)
		}
	}
	for hash := range named {
		if !sorted[hash] {
			e.addStored(hash, hasReceipt(hash))
		}
	}
	return e
}

func (e *evidence) addStored(hash wire.Hash, hasReceipt bool) {
	if hasReceipt {
		e.receipted = append(e.receipted, hash)
	} else {
		e.unknown = append(e.unknown, hash)
	}
}

// again is what is left to do for a commit that its shard has sent back. A raised floor explains that, or a block in
// the wrong form, and calls only for new stamps. Otherwise some inherited block is not retained after all.
func (e evidence) again(explained bool, hasReceipt func(wire.Hash) bool) evidence {
	next := evidence{inline: e.inline, receipted: slices.Concat(e.receipted, e.unknown)}
	if explained {
		next.inherited = e.inherited
		return next
	}
	for _, hash := range e.inherited {
		next.addStored(hash, hasReceipt(hash))
	}
	return next
}

// findings are the blocks that a request could not be sure of.
type findings struct {
	missing []wire.Hash // The device has to send them.
	unread  []wire.Hash // There was no time to read them again.
}

// confirm does all the checks at once.
func (s *Server) confirm(ctx context.Context, d *device, job *storing, e evidence) (findings, error) {
	var checks errgroup.Group
	var absent, lost []wire.Hash
	var reread findings
	if len(e.receipted) > 0 {
		checks.Go(func() (err error) {
			absent, err = job.proof.Present(ctx, job.epoch, e.receipted)
			return err
		})
	}
	if len(e.inherited) > 0 {
		checks.Go(func() (err error) {
			lost, err = job.proof.Inherited(ctx, job.epoch, e.inherited)
			return err
		})
	}
	if runs := cutRuns(e.unknown, job.lengths); len(runs) > 0 {
		checks.Go(func() (err error) {
			reread, err = s.reread(ctx, d, job, runs)
			return err
		})
	}
	baseless, storeErr := s.storeInline(ctx, job, e.inline)
	if err := checks.Wait(); storeErr == nil {
		return findings{slices.Concat(absent, lost, reread.missing, baseless), reread.unread}, err
	}
	return findings{}, storeErr
}

// storeInline stores a commit's own blocks. Once it has, it stamps them, and stores again only those that
// were collected meanwhile. Asking the device for those would send the commit to the back of every line.
func (s *Server) storeInline(ctx context.Context, job *storing, blocks []*wire.Block) (baseless []wire.Hash, err error) {
	if job.again && len(blocks) > 0 {
		gone, err := job.proof.Present(ctx, job.epoch, hashesOf(blocks))
		if err != nil {
			return nil, err
		}
		blocks = slices.DeleteFunc(slices.Clone(blocks), func(block *wire.Block) bool { return !slices.Contains(gone, wire.Hash(block.Hash)) })
	}
	return s.storeInTurn(ctx, job, blocks)
}

type run struct {
	hashes []wire.Hash
	bytes  int
}

func cutRuns(hashes []wire.Hash, lengths map[wire.Hash]int) (runs []run) {
	start, bytes := 0, 0
	for i, hash := range hashes {
		if bytes += max(lengths[hash], runBytes/runBlocks); bytes >= runBytes || i == len(hashes)-1 {
			runs, start, bytes = append(runs, run{hashes[start : i+1], bytes}), i+1, 0
		}
	}
	return runs
}

// reread has the servers read blocks again, and gives receipts for each run as it ends. A run that has begun
// outlives its request, and holds its place. So a retry goes on from there, and retries cannot pile up on the disks.
func (s *Server) reread(ctx context.Context, d *device, job *storing, runs []run) (findings, error) {
	confirm := func(ctx context.Context, r run) ([]wire.Hash, error) {
		missing, err := job.proof.Confirm(ctx, job.epoch, r.hashes)
		if err == nil {
			s.receipts.give(job.folder, d, except(slices.Clone(r.hashes), missing))
		}
		return missing, err
	}
	if len(runs) == 1 { // A small save waits behind no large one.
		missing, err := confirm(ctx, runs[0])
		return findings{missing: missing}, err
	}
	var mu sync.Mutex
	var found findings
	reading, failed := errgroup.WithContext(ctx)
	patience, cancel := context.WithTimeout(failed, rereadTime)
	defer cancel()
	for ; len(runs) > 0 && patience.Err() == nil; runs = runs[1:] {
		r := runs[0]
		place, err := s.load.rereads.Take(patience, job.folder, window.Work{Bytes: r.bytes})
		if err != nil {
			break
		}
		reading.Go(func() error {
			defer place.Leave()
			ctx, cancel := context.WithTimeout(s.life, workTimeout)
			defer cancel()
			missing, err := confirm(ctx, r)
			mu.Lock()
			defer mu.Unlock()
			found.missing = append(found.missing, missing...)
			return err
		})
	}
	err := reading.Wait()
	for _, r := range runs {
		found.unread = append(found.unread, r.hashes...)
	}
	return found, err
}
