package index

import (
	"bytes"
	"unique"
)

// Long values are mostly lists of hashes, and those of one file's queued saves hardly differ. So a long page is
// kept as strands, and equal strands once. It is cut where its own bytes say, which what comes before them cannot shift.
const (
	longPageBytes           = 16 << 10
	leastStrand, mostStrand = 1 << 10, 16 << 10
)

type strands []unique.Handle[string]

func strandsOf(pairs []byte) *strands {
	var all strands
	for len(pairs) > 0 {
		n := strandLength(pairs[:min(len(pairs), mostStrand)])
		all, pairs = append(all, unique.Make(string(pairs[:n]))), pairs[n:]
	}
	return &all
}

// strandLength looks for twelve bits, which hashes have every 4 KiB.
func strandLength(data []byte) int {
	for at := leastStrand; at < len(data); at++ {
		skip := bytes.IndexByte(data[at:], 0)
		if skip < 0 {
			break
		} else if at += skip; data[at-1] < 16 {
			return at
		}
	}
	return len(data)
}

func (s *strands) join() []byte {
	length := 0
	for _, strand := range *s {
		length += len(strand.Value())
	}
	pairs := make([]byte, 0, length)
	for _, strand := range *s {
		pairs = append(pairs, strand.Value()...)
	}
	return pairs
}

// hold gives a page its pairs.
func (p *page) hold(pairs []byte) {
	if p.pairs, p.long = pairs, nil; p.count == 1 && len(pairs) > longPageBytes {
		p.pairs, p.long = nil, strandsOf(pairs)
	}
}
