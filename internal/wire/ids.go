package wire

import (
	"encoding/hex"
	"slices"
	"sync"

	"lukechampine.com/blake3"
)

// Sizes of the identifiers, in bytes.
const (
	HashSize = 32
	IDSize   = 16
)

// RootDirectory is the file id of every folder's root, which has no revision.
const RootDirectory uint64 = 1

// ControlGroup is the Raft group that holds devices, membership and placement.
const ControlGroup uint32 = 0

const shardShift = 32

// FolderID builds the id of the nth folder. The shard is part of the id, so
// nobody needs a lookup to route a request.
func FolderID(shard, n uint32) uint64 { return uint64(shard)<<shardShift | uint64(n) }

// ShardOf returns the Raft group that owns a folder.
func ShardOf(folder uint64) uint32 { return uint32(folder >> shardShift) }

// Hash names a block within its folder: the BLAKE3-256 of its bytes.
type Hash [HashSize]byte

// Sum names data.
func Sum(data []byte) (sum Hash) {
	// The library shares more than a piece among threads. Waking them is worth it only for a large block.
	const piece, large = 64 << 10, 1 << 20
	if len(data) <= piece || len(data) > large {
		return blake3.Sum256(data)
	}
	hasher := hashers.Get().(*blake3.Hasher)
	defer hashers.Put(hasher)
	hasher.Reset()
	for part := range slices.Chunk(data, piece) {
		_, _ = hasher.Write(part) // It never fails.
	}
	return Hash(hasher.Sum(sum[:0]))
}

var hashers = sync.Pool{New: func() any { return blake3.New(HashSize, nil) }}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// SplitHashes reads hashes that were joined together, ignoring a partial one.
func SplitHashes(joined []byte) []Hash {
	hashes := make([]Hash, len(joined)/HashSize)
	for i := range hashes {
		hashes[i] = Hash(joined[i*HashSize:])
	}
	return hashes
}

// JoinHashes is the inverse of SplitHashes.
func JoinHashes(hashes []Hash) []byte {
	joined := make([]byte, 0, len(hashes)*HashSize)
	for i := range hashes {
		joined = append(joined, hashes[i][:]...)
	}
	return joined
}

// ID names an op, and the revision that it becomes.
type ID [IDSize]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// BlockCount returns how many blocks hold size bytes.
func BlockCount(size uint64) int { return int((size + BlockSize - 1) / BlockSize) }

// BlockHash returns the hash of block i.
func (c *Content) BlockHash(i int) Hash { return Hash(c.Hashes[i*HashSize:]) }

// BlockLength returns the length of block i. Only the last one can be short.
func (c *Content) BlockLength(i int) int { return int(min(BlockSize, c.Size-uint64(i)*BlockSize)) }
