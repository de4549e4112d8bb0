package content

import (
	"bytes"
	"context"

	"vouch/internal/blockcodec"
	"vouch/internal/device/store/record"
	"vouch/internal/spare"
	"vouch/internal/wire"
)

// DownloadWorkers is how many blocks of one file are on their way at once.
const DownloadWorkers = 8

// download builds a version from the cheapest source of each block.
type download struct {
	*Draft
	name   Name
	want   *wire.Content
	inline []*wire.Block
	base   *Version
	local  map[wire.Hash]int // The blocks of base.
	// inherited is how much of base an overlay starts with.
	inherited int64
}

// Download makes a version from the servers' blocks. It uses inline blocks and
// patches, and the blocks of base (which may be nil), before it fetches. A
// small change to a large base costs only the change, here and in Apply, which
// then takes over the base's body.
func (s *Store) Download(ctx context.Context, name Name, want *wire.Content, base *Version, inline []*wire.Block) (*Version, error) {
	if want == nil {
		want = &wire.Content{}
	}
	st, err := s.StageFor(name, want, base, false)
	if err != nil {
		return nil, err
	}
	defer st.Discard()
	return st.Finish(ctx, name, want, base, inline)
}

// MostlyUnchanged reports whether half of want's blocks are in their places already.
func MostlyUnchanged(old, want *wire.Content) bool {
	same := 0
	for block := range blockCount(want) {
		if hasBlock(old, block, want.BlockHash(block)) {
			same++
		}
	}
	return same > 0 && 2*same >= blockCount(want)
}

// isInherited reports a block that an overlay has without writing it.
func (dl *download) isInherited(block int) bool {
	return blockStart(block) < dl.inherited && hasBlock(dl.base.content, block, dl.want.BlockHash(block))
}

func (dl *download) block(ctx context.Context, block int) error {
	start := blockStart(block)
	if IsHole(dl.want, block) {
		return dl.PunchHole(ctx, start, blockSize)
	}
	var old []byte
	if start < dl.inherited {
		buffer, giveBack := dl.v.store.borrow(dl.base.content.BlockLength(block))
		defer giveBack()
		old = dl.readLocal(block, buffer)
	}
	var scratch spare.Scratch
	defer scratch.Release()
	data, sums, err := dl.obtain(ctx, block, old, &scratch)
	if err != nil {
		return err
	}
	old = old[:min(int64(len(old)), max(0, dl.inherited-start))]
	err = dl.change(ctx, start, start+int64(len(data)), func(ctx context.Context) error { return dl.writeChanges(ctx, old, data, start) })
	if err == nil && !sums.Match(0, data) {
		return dl.v.flipped()
	}
	if err == nil && old == nil && len(data) == blockSize {
		dl.v.writeOutSoon(block)
	}
	return err
}

func (dl *download) readLocal(block int, buffer []byte) []byte {
	if _, err := dl.base.ReadAt(offline, buffer, blockStart(block)); err != nil {
		return nil
	}
	return buffer
}

// localBlock returns a block of the base. old is the base's block at position at, if already read.
func (dl *download) localBlock(hash wire.Hash, at int, old []byte) []byte {
	if old != nil && hasBlock(dl.base.content, at, hash) {
		return old
	}
	if block, ok := dl.local[hash]; ok {
		return dl.readLocal(block, make([]byte, dl.base.content.BlockLength(block)))
	}
	return nil
}

func (dl *download) obtain(ctx context.Context, block int, old []byte, scratch *spare.Scratch) ([]byte, record.Sums, error) {
	hash := dl.want.BlockHash(block)
	data := blockcodec.UnwrapInline(dl.inline, hash, dl.want.BlockLength(block), scratch, func(base wire.Hash) []byte { return dl.localBlock(base, block, old) })
	if sums := sumsOfBlock(data, dl.want, block); sums != nil {
		return data, sums, nil
	}
	data = dl.localBlock(hash, block, old)
	if sums := sumsOfBlock(data, dl.want, block); sums != nil {
		return data, sums, nil
	}
	return dl.v.store.fetch(ctx, dl.name, dl.want, block)
}

// writeChanges writes the pages of data that differ from old.
func (dl *download) writeChanges(ctx context.Context, old, data []byte, start int64) error {
	same := func(at int) bool {
		end := min(at+pageSize, len(data))
		return end <= len(old) && bytes.Equal(old[at:end], data[at:end])
	}
	for from := 0; from < len(data); from += pageSize {
		to := from
		for to < len(data) && !same(to) {
			to += pageSize
		}
		if err := dl.write(ctx, data[from:min(to, len(data))], start+int64(from)); err != nil {
			return err
		}
		from = to
	}
	return nil
}
