package resend

import (
	"encoding/binary"
	"slices"

	"vouch/internal/wire"
)

// Gaps lists the contents of one file that a device knew in lost histories, and that have not been sent again.
// What it does to the file meanwhile is not built on them. Each is a history's id and a sum, as the index stores them.
type Gaps []byte

const gapSize = 16

// Gap returns the one for last's content, or nil if head, the file in the next history, has that.
func Gap(history uint64, last, head *wire.Revision) Gaps {
	if !alive(last) || alive(head) && contentSum(head) == contentSum(last) {
		return nil
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, history), contentSum(last))
}

// After leaves out what a revision brings back.
func (g Gaps) After(r *wire.Revision) (left Gaps) {
	for gap := range slices.Chunk(g, gapSize) {
		if r.Deleted || binary.BigEndian.Uint64(gap[8:]) != contentSum(r) {
			left = append(left, gap...)
		}
	}
	return left
}

// Before reports a gap that was there before this history was left.
func (g Gaps) Before(history uint64) bool {
	return len(g) > 0 && binary.BigEndian.Uint64(g) != history
}
