package entry

import (
	"vouch/internal/device/store/content"
	"vouch/internal/wire"
)

// ContentKey stands for a file's whole content.
type ContentKey struct {
	Size   uint64
	Hashes wire.Hash
}

// KeyOf returns the key of some content.
func KeyOf(c *wire.Content) ContentKey { return ContentKey{c.GetSize(), wire.Sum(c.GetHashes())} }

// PartsOf lists what tells a download of some content from an edit of one. A large download may have holes, so
// that is its blocks. A small one may be torn, and is edited in place only by cutting a large one, so that is its size.
func PartsOf(c *wire.Content) (parts []ContentKey) {
	if !content.IsEditedInPlace(c.GetSize()) {
		return []ContentKey{{Size: c.GetSize()}}
	}
	for block := range wire.BlockCount(c.Size) {
		if !content.IsHole(c, block) {
			parts = append(parts, ContentKey{Hashes: c.BlockHash(block)})
		}
	}
	return parts
}

// ChangedBlocks lists the blocks of after that before does not have in the same position.
func ChangedBlocks(before, after *wire.Content) []uint32 {
	var blocks []uint32
	for i := range wire.BlockCount(after.GetSize()) {
		if i >= wire.BlockCount(before.GetSize()) || before.BlockHash(i) != after.BlockHash(i) {
			blocks = append(blocks, uint32(i))
		}
	}
	return blocks
}

// SharesBlocks reports whether two contents have a block in the same position.
func SharesBlocks(a, b *wire.Content) bool {
	return len(a.GetHashes()) > 0 && len(ChangedBlocks(a, b)) < wire.BlockCount(b.GetSize())
}

// IndexOfBlock returns the first block with a hash, or a negative number.
func IndexOfBlock(c *wire.Content, hash wire.Hash) int {
	for i := range wire.BlockCount(c.GetSize()) {
		if c.BlockHash(i) == hash {
			return i
		}
	}
	return -1
}

// BytesIn adds up the lengths of some blocks.
func BytesIn(content *wire.Content, blocks []uint32) (total int64) {
	for _, block := range blocks {
		total += int64(content.BlockLength(int(block)))
	}
	return total
}
