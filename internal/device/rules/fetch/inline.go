package fetch

import (
	"golang.org/x/sync/errgroup"

	"vouch/internal/blockcodec"
	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

// The next update waits for these workers, and they take turns with the queue's. So there are more for more files.
const (
	inlineWorkers  = 4
	filesPerWorker = 32
)

// Inline is the blocks that came with an update. They are well formed, and otherwise unchecked.
type Inline map[wire.Hash]*wire.Block

// NewInline leaves out blocks that are malformed.
func NewInline(blocks []*wire.Block) Inline {
	inline := make(Inline, len(blocks))
	for _, block := range blocks {
		if blockcodec.Check(block) == nil {
			inline[wire.Hash(block.Hash)] = block
		}
	}
	return inline
}

// MayFinish reports whether a download is worth trying before the next update is read.
func (inline Inline) MayFinish(want *wire.Content) bool {
	for i := range wire.BlockCount(want.GetSize()) {
		if inline[want.BlockHash(i)] != nil {
			return true
		}
	}
	return want.GetSize() == 0
}

// Overtakes reports that it has all of a file, which then need not wait for the download of an earlier revision.
// Otherwise a file that is saved more often than it can be fetched would be fetched for ever.
func (inline Inline) Overtakes(want *wire.Content) bool {
	if wire.BlockCount(want.GetSize()) != 1 {
		return false
	}
	block := inline[want.BlockHash(0)]
	return block != nil && block.Patch == nil
}

// WithInline offers an update's blocks to some files, and returns when all have tried them.
func WithInline[K any](files []K, inline Inline, download func(K, Inline)) {
	if len(files) == 0 {
		return
	}
	var group errgroup.Group
	group.SetLimit(max(inlineWorkers, len(files)/filesPerWorker))
	for _, file := range files[1:] {
		group.Go(func() error {
			download(file, inline)
			return nil
		})
	}
	download(files[0], inline)
	_ = group.Wait()
}

// Between picks out the blocks that turn have into want, if they are all there.
func (inline Inline) Between(have, want *wire.Content) (blocks []*wire.Block, all bool) {
	for _, index := range entry.ChangedBlocks(have, want) {
		block := inline[want.BlockHash(int(index))]
		if block == nil {
			return nil, false
		}
		blocks = append(blocks, block)
	}
	return blocks, true
}
