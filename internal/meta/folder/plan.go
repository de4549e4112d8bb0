package folder

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"vouch/internal/wire"
)

// planner orders an arranged tree's changes so that no op meets a taken name, a cycle
// or a directory that is not yet empty.
type planner struct {
	target
	*Plan
	sofar map[uint64]*wire.Revision // Where the ops so far leave a directory.
	// The last op's surroundings hold for the next, if it is in the same directories and none has changed.
	between [2]uint64
	summed  uint64
}

func (t target) plan(seed wire.ID) *Plan {
	p := &planner{target: t, Plan: &Plan{folder: t.id, seed: seed, now: prefixes{}, then: prefixes{}}, sofar: map[uint64]*wire.Revision{}}
	p.ops = make([]plannedOp, 0, len(t.changes))
	ordered := p.inOrder()
	var vacated []*change // Directories that something must first move out of.
	// Children come before their directories.
	for _, c := range slices.Backward(ordered) {
		if wanted(c) {
			continue
		}
		if p.all(c, func(child uint64) bool { return p.changes[child] != nil && p.changes[child].lastOp != 0 }) {
			p.delete(c)
		} else {
			vacated = append(vacated, c)
		}
	}
	for _, c := range ordered {
		if wanted(c) {
			p.settle(c)
		}
	}
	for _, c := range vacated {
		p.delete(c)
	}
	slices.SortStableFunc(p.left, func(a, b *change) int { return strings.Compare(p.pathOf(a), p.pathOf(b)) })
	p.cut()
	return p.Plan
}

// inOrder lists the changes by their present directory's path, and then by name.
func (p *planner) inOrder() []*change {
	in := map[string][]*change{}
	for _, c := range p.changes {
		prefix := p.now.of(c.at.directory, p.present)
		in[prefix] = append(in[prefix], c)
	}
	ordered := make([]*change, 0, len(p.changes))
	for _, prefix := range slices.Sorted(maps.Keys(in)) {
		slices.SortFunc(in[prefix], func(a, b *change) int {
			return cmp.Or(strings.Compare(a.at.name, b.at.name), cmp.Compare(a.file, b.file))
		})
		ordered = append(ordered, in[prefix]...)
	}
	return ordered
}

func (p *planner) delete(c *change) {
	first := len(p.ops)
	if !c.has(isDeleted) {
		p.op(wire.Op_DELETE, c, c.at)
	}
	p.endStep(c, first)
}

// settle gives a file its final state, after its ancestors.
func (p *planner) settle(c *change) {
	if c.has(isSettled) {
		return
	}
	if c.set(isSettled, true); c.to.directory != wire.RootDirectory {
		p.settle(p.lookAt(c.to.directory))
	}
	first := len(p.ops)
	if (c.moves() || c.has(isDeleted)) && c.has(wantsTakenName) {
		p.clear(c.to)
	}
	if c.moves() && !c.has(isDeleted) {
		p.op(wire.Op_MOVE, c, c.to)
	}
	switch {
	case c.has(isDeleted) && c.has(aDirectory):
		p.op(wire.Op_CREATE, c, c.to)
	case c.has(isDeleted | newContent):
		p.op(wire.Op_WRITE, c, c.to)
	case c.has(newAttributes):
		p.op(wire.Op_SET_ATTRIBUTES, c, c.to)
	}
	p.then.of(c.to.directory, p.final)
	p.endStep(c, first)
}

// clear moves aside whatever still holds a place, which it is due to leave.
func (p *planner) clear(at placeName) {
	if c := p.changes[p.occupant(at.place())]; c.lastOp == 0 {
		p.op(wire.Op_MOVE, c, p.aside(c))
		p.ops[len(p.ops)-1].aside = true
	}
}

// aside keeps the start of a file's name, in case it has to stay there after all.
func (p *Plan) aside(c *change) placeName {
	return placeName{c.at.directory, fmt.Sprintf("%.40s (rewinding %x)", c.at.name, derive(p.seed[:], c.file)[:4])}
}

func (p *planner) op(verb wire.Op_Verb, c *change, to placeName) {
	between := [2]uint64{to.directory, c.at.directory}
	if c.has(isDeleted) {
		between[1] = 0
	} else if c.lastOp != 0 && !p.ops[c.lastOp-1].aside {
		between[1] = c.to.directory
	}
	if between != p.between {
		p.between, p.summed = between, sumOfPaths(p.standing, between)
	}
	p.ops = append(p.ops, plannedOp{change: c, surroundings: p.summed, parent: c.lastOp, verb: uint8(verb)})
	if c.lastOp = uint32(len(p.ops)); c.has(aDirectory) {
		p.sofar[c.file], p.between = &wire.Revision{Place: to.place(), Deleted: verb == wire.Op_DELETE}, [2]uint64{}
	}
}

func (p *planner) standing(directory uint64) *wire.Revision {
	if r := p.sofar[directory]; r != nil {
		return r
	}
	c := p.lookAt(directory)
	return &wire.Revision{Place: c.at.place(), Deleted: c.has(isDeleted)}
}

// endStep makes a step of the ops from one on.
func (p *planner) endStep(c *change, first int) {
	if len(p.ops) > first {
		p.ops[len(p.ops)-1].endsStep = true
	} else if c.left() != "" {
		p.left = append(p.left, c)
	}
}
