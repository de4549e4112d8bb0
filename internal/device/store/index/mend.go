package index

import (
	"hash/crc32"
	"math/bits"
	"slices"
)

// The table stays in memory for months, and a bit that flipped in it would leave with a file's next save.
// So each page has a CRC, which is tested whenever the page is used, and which also locates one flipped bit.

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func sumOf(pairs []byte) uint32 { return crc32.Checksum(pairs, castagnoli) }

// checked returns a page's pairs as they were put there. Worse damage ends the client, whose next start reads the disk.
func (p *page) checked() []byte {
	syndrome := sumOf(p.pairs) ^ p.sum
	if bits.OnesCount32(syndrome) <= 1 { // One bit is a flip in the sum itself.
		p.sum ^= syndrome
		return p.pairs
	}
	// A flip's syndrome is what the CRC's register makes of that bit alone, by the end of the page.
	for bit, register := 8*len(p.pairs)-1, uint32(1); bit >= 0; bit-- {
		if register = register>>1 ^ (register&1)*crc32.Castagnoli; register == syndrome {
			p.pairs = slices.Clone(p.pairs) // A rewrite may be reading the old ones.
			p.pairs[bit/8] ^= 1 << (bit % 8)
			return p.pairs
		}
	}
	panic("bad memory: the index has changed by itself")
}
