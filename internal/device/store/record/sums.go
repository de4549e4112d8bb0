// Package record is the write record: a checksum for every page, taken from the
// buffer that the application handed over, and a journal of the drafts in flight.
//
// Block hashes are the authority on finished content. Its page sums only make
// small reads cheap and damage narrow, so losing them loses nothing else.
package record

import (
	"encoding/binary"
	"hash/crc32"

	"vouch/internal/wire"
)

//go:generate go tool -modfile=../../../../tools/generate/go.mod buf generate

// The unit of checking.
const (
	PageSize      = 4096
	PagesPerBlock = wire.BlockSize / PageSize
)

const (
	formatVersion = 1
	sumSize       = 4
	// MaxSumsSize is the encoded size of a full block's sums.
	MaxSumsSize = 1 + PagesPerBlock*sumSize + sumSize
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sum is the checksum of one page. Only a file's last page may be short.
func Sum(page []byte) uint32 { return crc32.Checksum(page, castagnoli) }

// ExtendSum returns the Sum of some bytes followed by more.
func ExtendSum(sum uint32, more []byte) uint32 { return crc32.Update(sum, castagnoli, more) }

// PageCount returns how many pages hold size bytes.
func PageCount(size int64) int64 { return (size + PageSize - 1) / PageSize }

// PageOf returns the ith page of data.
func PageOf(data []byte, i int) []byte { return data[i*PageSize : min((i+1)*PageSize, len(data))] }

// Sums are the checksums of a block's pages.
type Sums []uint32

// SumPages checksums each page of a block.
func SumPages(block []byte) Sums {
	sums := make(Sums, PageCount(int64(len(block))))
	for i := range sums {
		sums[i] = Sum(PageOf(block, i))
	}
	return sums
}

// Match reports whether data, which starts at page first, is what was summed.
func (s Sums) Match(first int, data []byte) bool {
	for i := range int(PageCount(int64(len(data)))) {
		if Sum(PageOf(data, i)) != s[first+i] {
			return false
		}
	}
	return true
}

// Encode binds the sums to the block that they describe:
//
//	version (1) | sum (4) ... | CRC-32C of the block's hash and all the above (4)
func (s Sums) Encode(block wire.Hash) []byte {
	encoded := append(make([]byte, 0, 1+(len(s)+1)*sumSize), formatVersion)
	for _, sum := range s {
		encoded = binary.LittleEndian.AppendUint32(encoded, sum)
	}
	return binary.LittleEndian.AppendUint32(encoded, bind(block, encoded))
}

// DecodeSums reads the sums of a block of the given length from the start of
// encoded. It returns nil if they are damaged or belong to another block.
func DecodeSums(encoded []byte, block wire.Hash, length int) Sums {
	end := 1 + int(PageCount(int64(length)))*sumSize
	if len(encoded) < end+sumSize || encoded[0] != formatVersion ||
		binary.LittleEndian.Uint32(encoded[end:]) != bind(block, encoded[:end]) {
		return nil
	}
	sums := make(Sums, PageCount(int64(length)))
	for i := range sums {
		sums[i] = binary.LittleEndian.Uint32(encoded[1+i*sumSize:])
	}
	return sums
}

func bind(block wire.Hash, encoded []byte) uint32 {
	return crc32.Update(Sum(block[:]), castagnoli, encoded)
}
