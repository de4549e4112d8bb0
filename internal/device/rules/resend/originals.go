package resend

import (
	"math"

	"vouch/internal/wire"
)

// A save that cannot be sent again may have been the copy of any file that its device then deleted or replaced.

type name struct {
	directory uint64
	name      string
}

func nameOf(place *wire.Place) name { return name{place.Directory, string(place.Name)} }

// spareOriginals leaves out those deletions, acknowledged or queued. One whose path is taken by other work still
// goes, and is listed with the replacements. The servers keep a directory that is not empty.
func (p *planner) spareOriginals() {
	first, taken, doomed := uint64(math.MaxUint64), map[name]bool{}, map[uint64]*wire.Place{}
	for _, c := range p.all {
		if c.lacks {
			first = min(first, c.Work.WroteSeq)
		}
		if c.arrives() {
			taken[nameOf(c.Last.Place)] = true
		} else if c.deletes {
			doomed[c.ID] = c.head.Place
		}
	}
	if first == math.MaxUint64 {
		return
	}
	for _, op := range p.tree.Queued {
		if op.Verb == wire.Op_DELETE {
			doomed[op.File] = op.Place
		} else {
			taken[nameOf(op.Place)] = true
		}
	}
	spares := func(place *wire.Place) bool { // A directory that is made anew would merge with one that a spared file keeps.
		for at, levels := place, 0; at != nil && levels <= wire.MaxDepth; at, levels = doomed[at.Directory], levels+1 {
			if taken[nameOf(at)] {
				p.Replaced = append(p.Replaced, place)
				return false
			}
		}
		p.Spared = append(p.Spared, place)
		return true
	}
	for _, c := range p.all {
		if c.deletes && c.Work.Seq >= first && c.kind() != wire.Kind_DIRECTORY {
			c.deletes = !spares(c.head.Place)
		} else if c.writes && c.Work.WroteSeq >= first {
			p.Replaced = append(p.Replaced, c.Last.Place)
		}
	}
	for _, op := range p.tree.Queued {
		switch {
		case op.Kind == wire.Kind_DIRECTORY || op.Moved && op.Verb == wire.Op_DELETE || p.tree.Absent[op.File]:
		case op.Verb == wire.Op_WRITE:
			p.Replaced = append(p.Replaced, op.Place)
		case op.Verb == wire.Op_DELETE && p.tree.Directory(op.File) != nil && spares(op.Place):
			p.Withdrawn = append(p.Withdrawn, op)
		}
	}
}
