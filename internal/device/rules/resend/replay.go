package resend

import (
	"maps"
	"slices"

	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/resend/acked"
	"vouch/internal/wire"
)

// One device's ops fit the tree that they were made in. The servers' may differ, by colleagues' lost or later work.
// So the planner follows each op in a model of that tree. What an op needs is brought forward, and a place
// on a file's way whose directory is gone is passed over.

func (p *planner) replay() {
	type turn struct {
		acked.Turn
		*change
		left int // How many of its ops come later.
	}
	var turns []turn
	for _, c := range p.all {
		if alive(c.head) {
			p.put(c, c.head.Place)
		}
	}
	for i := 0; i < len(p.all); i++ {
		c := p.all[i]
		c.todo = c.script()
		for n, op := range c.todo {
			if p.recall(op.Place.GetDirectory()); c.Work.Seq != 0 {
				turns = append(turns, turn{op.Turn, c, len(c.todo) - n - 1})
			}
		}
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return a.Compare(b.Turn) })
	for _, t := range turns {
		if t.left > 0 || !t.deletes || len(p.contents[t.ID]) == 0 { // A directory that is not empty yet goes last.
			p.advance(t.change, t.left)
		}
	}
	for _, c := range p.all {
		p.advance(c, 0)
	}
}

// recall brings back, for as long as it lasted, a directory that this device both made and deleted in the lost history.
func (p *planner) recall(directory uint64) {
	if directory <= wire.RootDirectory || p.changes[directory] != nil || p.tree.Directory(directory) != nil {
		return
	}
	work := p.tree.Work(directory)
	if _, made := work.Ops.Last(wire.Op_CREATE); made && work.Deleted {
		p.add(change{File: &File{ID: directory, Work: work}, creates: true, deletes: true})
	}
}

// advance plans a file's ops until only some are left.
func (p *planner) advance(c *change, left int) {
	if c.advancing {
		return
	}
	for c.advancing = true; len(c.todo) > left; c.todo = c.todo[1:] {
		switch op := c.todo[0]; {
		case op.Verb == wire.Op_DELETE:
			p.empty(c.ID)
			if c.at != nil {
				p.send(c, op, c.at)
			}
		case op.Verb == wire.Op_CREATE:
			p.create(c, op)
		case op.Verb == wire.Op_MOVE:
			if place := p.placeFor(c, 0); !place.EqualVT(c.at) && (c.at != nil || !c.deletes) && p.makeWay(c, place, c.settles(0)) {
				p.send(c, op, place)
			}
		case c.at == nil: // An edit brings a deleted file back.
			p.makeWay(c, c.Last.Place, true)
			p.send(c, op, c.Last.Place)
		case c.settles(0):
			p.send(c, op, c.Last.Place)
		default:
			p.send(c, op, c.at)
		}
	}
	c.advancing = false
}

// settles reports that none of a file's ops after one takes it from its place.
func (c *change) settles(i int) bool {
	_, leaves := c.todo[i+1:].Last(wire.Op_MOVE, wire.Op_DELETE)
	return !leaves
}

// create makes a file in its turn, at the first of its places that can be had.
func (p *planner) create(c *change, op acked.Op) {
	for i, next := range c.todo {
		if place := p.placeFor(c, i); next.Verb != wire.Op_DELETE && p.makeWay(c, place, c.settles(i)) {
			c.todo = c.todo[i:]
			p.send(c, op, place)
			return
		}
	}
}

// placeFor returns where one of a file's ops takes it. It passes by a name that a colleague's file has or will
// have, and by that of an exchange, for whose sequel the queue would wait.
func (p *planner) placeFor(c *change, i int) *wire.Place {
	place := c.todo[i].Place
	if c.settles(i) {
		return place
	} else if other := p.tree.Holder(place); other != 0 && p.changes[other] == nil || string(place.Name) == order.AsideName(c.ID) {
		return aside(c.ID, place)
	}
	return place
}

// makeWay reports whether a file is to be sent to a place. It always is if that is its last, and the servers then settle any race.
func (p *planner) makeWay(c *change, place *wire.Place, last bool) bool {
	if above := p.changes[place.Directory]; above != nil && above.at == nil && len(above.todo) > 0 {
		p.advance(above, len(above.todo)-1)
	}
	if !p.leadsToRoot(place.Directory, c.ID) {
		if !last {
			return false
		}
		p.settle(place.Directory, 0)
	}
	switch holder := p.contents[place.Directory][string(place.Name)]; {
	case holder == nil:
	case holder.settles(-1):
		return last
	case holder.deletes && !holder.advancing && p.holdsOnlyDoomed(holder.ID) && len(holder.todo) == 1:
		p.advance(holder, 0)
	default:
		op := holder.todo[0]
		op.Verb = wire.Op_MOVE
		p.step(holder, op, aside(holder.ID, place), opID(op.Revision[:], asideStep))
	}
	return true
}

