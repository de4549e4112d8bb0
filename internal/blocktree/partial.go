package blocktree

import (
	"slices"
	"sync"

	"vouch/internal/wire"
)

// Partial is a block of which only some leaves may have come. It holds nothing unproven, and can prove any part
// that it holds, however that was cut when it came. It is safe for concurrent use.
type Partial struct {
	hash wire.Hash
	size int

	mu   sync.Mutex
	data []byte // A leaf is written once, so it may be read without the lock once it is held.
	tree subtrees
	held []bool
}

// NewPartial returns an empty one, which takes little memory until something is added.
func NewPartial(hash wire.Hash, size int) *Partial {
	return &Partial{hash: hash, size: size, held: make([]bool, leafCount(size))}
}

// Whole returns a full one, or nil if the bytes are not a block of several leaves with that hash. They must not change.
func Whole(hash wire.Hash, data []byte) *Partial {
	if len(data) <= LeafBytes {
		return nil
	} else if tree, root := Of(data).grow(); root == hash {
		return &Partial{hash: hash, size: len(data), data: data, tree: tree, held: slices.Repeat([]bool{true}, leafCount(len(data)))}
	}
	return nil
}

func (p *Partial) request(r *wire.Range) *wire.PartRequest {
	return &wire.PartRequest{Hash: p.hash[:], Size: uint32(p.size), Offset: r.GetOffset(), Length: r.GetLength()}
}

// Add keeps a copy of a part, unless Verify fails.
func (p *Partial) Add(r *wire.Range, part *wire.Part) error {
	type subtree struct {
		span
		hash [8]uint32
	}
	request, met := p.request(r), make([]subtree, 0, 32)
	if err := verify(request, part, func(s span, hash [8]uint32) { met = append(met, subtree{s, hash}) }); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.data == nil {
		p.data, p.tree = make([]byte, p.size), make(subtrees, 2*len(p.held)-1)
	}
	for _, s := range met {
		p.tree[s.place()] = s.hash
	}
	leaf := spanOf(request).first
	for data := range slices.Chunk(part.Data, LeafBytes) {
		if !p.held[leaf] {
			p.held[leaf] = true
			copy(p.data[leaf*LeafBytes:], data)
		}
		leaf++
	}
	return nil
}

// Part returns nil unless all of it is held. Its bytes must not be changed.
func (p *Partial) Part(r *wire.Range) *wire.Part {
	if p == nil || CheckRequest(p.request(r)) != nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s := spanOf(p.request(r))
	if slices.Contains(p.held[s.first:s.end], false) {
		return nil
	}
	return &wire.Part{Data: p.data[r.Offset:][:r.Length], Proof: p.tree.prove(nil, p.tree.top(), s)}
}

// Bytes returns nil until the block is whole. They must not be changed.
func (p *Partial) Bytes() []byte { return p.Part(&wire.Range{Length: uint32(p.size)}).GetData() }
