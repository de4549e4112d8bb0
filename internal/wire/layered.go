package wire

import "slices"

// IsSound reports the right shape. Only the block's bytes can tell whether it is true.
func (l *Layered) IsSound() bool {
	return len(l.GetHash()) == HashSize && len(l.Sources) == len(l.Lengths)*HashSize && !l.RestsOn(Hash(l.Hash))
}

// IsWhole is true for a block that is stored itself.
func (l *Layered) IsWhole() bool { return len(l.GetLengths()) == 0 }

// Source returns the hash of the ith.
func (l *Layered) Source(i int) Hash { return Hash(l.Sources[i*HashSize:]) }

// RestsOn reports whether any of some blocks is a source.
func (l *Layered) RestsOn(blocks ...Hash) bool {
	return slices.ContainsFunc(SplitHashes(l.Sources), func(source Hash) bool { return slices.Contains(blocks, source) })
}
