package record

import (
	"hash/crc32"

	"vouch/internal/wire"
)

// Unflip mends a block in which no page has more than one flipped bit, and reports whether it did.
// Sums only say where to look, and the hash decides. If it reports false, the block is garbled further.
func (s Sums) Unflip(block []byte, hash wire.Hash) bool {
	if s == nil {
		return len(block) <= PageSize && unflipByHash(block, hash)
	}
	mended := false
	for i, sum := range s {
		page := PageOf(block, i)
		if difference := Sum(page) ^ sum; difference != 0 {
			if mended = unflipBySum(page, difference); !mended {
				return false
			}
		}
	}
	return mended && wire.Sum(block) == hash
}

// unflipBySum relies on a CRC being linear: the difference between a page's two sums says which bit that was.
func unflipBySum(page []byte, difference uint32) bool {
	effect := uint32(crc32.Castagnoli)
	for bit := 8*len(page) - 1; bit >= 0; bit-- {
		if effect == difference {
			flip(page, bit)
			return true
		}
		effect = effect>>1 ^ effect&1*crc32.Castagnoli
	}
	return false
}

// unflipByHash tries each bit of a block of one page, which has no sum.
func unflipByHash(page []byte, hash wire.Hash) bool {
	for bit := range 8 * len(page) {
		if flip(page, bit); wire.Sum(page) == hash {
			return true
		}
		flip(page, bit)
	}
	return false
}

func flip(data []byte, bit int) { data[bit/8] ^= 1 << (bit % 8) }
