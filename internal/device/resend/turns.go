package resend

import (
	"cmp"
	"slices"
	"sort"

	"vouch/internal/wire"
)

// A file that was renamed after it was written is sent once, under its last name, and so either too soon or too late.
// Of two files, the smaller is the one that may vouch for the other. So such a file follows the larger ones that
// changed before its rename, as far as the first change to a smaller one.

// turn is a change's place in the order.
type turn struct {
	seq     uint64 // A position in the lost log.
	follows uint64 // If set, it comes just after that position, and this is one more than its size.
}

func (t turn) compare(other turn) int {
	return cmp.Or(cmp.Compare(t.seq, other.seq), cmp.Compare(-t.follows, -other.follows)) // Zero first, and then the largest.
}

// made is the position of a change. A later move or touch does not put content behind what was saved after it.
func (c *change) made() uint64 {
	switch {
	case c.creates && c.isDirectory():
		return cmp.Or(c.Work.MovedSeq, c.Work.Seq)
	case c.creates || c.writes:
		return cmp.Or(c.Work.WroteSeq, c.Work.Seq)
	}
	return c.Work.Seq
}

func (c *change) isDirectory() bool { return cmp.Or(c.Last, c.head).GetKind() == wire.Kind_DIRECTORY }

func (c *change) size() uint64 { return c.Last.GetContent().GetSize() }

func (c *change) renamedLater() bool { return (c.creates || c.writes) && c.Work.MovedSeq > c.made() }

// vouchesFor reports whether a change may be a renamed file's marker. If it was renamed too and is as large, both are markers.
func (c *change) vouchesFor(renamed *change) bool {
	return c.size() < renamed.size() || c.size() == renamed.size() && c.size() > 0 && !c.renamedLater()
}

func giveTurns(all []*change) {
	type event struct {
		seq uint64
		*change
	}
	var events []event
	for _, c := range all {
		if c.turn.seq = c.made(); c.isDirectory() || !c.creates && !c.writes && !c.moves && !c.deletes {
			continue
		}
		if events = append(events, event{c.made(), c}); c.renamedLater() {
			events = append(events, event{c.Work.MovedSeq, c})
		}
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Or(cmp.Compare(a.seq, b.seq), cmp.Compare(a.ID, b.ID)) })
	var later []int // The events that may stop an earlier file, the nearest and largest last.
	renames := map[uint64]int{}
	for i, e := range slices.Backward(events) {
		if e.renamedLater() && e.seq == e.made() {
			end := renames[e.ID]
			if n := sort.Search(len(later), func(n int) bool { return !events[later[n]].vouchesFor(e.change) }); n > 0 {
				end = min(end, later[n-1])
			}
			e.turn = turn{events[end-1].seq, e.size() + 1}
			continue
		}
		for len(later) > 0 && !outranks(events[later[len(later)-1]].change, e.change) {
			later = later[:len(later)-1]
		}
		later, renames[e.ID] = append(later, i), i
	}
}

// outranks reports whether a may vouch for files that b does not.
func outranks(a, b *change) bool {
	return a.size() < b.size() || a.size() == b.size() && !a.renamedLater() && b.renamedLater()
}
