package resend

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"vouch/internal/device/order"
	"vouch/internal/wire"
)

// Tree is the folder in the history that was lost.
type Tree struct {
	// Directory returns a directory's newest revision, or nil.
	Directory func(id uint64) *wire.Revision
	// Absent holds the files that are not alive on the servers.
	Absent map[uint64]bool
	// Used lists the places where queued ops put something.
	Used []*wire.Place
}

// Step is an op, with what the queue needs to know of it.
type Step struct {
	Op   *wire.Op
	From *wire.Place   // The place that it frees, if any.
	Base *wire.Content // What the servers have of the file.
	// TimeNs is when the work was saved, by the servers' clock.
	TimeNs int64
	// Half is Work.Half, for a deletion.
	Half bool
}

// Plan is all that a device sends again in one folder.
type Plan struct {
	Steps []Step
	// Parents gives, for a file, what is to stand for its lost revision as the parent of later work.
	Parents map[uint64][]byte
	// Spared lists the files whose deletions are left out.
	Spared []*wire.Place
}

// Make orders the ops so that each finds its directory, and finds its name free of this device's other files.
// Otherwise new directories, and files' contents and deletions, keep the order in which they were made.
func Make(files []*File, tree Tree) Plan {
	p := planner{Plan: Plan{Parents: map[uint64][]byte{}}, tree: tree, changes: map[uint64]*change{}, last: map[uint64][]byte{}}
	for _, f := range files {
		p.add(f.decide())
	}
	for _, c := range slices.Clone(p.all) {
		if c.arrives() {
			p.need(c.Last.Place.Directory)
		}
	}
	for _, place := range tree.Used {
		p.need(place.Directory)
	}
	giveTurns(p.all)
	wanted := p.wantedPlaces()
	p.spareOriginals(wanted)
	emptiedLate := p.emptiedByMoves()
	doomed := p.sorted(func(c *change) bool { return c.deletes }, func(c *change) int { return -p.doomedAbove(c) })
	early := map[uint64]bool{} // It is in the way, or in a directory that is.
	for _, c := range slices.Backward(doomed) {
		early[c.ID] = wanted[nameOf(c.head.Place)] || early[c.head.Place.Directory]
	}
	for _, c := range doomed {
		if early[c.ID] && !emptiedLate[c.ID] {
			p.op(c, wire.Op_DELETE, c.head.Place, 0)
		}
	}
	inTurn := func(c *change) bool { return c.deletes && !early[c.ID] && c.head.Kind != wire.Kind_DIRECTORY }
	for _, c := range p.all {
		if (c.moves || emptiedLate[c.ID]) && alive(c.head) && wanted[nameOf(c.head.Place)] {
			p.op(c, wire.Op_MOVE, &wire.Place{Directory: c.head.Place.Directory, Name: []byte(order.AsideName(c.ID))}, 2)
		}
	}
	for _, c := range p.sorted(func(c *change) bool { return c.Last != nil || inTurn(c) }, p.rank) {
		if c.deletes {
			p.op(c, wire.Op_DELETE, c.head.Place, 0)
		} else {
			p.bringBack(c)
		}
	}
	for _, c := range doomed {
		if emptiedLate[c.ID] || !early[c.ID] && !inTurn(c) {
			p.op(c, wire.Op_DELETE, c.head.Place, 0)
		}
	}
	return p.Plan
}

type planner struct {
	Plan
	tree    Tree
	all     []*change
	changes map[uint64]*change
	last    map[uint64][]byte // Each file's latest op so far.
}

func (p *planner) add(c change) { p.all, p.changes[c.ID] = append(p.all, &c), &c }

// need brings back a directory and those above it, whoever made them. Every member would use the same op.
func (p *planner) need(directory uint64) {
	for p.tree.Absent[directory] {
		last := p.tree.Directory(directory)
		if last == nil || p.changes[directory] != nil && p.changes[directory].creates {
			return
		} else if p.changes[directory] == nil {
			p.add(change{File: &File{ID: directory, Last: last}})
		}
		p.changes[directory].creates, p.changes[directory].rebases = true, true
		directory = last.Place.Directory
	}
}

type name struct {
	directory uint64
	name      string
}

func nameOf(place *wire.Place) name { return name{place.Directory, string(place.Name)} }

func (p *planner) wantedPlaces() map[name]bool {
	wanted := map[name]bool{}
	for _, c := range p.all {
		if c.arrives() {
			wanted[nameOf(c.Last.Place)] = true
		}
	}
	return wanted
}

// spareOriginals leaves out the deletions that followed a save which cannot be sent, since that may have been their
// file's copy. One whose path is taken by other work still goes. The servers keep a directory that is not empty.
func (p *planner) spareOriginals(wanted map[name]bool) {
	first := uint64(math.MaxUint64)
	for _, c := range p.all {
		if c.lacks {
			first = min(first, c.Work.WroteSeq)
		}
	}
	taken := maps.Clone(wanted)
	for _, place := range p.tree.Used {
		taken[nameOf(place)] = true
	}
	isTaken := func(c *change) bool { // A directory that is made anew would merge with one that a spared file keeps.
		for levels := 0; c != nil && levels <= wire.MaxDepth; c, levels = p.doomedParent(c), levels+1 {
			if taken[nameOf(c.head.Place)] {
				return true
			}
		}
		return false
	}
	for _, c := range p.all {
		if c.deletes && c.Work.Seq >= first && !c.isDirectory() && !isTaken(c) {
			c.deletes, p.Spared = false, append(p.Spared, c.head.Place)
		}
	}
}

