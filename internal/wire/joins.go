package wire

import "slices"

// PieceBytes is the most that a piece of a resumed upload has.
const PieceBytes = BlockSize / 32

// FindJoin returns the join that makes a block of segments, or nil.
func FindJoin(joins []*Join, hash Hash) *Join {
	if i := slices.IndexFunc(joins, func(j *Join) bool { return j.IsSplit() && Hash(j.Hash) == hash }); i >= 0 {
		return joins[i]
	}
	return nil
}

// StoredAs returns the segments that some joins make a block of, or else the block itself.
func StoredAs(joins []*Join, hash Hash) []Hash {
	if join := FindJoin(joins, hash); join != nil {
		return SplitHashes(join.Segments)
	}
	return []Hash{hash}
}

// IsSound reports a join of the right shape. Only its block's bytes can tell whether it is true.
func (j *Join) IsSound() bool {
	return len(j.Hash) == HashSize && len(j.Segments) == len(j.Lengths)*HashSize && !slices.Contains(SplitHashes(j.Segments), Hash(j.Hash))
}

// IsSplit is false for a block that is stored itself.
func (j *Join) IsSplit() bool { return len(j.GetLengths()) > 0 }

// Segment returns the hash of the ith.
func (j *Join) Segment(i int) Hash { return Hash(j.Segments[i*HashSize:]) }

// Cut returns one segment of the block's bytes, or nil.
func (j *Join) Cut(data []byte, segment Hash) []byte {
	for i, length := range j.Lengths {
		if int(length) > len(data) {
			break
		} else if j.Segment(i) == segment {
			return data[:length]
		}
		data = data[length:]
	}
	return nil
}
