package seen

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// Machine is the one program that stands for all those of a Mac or PC, since a share does not tell them apart.
// Any of them may read a colleague's content while another keeps the old text. So once it has been stale, only a reading
// through a file that is open for writing, which a preview's or a scanner's never is, spares its next save a mark.
const Machine Process = math.MaxUint32 - 1

// MustShowReading reports an open by the Machine that does not count as reading, though it is not stale.
// It opens a file alike to edit it and to overwrite it.
func (p *Program) MustShowReading(t Target, writable bool) bool {
	return p.process == Machine && !p.HasRead(t) && (writable || p.Knows(t))
}

// ForWriting says whether the file is open for that too.
func (r *Rereading) ForWriting(writable bool) *Rereading {
	r.mayBeAnothers = r.program.process == Machine && !writable
	return r
}

// makeRoom forgets the Machine's oldest records, since it never ends. A save over what it has forgotten is marked.
func (p *Program) makeRoom() {
	if p.process != Machine || len(p.byPath) < MaxRecords {
		return
	}
	records := slices.SortedFunc(maps.Values(p.byPath), func(a, b *dated) int { return cmp.Compare(a.since, b.since) })
	for _, old := range records[:len(records)-MaxRecords*3/4] {
		p.Forget(Target{Path: old.Path})
	}
}
