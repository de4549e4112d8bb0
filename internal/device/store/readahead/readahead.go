// Package readahead tells how a file on demand is being read, and so how much to fetch for each read.
package readahead

import (
	"slices"

	"vouch/internal/wire"
)

const (
	maxStreaks = 4
	// slack allows for the kernel's reads, which overtake each other, and for players that skip another track.
	slack, mostSlack = 512 << 10, 8 << 20
	// After so many bytes in a row a reader gets whole blocks. Most that start at the beginning go through the first, or all of a short file.
	longStreak, longFromStart = 6 << 20, 128 << 10
	shortFile                 = 4 * wire.BlockSize
	maxPart                   = wire.MaxInlineBlockBytes
	// leastCharge allows for the round trip of a small part.
	leastCharge = 64 << 10
	// maxAhead is in blocks.
	maxAhead = 4
)

type streak struct{ start, end, bytes, ahead int64 }

// Reads is those of one open file. The zero value is ready.
type Reads struct {
	streaks []streak // The latest first.
	charged map[int64]int64
}

// Plan is what to do for a read.
type Plan struct {
	// Part is how many bytes from the read's start to fetch if its own are absent. Zero means the whole block.
	Part int64
	// The blocks from First up to End are to be fetched ahead.
	First, End int64
}

// Note takes a read within one block.
func (r *Reads) Note(offset, length, fileSize int64) (plan Plan) {
	s, block := r.continued(offset, length), offset/wire.BlockSize
	isLong := s.bytes >= longStreak || s.start == 0 && s.bytes+length >= longFromStart && (block == 0 || fileSize <= shortFile)
	if !isLong && r.charged[block] < wire.BlockSize {
		plan.Part = max(length, min(s.bytes/2, maxPart, longStreak-s.bytes))
	}
	s.start, s.end = min(s.start, offset), max(s.end, offset+length)
	s.bytes = min(s.bytes+length, s.end-s.start) // Reading again is no progress.
	if s.bytes > longStreak {                    // No more is fetched ahead than has been read.
		plan.First, plan.End = max(block+1, s.ahead), block+1+min(s.bytes/wire.BlockSize, maxAhead)
		s.ahead = max(s.ahead, plan.End)
	}
	return plan
}

func (r *Reads) continued(offset, length int64) *streak {
	s := streak{start: offset, end: offset}
	if offset < wire.BlockSize && length >= slack/2 { // The kernel asks for a file's start in several such reads at once.
		s.start = 0
	}
	r.streaks = slices.DeleteFunc(r.streaks, func(old streak) bool {
		if offset > old.end+min(max(slack, 8*old.bytes), mostSlack) || offset+length < max(old.start, old.end-mostSlack) {
			return false
		}
		s = streak{min(s.start, old.start), max(s.end, old.end), s.bytes + old.bytes, max(s.ahead, old.ahead)}
		return true
	})
	r.streaks = slices.Insert(r.streaks[:min(len(r.streaks), maxStreaks-1)], 0, s)
	return &r.streaks[0]
}

// NotePart takes a part that was fetched. Once a block's parts have cost what it does, it is fetched whole, and then stays on the disk.
func (r *Reads) NotePart(offset, length int64) {
	if r.charged == nil {
		r.charged = map[int64]int64{}
	}
	r.charged[offset/wire.BlockSize] += max(length, leastCharge)
}
