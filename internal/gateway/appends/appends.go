// Package appends stores a block that was appended to as the segments of the old one, and one more.
// journal/appends.md has the reasons.
package appends

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/wire"
)

const (
	// leastBase is the shortest block that is worth a second request to read.
	leastBase = 32 << 10
	// leastSegment is about what the records of one more segment take.
	leastSegment = 1 << 10
)

// Blocks is the part of blockclient.Client that is used here.
type Blocks interface {
	KnownJoin(folder uint64, hash wire.Hash) *wire.Join
	NoteJoin(folder uint64, join *wire.Join)
	AtHome(ctx context.Context, folder, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, err error)
	Inherited(ctx context.Context, folder, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, err error)
	Present(ctx context.Context, folder, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, err error)
}

// Commit gathers the joins of one try at a commit. A nil one makes none.
type Commit struct {
	Blocks        Blocks
	Folder, Epoch uint64

	mu    sync.Mutex
	joins []*wire.Join
}

// Shorten returns what has to be stored for a block that was patched from base: its last segment, or itself.
func (c *Commit) Shorten(ctx context.Context, block, base blockclient.Block) blockclient.Block {
	if c == nil || len(base.Data) < leastBase || len(block.Data) == wire.BlockSize || len(block.Data) == len(base.Data) || !bytes.HasPrefix(block.Data, base.Data) {
		return block
	}
	old := c.Blocks.KnownJoin(c.Folder, base.Hash)
	if old == nil {
		old = &wire.Join{Segments: base.Hash[:], Lengths: []uint32{uint32(len(base.Data))}}
	}
	kept, rest := split(old.Lengths, len(block.Data)-len(base.Data))
	if kept == 0 {
		return block
	}
	segments := old.Segments[:kept*wire.HashSize]
	if missing, err := c.Blocks.AtHome(ctx, c.Folder, c.Epoch, wire.SplitHashes(segments)); err != nil || len(missing) > 0 {
		return block
	}
	last := blockclient.Block{Data: block.Data[len(block.Data)-rest:]}
	last.Hash = wire.Sum(last.Data)
	join := &wire.Join{Hash: slices.Clone(block.Hash[:]), Segments: slices.Concat(segments, last.Hash[:]), Lengths: append(slices.Clone(old.Lengths[:kept]), uint32(rest))}
	c.Blocks.NoteJoin(c.Folder, join)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.joins = append(c.joins, join)
	return last
}

// split says how many segments stay when some bytes are added, and how long the one after them is.
// Each stays over twice as long as the next, so their number and the times that a byte is stored both grow by the logarithm.
func split(lengths []uint32, added int) (kept, rest int) {
	for kept, rest = len(lengths), added; kept > 0 && int(lengths[kept-1]) <= max(2*rest, leastSegment); kept-- {
		rest += int(lengths[kept-1])
	}
	return kept, rest
}

// Any reports whether a block was shortened.
func (c *Commit) Any() bool { return c != nil && len(c.joins) > 0 }

// Whole leaves out the blocks that were shortened.
func (c *Commit) Whole(hashes []wire.Hash) []wire.Hash {
	return slices.DeleteFunc(hashes, func(hash wire.Hash) bool { return c != nil && wire.FindJoin(c.joins, hash) != nil })
}

// MayBeJoined returns the last blocks of some ops that are of such a length.
func MayBeJoined(ops []*wire.Op) (hashes []wire.Hash) {
	for _, op := range ops {
		if size := op.GetContent().GetSize(); size%wire.BlockSize > leastBase && op.Check() == nil {
			hashes = append(hashes, op.Content.BlockHash(wire.BlockCount(size)-1))
		}
	}
	return hashes
}

// Inherit looks for blocks that revisions are said to name. Any that may be joined, and has copies of its own, is stamped:
// those copies would otherwise be collected, and they say nothing of its segments.
func Inherit(ctx context.Context, blocks Blocks, folder, epoch uint64, hashes, mayBeJoined []wire.Hash) (lost, stamped []wire.Hash, _ error) {
	var others []wire.Hash
	for _, hash := range hashes {
		if slices.Contains(mayBeJoined, hash) {
			stamped = append(stamped, hash)
		} else {
			others = append(others, hash)
		}
	}
	var rest errgroup.Group
	rest.Go(func() (err error) {
		lost, err = blocks.Inherited(ctx, folder, epoch, others)
		return err
	})
	unstamped, err := blocks.AtHome(ctx, folder, epoch, stamped)
	var absent []wire.Hash
	if err == nil {
		absent, err = blocks.Inherited(ctx, folder, epoch, unstamped)
	}
	if unstamped = without(unstamped, absent); err == nil { // One whose segments are lost may have been sent again while its homes were full.
		absent, err = blocks.Present(ctx, folder, epoch, absent)
	}
	err = cmp.Or(rest.Wait(), err)
	return append(lost, absent...), without(stamped, append(unstamped, absent...)), err
}

func without(hashes, unwanted []wire.Hash) []wire.Hash {
	return slices.DeleteFunc(hashes, func(hash wire.Hash) bool { return slices.Contains(unwanted, hash) })
}

// Describe tells a shard's commit of its joins, and of those blocks that were stamped whole and may have been joined before.
// stamped is as Inherit returned it.
func (c *Commit) Describe(stamped []wire.Hash, commit *wire.ShardCommit) *wire.ShardCommit {
	if c != nil {
		for _, join := range c.joins {
			commit.Joins, commit.Unstamped = append(commit.Joins, join), append(commit.Unstamped, join.Hash...)
		}
	}
	for _, hash := range MayBeJoined(commit.Ops) {
		if slices.Contains(stamped, hash) || !bytes.Contains(commit.Unstamped, hash[:]) {
			commit.Joins = append(commit.Joins, &wire.Join{Hash: hash[:]})
		}
	}
	return commit
}
