package seen

import (
	"cmp"
	"maps"
	"slices"
)

// A share does not tell one computer's programs apart, so they are one program that is many. What it does to one file says nothing of another.
// Any of them may read a colleague's content while another keeps the old text. So once it has been stale, only a reading
// through a file that is open for writing, which a preview's or a scanner's never is, spares its next save a mark.

// IsMany is as in ProcessInfo, and false for nil.
func (p *Program) IsMany() bool { return p != nil && p.info.IsMany }

// MustShowReading reports an open that does not count as reading, though its program is not stale.
// A share's client opens a file alike to edit it and to overwrite it.
func (p *Program) MustShowReading(t Target, writable bool) bool {
	return p.IsMany() && !p.HasRead(t) && (writable || p.Knows(t))
}

// makeRoom forgets the oldest records of many, which never end. A save over what they have forgotten is marked.
func (p *Program) makeRoom() {
	if !p.IsMany() || len(p.byPath) < MaxRecords {
		return
	}
	records := slices.SortedFunc(maps.Values(p.byPath), func(a, b *dated) int { return cmp.Compare(a.since, b.since) })
	for _, old := range records[:len(records)-MaxRecords*3/4] {
		p.Forget(Target{Path: old.Path})
	}
}
