package link

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blockcodec"
	"vouch/internal/wire"
)

const (
	// batchBytes bounds the blocks in one request.
	batchBytes   = wire.BlockSize
	parallelPuts = 8
)

// Commit is ops for one folder, with a way to read their content.
type Commit struct {
	Folder uint64
	Ops    []*wire.Op
	// Inherited lists blocks that a retained revision is believed to name
	// already. They are not read or sent unless that turns out to be wrong.
	Inherited []wire.Hash
	// Patches says which new blocks are small edits of old ones.
	Patches map[wire.Hash]Patch
	// Read returns a block that Ops name. It is called concurrently, and its
	// result is never modified.
	Read func(wire.Hash) ([]byte, error)
}

// Patch says that a block differs from Base only within Ranges, and in length.
type Patch struct {
	Base   wire.Hash
	Ranges []*wire.Range
}

// slot is where a commit first names a block.
type slot struct {
	hash   wire.Hash
	file   uint64
	index  int
	length int
}

// Commit returns one outcome for each op, once the ops are saved. Small blocks
// and patches go with the request; the rest only if the servers lack them.
func (c *Client) Commit(ctx context.Context, commit Commit) ([]*wire.Outcome, error) {
	slots := commit.slots()
	riders, err := commit.riders(slots)
	if err != nil {
		return nil, err
	}
	request := &wire.CommitRequest{Folder: commit.Folder, Ops: commit.Ops, Blocks: riders, Inherited: wire.JoinHashes(commit.Inherited)}
	var pause backoff
	for round := 0; ; round++ {
		reply, err := c.SendCommit(ctx, request)
		switch {
		case err != nil:
			return nil, err
		case len(reply.Missing) == 0:
			return reply.Outcomes, nil
		case round > 0: // Blocks are being lost as fast as they are sent.
			pause.wait(ctx, nil)
		}
		if err := c.putMissing(ctx, &commit, slots, setOf(wire.SplitHashes(reply.Missing))); err != nil {
			return nil, err
		}
		request.Blocks = nil // The gateway has stored them.
	}
}

// slots lists each distinct block of the well-formed ops. The shard refuses the others.
func (commit *Commit) slots() []slot {
	var slots []slot
	seen := map[wire.Hash]bool{}
	for _, op := range commit.Ops {
		if op.Check() != nil {
			continue
		}
		for i, hash := range wire.SplitHashes(op.Content.GetHashes()) {
			if !seen[hash] {
				seen[hash] = true
				slots = append(slots, slot{hash, op.File, i, op.Content.BlockLength(i)})
			}
		}
	}
	return slots
}

// riders reads what is cheaper to send than to ask about.
func (commit *Commit) riders(slots []slot) ([]*wire.Block, error) {
	var riders []*wire.Block
	inherited, room := setOf(commit.Inherited), batchBytes
	for _, s := range slots {
		patch, patched := commit.Patches[s.hash]
		cost := s.length
		if patched = patched && patch.cost(s.length) < s.length/2; patched {
			cost = patch.cost(s.length)
		}
		if inherited[s.hash] || cost > room || !patched && cost > wire.MaxCarriedBytes {
			continue
		}
		data, err := commit.read(s.hash)
		if err != nil {
			return nil, err
		}
		room -= cost
		if patched {
			riders = append(riders, blockcodec.EncodePatch(s.hash, data, patch.Base, patch.Ranges))
		} else {
			riders = append(riders, blockcodec.Encode(s.hash, data))
		}
	}
	return riders, nil
}

// cost is the patch's bytes, or the whole length if it does not fit the block.
func (p Patch) cost(length int) int {
	total := 0
	for _, r := range p.Ranges {
		if int(r.Offset)+int(r.Length) > length {
			return length
		}
		total += int(r.Length)
	}
	return total
}

func (commit *Commit) read(hash wire.Hash) ([]byte, error) {
	data, err := commit.Read(hash)
	if err != nil {
		return nil, fmt.Errorf("read block %s: %w", hash, err)
	}
	if got := wire.Sum(data); got != hash {
		return nil, fmt.Errorf("read block %s: hashed to %s: %w", hash, got, blockcodec.ErrCorrupt)
	}
	return data, nil
}

// putMissing sends large blocks singly, so that members can start on them, and small ones in batches.
func (c *Client) putMissing(ctx context.Context, commit *Commit, slots []slot, missing map[wire.Hash]bool) error {
	var batches [][]slot
	var small []slot
	smallBytes := 0
	for _, s := range slots {
		switch {
		case !missing[s.hash]:
		case s.length > wire.MaxCarriedBytes:
			batches = append(batches, []slot{s})
		case smallBytes+s.length > batchBytes:
			batches, small, smallBytes = append(batches, small), []slot{s}, s.length
		default:
			small, smallBytes = append(small, s), smallBytes+s.length
		}
	}
	if small != nil {
		batches = append(batches, small)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelPuts)
	for _, batch := range batches {
		group.Go(func() error { return c.putBatch(ctx, commit, batch) })
	}
	return group.Wait()
}

func (c *Client) putBatch(ctx context.Context, commit *Commit, batch []slot) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	request := &wire.PutBlockRequest{Folder: commit.Folder}
	for _, s := range batch {
		data, err := commit.read(s.hash)
		if err != nil {
			return err
		}
		request.Blocks = append(request.Blocks, blockcodec.Encode(s.hash, data))
	}
	if batch[0].length > wire.MaxCarriedBytes {
		request.Upload, request.Index = batch[0].file, uint32(batch[0].index)
	}
	return c.Put(ctx, request)
}

func setOf(hashes []wire.Hash) map[wire.Hash]bool {
	set := make(map[wire.Hash]bool, len(hashes))
	for _, hash := range hashes {
		set[hash] = true
	}
	return set
}
