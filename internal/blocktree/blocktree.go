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

func (s span) sides() (left, right span) {
	middle := s.first + 1<<(bits.Len(uint(s.end-s.first-1))-1)
	return span{s.first, middle}, span{middle, s.end}
}

// place is where subtrees has it.
func (s span) place() int {
	if s.end-s.first == 1 {
		return 2 * s.first
	}
	left, _ := s.sides()
	return 2*left.end - 1
}

// subtrees has the hash of each in a block, from left to right.
type subtrees [][8]uint32

func (t subtrees) top() span { return span{0, (len(t) + 1) / 2} }

func (t Tree) grow() (all subtrees, root wire.Hash) {
	all = make(subtrees, 2*len(t)-1)
	root, _ = climb(all.top(), all.top(), t, nil, func(s span, hash [8]uint32) { all[s.place()] = hash })
	return all, root
}

func rootOf(left, right [8]uint32) wire.Hash {
	top := guts.ParentNode(left, right, &guts.IV, guts.FlagRoot)
	output := guts.WordsToBytes(guts.CompressNode(top))
	return wire.Hash(output[:])
}

// Sum is wire.Sum of the block.
func (t Tree) Sum() wire.Hash {
	_, root := t.grow()
	return root
}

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
func (t Tree) Prove(r *wire.PartRequest) []byte {
	all, _ := t.grow()
	return all.prove(nil, all.top(), spanOf(r))
}

func (t subtrees) prove(proof []byte, s, asked span) []byte {
	if !s.touches(asked) {
		for _, word := range t[s.place()] {
			proof = binary.LittleEndian.AppendUint32(proof, word)
		}
	} else if s.first < asked.first || asked.end < s.end {
		left, right := s.sides()
		return t.prove(t.prove(proof, left, asked), right, asked)
	}
	return proof
}

// ErrUnproven marks bytes that are not the part that was asked for.
var ErrUnproven = errors.New("the part does not match its block's hash")

// Verify trusts only the request.
func Verify(r *wire.PartRequest, part *wire.Part) error {
	return verify(r, part, func(span, [8]uint32) {})
}

func verify(r *wire.PartRequest, part *wire.Part, met func(span, [8]uint32)) error {
	if err := CheckRequest(r); err != nil {
		return err
	} else if len(part.GetData()) != int(r.Length) {
		return ErrUnproven
	}
	root, used := climb(span{0, leafCount(int(r.Size))}, spanOf(r), leavesOf(part.Data, int(r.Offset)), part.Proof, met)
	if used != len(part.Proof) || root != wire.Hash(r.Hash) {
		return ErrUnproven
	}
	return nil
}

// climb returns the hash that some leaves lead to, and how much proof that takes. met hears of each subtree on the way.
func climb(top, asked span, leaves Tree, proof []byte, met func(span, [8]uint32)) (root wire.Hash, used int) {
	var hashOf func(span) [8]uint32
	hashOf = func(s span) (hash [8]uint32) {
		switch {
		case !s.touches(asked):
			_, _ = binary.Decode(proof[min(used, len(proof)):], binary.LittleEndian, hash[:]) // A short proof shows in used.
			used += wire.HashSize
		case s.end-s.first == 1:
			hash = leaves[s.first-asked.first]
		default:
			left, right := s.sides()
			hash = guts.ChainingValue(guts.ParentNode(hashOf(left), hashOf(right), &guts.IV, 0))
		}
		met(s, hash)
		return hash
	}
	left, right := top.sides()
	root = rootOf(hashOf(left), hashOf(right))
	return root, used
}
