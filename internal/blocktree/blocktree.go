// Package blocktree proves that some bytes are a part of a block, against the block's own hash.
//
// BLAKE3 hashes a binary tree, whose left side is always the largest power of two that leaves
// something for the right. A part is whole leaves. Its proof is the hash of each largest subtree that
// it does not touch, from left to right, so at most 448 bytes.
package blocktree

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"lukechampine.com/blake3/guts"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// LeafBytes is part of the protocol.
const LeafBytes = 16 << 10

// Tree is the hash of each leaf of a block that has several.
type Tree [][8]uint32

// Of reads a block of over LeafBytes once.
func Of(block []byte) Tree { return leavesOf(block, 0) }

func leavesOf(data []byte, offset int) Tree {
	leaves, full := make(Tree, leafCount(len(data))), len(data)/LeafBytes
	guts.CompressBuffers(leaves[:full], data[:full*LeafBytes], &guts.IV, uint64(offset)/guts.ChunkSize, 0)
	if full < len(leaves) {
		leaves[full] = guts.ChainingValue(guts.CompressSlice(data[full*LeafBytes:], &guts.IV, uint64(offset+full*LeafBytes)/guts.ChunkSize, 0))
	}
	return leaves
}

func leafCount(bytes int) int { return (bytes + LeafBytes - 1) / LeafBytes }

// span is a subtree, by its leaves.
type span struct{ first, end int }

func (s span) touches(other span) bool { return s.first < other.end && other.first < s.end }

// node joins a span's two sides. known gives the hash of each leaf, and of any larger span that is not to be entered.
func (s span) node(known func(span) ([8]uint32, bool)) guts.Node {
	middle := s.first + 1<<(bits.Len(uint(s.end-s.first-1))-1)
	return guts.ParentNode(span{s.first, middle}.hash(known), span{middle, s.end}.hash(known), &guts.IV, 0)
}

func (s span) hash(known func(span) ([8]uint32, bool)) [8]uint32 {
	if hash, isKnown := known(s); isKnown {
		return hash
	}
	return guts.ChainingValue(s.node(known))
}

func (t Tree) leaf(s span) ([8]uint32, bool) { return t[s.first], s.end-s.first == 1 }

func rootOf(top guts.Node) wire.Hash {
	top.Flags |= guts.FlagRoot
	output := guts.WordsToBytes(guts.CompressNode(top))
	return wire.Hash(output[:])
}

// Sum is wire.Sum of the block.
func (t Tree) Sum() wire.Hash { return rootOf(span{0, len(t)}.node(t.leaf)) }

// Around returns the smallest part that has some bytes of a block.
func Around(offset, length, size int) (start, end int) {
	return offset / LeafBytes * LeafBytes, min(leafCount(offset+length)*LeafBytes, size)
}

// CheckRequest must pass before a request is proved.
func CheckRequest(r *wire.PartRequest) error {
	start, end := Around(int(r.Offset), int(r.Length), int(r.Size))
	if len(r.Hash) != wire.HashSize || r.Size <= LeafBytes || r.Size > wire.BlockSize || r.Length == 0 || start != int(r.Offset) || end-start != int(r.Length) {
		return rpc.Errorf(rpc.Invalid, "want whole leaves of %d bytes, of a block that has several", LeafBytes)
	}
	return nil
}

func spanOf(r *wire.PartRequest) span {
	return span{int(r.Offset) / LeafBytes, leafCount(int(r.Offset + r.Length))}
}

// Prove returns the proof of a part.
func (t Tree) Prove(r *wire.PartRequest) (proof []byte) {
	span{0, len(t)}.node(func(s span) ([8]uint32, bool) {
		if s.touches(spanOf(r)) {
			return t.leaf(s)
		}
		hash := s.hash(t.leaf)
		proof, _ = binary.Append(proof, binary.LittleEndian, hash[:]) // It fails only for a type with no fixed size.
		return hash, true
	})
	return proof
}

// ErrUnproven marks bytes that are not the part that was asked for.
var ErrUnproven = errors.New("the part does not match its block's hash")

// Verify trusts only the request.
func Verify(r *wire.PartRequest, part *wire.Part) error {
	if err := CheckRequest(r); err != nil {
		return err
	} else if len(part.GetData()) != int(r.Length) {
		return ErrUnproven
	}
	asked, leaves, used := spanOf(r), leavesOf(part.Data, int(r.Offset)), 0
	top := span{0, leafCount(int(r.Size))}.node(func(s span) (hash [8]uint32, _ bool) {
		if !s.touches(asked) {
			_, _ = binary.Decode(part.Proof[min(used, len(part.Proof)):], binary.LittleEndian, hash[:]) // A short proof fails below.
			used += wire.HashSize
			return hash, true
		} else if s.end-s.first > 1 {
			return hash, false
		}
		return leaves[s.first-asked.first], true
	})
	if used != len(part.Proof) || rootOf(top) != wire.Hash(r.Hash) {
		return ErrUnproven
	}
	return nil
}
