package content

import (
	"context"
	"slices"
	"sync"

	"vouch/internal/blocktree"
	"vouch/internal/device/store/readahead"
	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

// A reader that jumps about a file on demand gets parts of blocks. Those are not stored,
// since a body vouches only for whole blocks. The kernel keeps what was read.

const keptParts = 4

type onDemand struct {
	mu    sync.Mutex
	reads readahead.Reads
	parts []*part // The latest first.
}

// part is bytes that a later read may need. They may wait in memory for long, so they have sums.
type part struct {
	offset, end int64
	done        chan struct{}
	data        []byte // Nil unless they have been checked.
	sums        record.Sums
}

func (p *part) read(ctx context.Context, pages []byte, offset int64) bool {
	select {
	case <-p.done:
		return p.data != nil && copy(pages, p.data[offset-p.offset:]) > 0 && p.sums.Match(int((offset-p.offset)/pageSize), pages)
	case <-ctx.Done():
		return false
	}
}

// readOnDemand fetches ahead of a reader that is going through the file, and reports whether a part has served one that is not.
func (v *Version) readOnDemand(ctx context.Context, pages []byte, offset int64) bool {
	d, block := &v.onDemand, int(offset/blockSize)
	d.mu.Lock()
	plan := d.reads.Note(offset, int64(len(pages)), int64(v.content.Size))
	d.mu.Unlock()
	for ahead := int(plan.First); ahead < min(int(plan.End), blockCount(v.content)); ahead++ {
		v.store.spawn(v, func() { v.fetchAhead(ahead) })
	}
	isEdit := ctx.Value(suppliesKey{}) != nil // Which needs the whole block for its hash.
	if plan.Part == 0 || v.store.cfg.FetchPart == nil || isEdit || ctx.Value(NoFetchKey{}) != nil ||
		v.content.BlockLength(block) <= smallFile || v.content.Size <= wire.MaxInlineBlockBytes || !v.lacks(block, pages, int(offset%blockSize)) {
		return false
	}
	for end := offset + plan.Part; len(pages) > 0; {
		p, isNew := v.partAt(offset, end)
		if isNew {
			v.fetchPart(ctx, p)
		}
		n := min(int64(len(pages)), p.end-offset)
		if !p.read(ctx, pages[:n], offset) {
			return false
		}
		pages, offset = pages[n:], offset+n
	}
	return true
}

// partAt returns the part that has a byte. A new one goes on to an end, or to the next part, and is the caller's to fetch.
func (v *Version) partAt(offset, end int64) (_ *part, isNew bool) {
	d, block := &v.onDemand, int(offset/blockSize)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range d.parts {
		if p.offset > offset {
			end = min(end, p.offset)
		} else if offset < p.end {
			return p, false
		}
	}
	from, to := blocktree.Around(int(offset%blockSize), int(end-offset), v.content.BlockLength(block))
	p := &part{offset: blockStart(block) + int64(from), end: blockStart(block) + int64(to), done: make(chan struct{})}
	d.parts = slices.Insert(d.parts[:min(len(d.parts), keptParts-1)], 0, p)
	d.reads.NotePart(offset, p.end-p.offset)
	return p, true
}

func (v *Version) lacks(block int, pages []byte, within int) bool {
	n, err := v.readStored(block, pages, within)
	if err != nil || !isZero(pages) || IsHole(v.content, block) {
		return false
	}
	sums := v.blockSums(block)
	return n < len(pages) || sums == nil || !sums.Match(within/pageSize, pages)
}

func (v *Version) fetchPart(ctx context.Context, p *part) {
	defer close(p.done)
	block := int(p.offset / blockSize)
	hash, size := v.content.BlockHash(block), v.content.BlockLength(block)
	request := &wire.PartRequest{Folder: v.currentName().Folder, Hash: hash[:], Size: uint32(size), Offset: uint32(p.offset % blockSize), Length: uint32(p.end - p.offset)}
	arrived := v.store.cfg.FetchPart(ctx, request)
	if p.sums = record.SumPages(arrived.GetData()); blocktree.Verify(request, arrived) == nil { // In this order, it vouches for the sums too.
		p.data = arrived.Data
	}
}

// filledMeanwhile returns a block if another reader's fetch has ended since this one found it absent, and otherwise nil.
func (v *Version) filledMeanwhile(block int) (stored []byte) {
	first := make([]byte, min(pageSize, v.content.BlockLength(block)))
	if _, err := v.readStored(block, first, 0); err == nil && !isZero(first) {
		stored, _ = v.readAgain(block) // The fetch deals with any failure.
	}
	return stored
}
