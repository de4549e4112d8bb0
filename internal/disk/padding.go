package disk

import (
	"io"
	"time"
)

const (
	padBytes = 1 << 20
	// A log is quiet after QuietRun appends that each came QuietGap after the last.
	QuietRun = 8
	QuietGap = 20 * time.Millisecond
)

var zeros [padBytes]byte

// Padding keeps zeros ahead of a quiet log's records, since an fsync that need not record a
// longer file takes fewer trips to the disk. After a crash they are a torn tail.
// A busy log shares its fsyncs, and must not write every byte twice.
type Padding struct {
	End  int64 // Of the file, if that is past its records.
	run  int
	last time.Time
}

// Follow comes after each append, whose fsync then covers the zeros too.
func (p *Padding) Follow(file io.WriterAt, end int64, now time.Time) {
	if p.run++; now.Sub(p.last) < QuietGap {
		p.run = 0
	}
	if p.last = now; p.run >= QuietRun && p.End < end {
		p.End = end + padBytes
		_, _ = file.WriteAt(zeros[:], end) // Records need none of it.
	}
}
