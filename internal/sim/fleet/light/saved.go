package light

import (
	"bytes"
	"context"

	"vouch/internal/blockcodec"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/record"
	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

// heldBytes is the largest content kept in memory. Larger is made again when it is sent.
const heldBytes = 16 << 20

// saved is the bytes of a save, which a real device would have on its disk. It is an outbox.Content.
type saved struct {
	content *wire.Content
	fresh   map[wire.Hash]func() []byte
	edits   map[int]edit
	// stored reads a block that the save did not write.
	stored func(ctx context.Context, hash wire.Hash, size int) ([]byte, error)
}

// edit is the pages in which a block differs from an earlier one.
type edit struct {
	base  wire.Hash
	pages *wire.Range
}

func (s *saved) Block(ctx context.Context, index int) ([]byte, error) {
	hash := s.content.BlockHash(index)
	if remake := s.fresh[hash]; remake != nil {
		return remake(), nil
	}
	return s.stored(ctx, hash, s.content.BlockLength(index))
}

func (s *saved) Patch(_ context.Context, index int) (*wire.Block, error) {
	e, edited := s.edits[index]
	if !edited || !blockcodec.PatchPays(int(e.pages.Length), s.content.BlockLength(index)) {
		return nil, nil
	}
	hash := s.content.BlockHash(index)
	return blockcodec.EncodePatch(hash, s.fresh[hash](), e.base, []*wire.Range{e.pages}), nil
}

func (*saved) Close() {}

// write makes a save's content.
func (d *Device) write(f *Folder, w work) *saved {
	s := &saved{content: w.old.held(), fresh: map[wire.Hash]func() []byte{}}
	s.stored = func(ctx context.Context, hash wire.Hash, size int) ([]byte, error) {
		if data := d.Blocks.remake(hash); data != nil {
			return data, nil
		}
		return d.fetchBlock(ctx, &wire.GetBlockRequest{Folder: f.ID, Hash: hash[:], Size: uint32(size)}, nil)
	}
	switch w.Kind {
	case workload.Copy:
		return s
	case workload.Patch, workload.Append:
		err := s.edit(d.ctx, d.Blocks, w.Save)
		if err == nil {
			return s
		}
		d.complain("read before an edit", err)
	}
	s.generate(d.Blocks, w.Content)
	return s
}

func (s *saved) hold(blocks *Blocks, data []byte) wire.Hash {
	hash := blocks.Hold(data)
	s.fresh[hash] = func() []byte { return data }
	return hash
}

func (s *saved) generate(blocks *Blocks, recipe workload.Content) {
	hashes := make([]wire.Hash, recipe.Blocks())
	for i := range hashes {
		if hashes[i] = s.hold(blocks, recipe.Block(i)); recipe.Size > heldBytes {
			s.fresh[hashes[i]] = func() []byte { return recipe.Block(i) }
		}
	}
	s.content, s.edits = &wire.Content{Size: uint64(recipe.Size), Hashes: wire.JoinHashes(hashes)}, nil
}

// edit applies a patch or an append, which may run over into a second block.
func (s *saved) edit(ctx context.Context, blocks *Blocks, save workload.Save) error {
	old := s.content
	offset, data := save.Edit(int64(old.GetSize()))
	hashes, size := wire.SplitHashes(old.GetHashes()), max(old.GetSize(), uint64(offset)+uint64(len(data)))
	for s.edits = map[int]edit{}; len(data) > 0; {
		i, at := int(offset/wire.BlockSize), int(offset%wire.BlockSize)
		if i == len(hashes) {
			hashes = append(hashes, s.hold(blocks, data))
			break
		}
		base, err := s.Block(ctx, i)
		if err != nil {
			return err
		}
		length := min(len(data), wire.BlockSize-at)
		block := append(bytes.Clone(base), make([]byte, max(at+length-len(base), 0))...)
		copy(block[at:], data[:length])
		if content.IsEditedInPlace(old.Size) {
			from, to := at-at%record.PageSize, min(int(record.PageCount(int64(at+length)))*record.PageSize, len(block))
			s.edits[i] = edit{hashes[i], &wire.Range{Offset: uint32(from), Length: uint32(to - from)}}
		}
		hashes[i], offset, data = s.hold(blocks, block), offset+int64(length), data[length:]
	}
	s.content = &wire.Content{Size: size, Hashes: wire.JoinHashes(hashes)}
	return nil
}