// doomedParent returns the directory that holds a file on the servers, if that is to be deleted.
func (p *planner) doomedParent(c *change) *change {
	if parent := p.changes[c.head.Place.Directory]; parent != nil && parent.deletes {
		return parent
	}
	return nil
}

func (p *planner) doomedAbove(c *change) (levels int) {
	for ; c != nil && levels <= wire.MaxDepth; c = p.doomedParent(c) {
		levels++
	}
	return levels
}

// emptiedByMoves returns the directories that can be deleted only once files have left them.
func (p *planner) emptiedByMoves() map[uint64]bool {
	late := map[uint64]bool{}
	for _, c := range p.all {
		if c.moves {
			for above := p.doomedParent(c); above != nil && !late[above.ID]; above = p.doomedParent(above) {
				late[above.ID] = true
			}
		}
	}
	return late
}

// isNew reports a directory that is made in its turn, or when something is put in it.
func (c *change) isNew() bool { return c != nil && c.creates && !c.moves && c.isDirectory() }

// rank puts the other directories first, from the top down, so that no move can make a cycle.
func (p *planner) rank(c *change) (depth int) {
	if c.Last.GetKind() != wire.Kind_DIRECTORY || c.isNew() {
		return wire.MaxDepth + 1
	}
	for at := c.Last; at != nil && depth < wire.MaxDepth; at = p.tree.Directory(at.Place.Directory) {
		depth++
	}
	return depth
}

func (p *planner) sorted(keep func(*change) bool, rank func(*change) int) []*change {
	kept, ranks := slices.DeleteFunc(slices.Clone(p.all), func(c *change) bool { return !keep(c) }), map[*change]int{}
	for _, c := range kept {
		ranks[c] = rank(c)
	}
	slices.SortFunc(kept, func(a, b *change) int {
		return cmp.Or(ranks[a]-ranks[b], a.turn.compare(b.turn), cmp.Compare(a.ID, b.ID))
	})
	return kept
}

func (p *planner) bringBack(c *change) {
	place := c.Last.Place
	if c.planned {
		return
	}
	c.planned = true
	if above := p.changes[place.Directory]; above.isNew() && (c.creates || c.writes || c.moves) {
		p.bringBack(above)
	}
	if c.moves && (c.writes || c.setsAttributes) {
		p.op(c, wire.Op_MOVE, place, 1)
	} else if c.moves {
		p.op(c, wire.Op_MOVE, place, 0)
	}
	switch {
	case c.creates:
		p.op(c, wire.Op_CREATE, place, 0)
	case c.writes:
		p.op(c, wire.Op_WRITE, place, 0)
	case c.setsAttributes:
		p.op(c, wire.Op_SET_ATTRIBUTES, place, 0)
	}
	if c.rebases {
		p.Parents[c.ID] = p.parent(c)
	}
}

// parent is one that the servers do not know if the histories share nothing of the file, which makes a write a conflict.
func (p *planner) parent(c *change) []byte {
	switch {
	case p.last[c.ID] != nil:
		return p.last[c.ID]
	case c.base != nil:
		return c.base.Id
	}
	return c.Work.Revision[:]
}

func (p *planner) op(c *change, verb wire.Op_Verb, place *wire.Place, step byte) {
	op := &wire.Op{
		Id: opID(c.Work.Revision[:], step), Verb: verb, File: c.ID, Parent: p.parent(c), Kind: cmp.Or(c.Last, c.head).Kind, Place: place,
		VersionControl: c.Work.VersionControl,
	}
	s := Step{Op: op, Base: c.Base(), TimeNs: cmp.Or(c.Work.SavedNs, c.Work.TimeNs), Half: c.Work.Half}
	switch verb {
	case wire.Op_CREATE, wire.Op_WRITE:
		if op.Attributes, op.Content = c.Last.Attributes, c.Last.Content; verb == wire.Op_CREATE {
			op.Parent = nil
		}
		if op.Kind == wire.Kind_DIRECTORY {
			op.Id = opID(c.Last.Id, step)
		} else if c.origin != nil && (c.origin == c.base || c.Work.PutsBack) {
			op.Origin = &wire.Origin{Content: c.origin.Seq}
		}
	case wire.Op_SET_ATTRIBUTES:
		op.Attributes = c.Last.Attributes
	case wire.Op_MOVE, wire.Op_DELETE:
		if s.From = c.head.Place; verb == wire.Op_DELETE && c.Work.PutsBack {
			op.Origin = new(wire.Origin)
		}
	}
	p.Steps, p.last[c.ID] = append(p.Steps, s), op.Id
}