// leadsToRoot reports whether a directory exists, and is not beneath a file.
func (p *planner) leadsToRoot(directory, file uint64) bool {
	for range wire.MaxDepth {
		if directory <= wire.RootDirectory || directory == file {
			break
		} else if c := p.changes[directory]; c != nil {
			directory = c.at.GetDirectory()
		} else if !p.tree.Absent[directory] {
			directory = p.tree.Directory(directory).GetPlace().GetDirectory()
		}
	}
	return directory == wire.RootDirectory
}

// settle takes a directory and those above it to their last places, from the top down, so that no move makes a cycle.
func (p *planner) settle(directory uint64, depth int) {
	if last := p.tree.Directory(directory); last != nil && directory != wire.RootDirectory && depth < wire.MaxDepth {
		p.settle(last.Place.GetDirectory(), depth+1)
	}
	if c := p.changes[directory]; c != nil {
		p.advance(c, 0)
	}
}

func (p *planner) holdsOnlyDoomed(directory uint64) bool {
	for _, c := range p.contents[directory] {
		if !c.deletes || c.advancing || len(c.todo) > 1 || !p.holdsOnlyDoomed(c.ID) {
			return false
		}
	}
	return true
}

func (p *planner) empty(directory uint64) {
	for _, name := range slices.Sorted(maps.Keys(p.contents[directory])) {
		if c := p.contents[directory][name]; c != nil {
			p.advance(c, 0)
		}
	}
}

// put moves a file in the model. A nil place is none.
func (p *planner) put(c *change, place *wire.Place) {
	if names := p.contents[c.at.GetDirectory()]; names[string(c.at.GetName())] == c {
		delete(names, string(c.at.Name))
	}
	if c.at = place; place == nil {
		return
	} else if p.contents[place.Directory] == nil {
		p.contents[place.Directory] = map[string]*change{}
	}
	p.contents[place.Directory][string(place.Name)] = c
}

// send gives an op its id. Colleagues know a file's last by it, and every member would make a directory by the same one.
func (p *planner) send(c *change, op acked.Op, place *wire.Place) {
	id := opID(op.Revision[:], earlierStep(op.Verb))
	switch madeHere := c.creates && !c.deletes && c.kind() == wire.Kind_DIRECTORY; {
	case len(c.todo) > 1:
	case !madeHere:
		id = opID(c.Work.Revision[:], lastStep)
	case op.Verb == wire.Op_CREATE:
		id = opID(c.Last.Id, lastStep)
	}
	p.step(c, op, place, id)
}

func (p *planner) step(c *change, was acked.Op, place *wire.Place, id []byte) {
	op := &wire.Op{Id: id, Verb: was.Verb, File: c.ID, Parent: c.parent(), Kind: c.kind(), Place: place, VersionControl: was.VersionControl, Output: was.Output, Moved: was.Moved && (was.Verb == wire.Op_DELETE || was.Verb == wire.Op_CREATE)}
	if op.Verb != wire.Op_MOVE || !p.carriers[c.ID] {
		op.First = was.First.Wire()
	}
	s := Step{Op: op, Base: c.Base(), TimeNs: was.SavedNs, Half: was.Half}
	switch op.Verb {
	case wire.Op_CREATE, wire.Op_WRITE:
		if op.Attributes, op.Content, op.Doubt = c.Last.GetAttributes(), c.Last.GetContent(), c.doubt(); c.Last == nil {
			op.Attributes = &wire.Attributes{Mode: 0o755, MtimeNs: was.SavedNs}
		}
		if op.Verb == wire.Op_CREATE { // Another's file may pass through the same name.
			op.Parent, op.ShownAsCopy = nil, !c.settles(0)
		}
		if op.Kind != wire.Kind_DIRECTORY && c.origin != nil && (c.origin == c.base || c.Work.PutsBack) {
			op.Origin = &wire.Origin{Content: c.origin.Seq}
		}
		if c.at == nil {
			p.put(c, place)
		}
	case wire.Op_SET_ATTRIBUTES:
		if op.Attributes = c.Last.Attributes; c.lostDoubt() {
			op.Doubt = c.doubt()
		}
	case wire.Op_MOVE:
		if s.From = c.at; s.From == nil {
			s.From = c.head.GetPlace()
		}
		p.put(c, place)
	case wire.Op_DELETE:
		if s.From = place; c.Work.PutsBack {
			op.Origin = new(wire.Origin)
		}
		p.put(c, nil)
	}
	p.Steps, c.sent = append(p.Steps, s), id
}
