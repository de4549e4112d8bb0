// Package cache holds the blocks that a gateway has at hand, and knows which of them devices are owed.
package cache

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"vouch/internal/blocktree"
	"vouch/internal/clock"
	"vouch/internal/gateway/shelf"
	"vouch/internal/heap"
	"vouch/internal/wire"
)

// DefaultHotBytes shrinks on a machine with little memory.
const DefaultHotBytes = 1280 << 20

const (
	smallBytes    = 128 << 20
	inlineBytes   = 256 << 20
	passingBytes  = 192 << 20 // An upload's whole window, or a block is gone before it is announced.
	owedBytes     = 512 << 20
	newsBytes     = 32 << 20
	unusedTime    = 3 * time.Second
	hotUnusedTime = time.Hour
	// crowd is how many subscribers here make a folder's large blocks worth keeping.
	crowd = 4
)

// Cache holds blocks in the form that travels, all checked against their
// hashes by a gateway. Each kind has its own budget, so that one large file
// flushes nothing else. Cached blocks are never modified.
type Cache struct {
	small   *blockShelf // Whole small blocks, and patches under the base that they need.
	inline  *blockShelf // Blocks and patches whose commit has not been published yet.
	owed    *blockShelf // Inline blocks that were left behind, which devices will ask for however busy the gateway is.
	news    *blockShelf // No data: it names the small files of recent revisions, which devices are owed too.
	passing *blockShelf // Large blocks that few will fetch.
	hot     *blockShelf // Large blocks that a crowd will.

	Flights singleflight.Group
	Parts   blocktree.Cutter
}

type blockShelf = shelf.Shelf[Key]

// Key names a whole block, or with a base, a patch.
type Key struct {
	Folder     uint64
	Hash, Base wire.Hash
}

// New takes the budget for large blocks that a crowd will fetch.
func New(hotBytes int) *Cache {
	if hotBytes == DefaultHotBytes {
		hotBytes = heap.ShareOf(hotBytes)
	}
	return &Cache{
		small: shelf.New[Key](heap.ShareOf(smallBytes)), inline: shelf.New[Key](heap.ShareOf(inlineBytes)), owed: shelf.New[Key](heap.ShareOf(owedBytes)),
		news: shelf.New[Key](heap.ShareOf(newsBytes)), passing: shelf.New[Key](heap.ShareOf(passingBytes)), hot: shelf.New[Key](hotBytes), Parts: blocktree.NewCutter(),
	}
}

// Get returns nil for a block that is not here.
func (c *Cache) Get(key Key) *wire.Block {
	for _, s := range []*blockShelf{c.small, c.owed, c.passing, c.hot} {
		if block := s.Get(key); block != nil {
			return block
		}
	}
	return nil
}

// ForDevice prefers a whole block that is owed. Its author had no patch to send, so none is looked for.
func (c *Cache) ForDevice(key Key) *wire.Block {
	if block := c.owed.Get(Key{Folder: key.Folder, Hash: key.Hash}); block != nil {
		return block
	}
	return c.Get(key)
}

// Add takes how many subscribers the folder has here.
func (c *Cache) Add(key Key, block *wire.Block, members int) {
	switch {
	case len(block.Data) <= wire.MaxInlineBlockBytes:
		c.small.Add(key, block)
	case members < crowd:
		c.passing.Add(key, block)
	default:
		c.hot.Add(key, block)
	}
}

// Expire keeps an idle gateway small, until ctx ends. Only a crowd comes back for a block after long.
func (c *Cache) Expire(ctx context.Context, small time.Duration) {
	for clock.Sleep(ctx, time.Second) {
		for _, s := range []*blockShelf{c.small, c.inline, c.owed, c.news} {
			s.Expire(small)
		}
		c.passing.Expire(unusedTime)
		c.hot.Expire(hotUnusedTime)
	}
}

// Forget drops a folder's blocks, but for those whose commit is yet to be published.
func (c *Cache) Forget(folder uint64) {
	for _, s := range []*blockShelf{c.small, c.owed, c.passing, c.hot} {
		s.Forget(func(key Key) bool { return key.Folder == folder })
	}
}

// KeyOf names a block in the form that it has.
func KeyOf(folder uint64, block *wire.Block) Key {
	key := Key{Folder: folder, Hash: wire.Hash(block.Hash)}
	copy(key.Base[:], block.Patch.GetBase())
	return key
}

// AddInline keeps a block for the update of its commit.
func (c *Cache) AddInline(folder uint64, block *wire.Block) {
	c.inline.Add(Key{Folder: folder, Hash: wire.Hash(block.Hash)}, block)
	c.small.Add(KeyOf(folder, block), block)
}

// Owe keeps the blocks that an update has left behind.
func (c *Cache) Owe(folder uint64, inline []*wire.Block) {
	for _, block := range inline {
		c.owed.Add(KeyOf(folder, block), block)
	}
}

var noData = new(wire.Block)

// Announce hears that devices are being told of a revision.
func (c *Cache) Announce(folder uint64, r *wire.Revision) {
	if size := r.Content.GetSize(); r.WroteContent() && size > 0 && size <= wire.MaxInlineBlockBytes {
		c.news.Add(Key{Folder: folder, Hash: r.Content.BlockHash(0)}, noData)
	}
}

// Owes reports whether a recent update promised the block, even one whose content never came this way.
func (c *Cache) Owes(key Key) bool {
	whole := Key{Folder: key.Folder, Hash: key.Hash}
	return c.news.Get(whole) != nil || c.owed.Get(whole) != nil || c.owed.Get(key) != nil
}

// TakeInline returns what came with these revisions' commits. Each is taken
// once, or an edit would carry every earlier patch to its file.
func (c *Cache) TakeInline(folder uint64, revisions []*wire.Revision) []*wire.Block {
	return gather(folder, revisions, func(r *wire.Revision, key Key) *wire.Block {
		return c.inline.Take(key)
	})
}

// SmallContent returns the small files at hand among revisions that others than device wrote.
func (c *Cache) SmallContent(folder uint64, revisions []*wire.Revision, device string) []*wire.Block {
	return gather(folder, revisions, func(r *wire.Revision, key Key) *wire.Block {
		if r.Device == device || r.Content.Size > wire.MaxSmallBytes {
			return nil
		}
		return c.small.Get(key)
	})
}

// gather collects what find has for the blocks of newly written content, smallest first.
// It leaves out content that a later one of the revisions replaces or deletes.
func gather(folder uint64, revisions []*wire.Revision, find func(*wire.Revision, Key) *wire.Block) (blocks []*wire.Block) {
	replaced := map[uint64]bool{}
	for _, r := range slices.Backward(revisions) {
		if r.WroteContent() && !replaced[r.File] {
			for i := range len(r.Content.GetHashes()) / wire.HashSize {
				if block := find(r, Key{Folder: folder, Hash: r.Content.BlockHash(i)}); block != nil {
					blocks = append(blocks, block)
				}
			}
		}
		if r.WroteContent() || r.Deleted {
			replaced[r.File] = true
		}
	}
	slices.SortFunc(blocks, func(a, b *wire.Block) int { return cmp.Compare(len(a.Data), len(b.Data)) })
	return blocks
}
