package folder

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"vouch/internal/wire"
)

// planner orders a rewind's changes so that no op meets a taken name, a cycle
// or a directory that is not yet empty.
type planner struct {
	view
	changes   map[uint64]*change
	now, then paths
	seed      wire.ID

	settled map[uint64]bool
	lastOp  map[uint64][]byte // A file's next op names its last one as parent.
	ops     uint64
	steps   []*wire.RewindStep
}

func newPlanner(v view, changes map[uint64]*change, top []byte, seed wire.ID) *planner {
	p := &planner{view: v, changes: changes, seed: seed, settled: map[uint64]bool{}, lastOp: map[uint64][]byte{}}
	p.now, p.then = newPaths(v.head), newPaths(p.final)
	var outside []uint64
	for file, c := range changes {
		if !within(p.now.of(c.now), top) && (c.want == nil || !within(p.then.of(c.want), top)) {
			outside = append(outside, file)
		}
	}
	for _, file := range outside {
		delete(changes, file)
	}
	maps.DeleteFunc(changes, func(_ uint64, c *change) bool { return c.now.Deleted && c.want == nil })
	p.then = newPaths(p.final)
	return p
}

// final returns where a file will be once the plan has run.
func (p *planner) final(file uint64) *wire.Revision {
	if c := p.changes[file]; c != nil && c.want != nil {
		return c.want
	}
	return p.head(file)
}

func (p *planner) plan() []*wire.RewindStep {
	p.spareDirectories()
	doomed := inOrder(p.changes, p.now, func(c *change) bool { return c.want == nil })
	slices.Reverse(doomed) // Children come before their directories.
	for _, c := range doomed {
		if !isDirectory(c.now) {
			p.delete(c)
		}
	}
	for _, c := range inOrder(p.changes, p.now, func(c *change) bool { return c.want != nil }) {
		p.settle(c.now.File)
	}
	for _, c := range doomed {
		if isDirectory(c.now) {
			p.delete(c)
		}
	}
	return p.steps
}

// spareDirectories keeps each directory that will still hold something.
func (p *planner) spareDirectories() {
	for _, c := range inOrder(p.changes, p.now, func(c *change) bool { return c.want != nil }) {
		if home := p.changes[c.want.Place.Directory]; home != nil && home.want == nil {
			delete(p.changes, home.now.File)
		}
	}
	doomed := inOrder(p.changes, p.now, func(c *change) bool { return c.want == nil && isDirectory(c.now) })
	for _, c := range slices.Backward(doomed) {
		p.children(c.now.File, func(child uint64) bool {
			if p.changes[child] == nil {
				delete(p.changes, c.now.File)
			}
			return p.changes[child] != nil
		})
	}
}

func (p *planner) delete(c *change) {
	p.settled[c.now.File] = true
	p.step(p.now.of(c.now), []string{"delete"}, p.op(wire.Op_DELETE, c.now))
}

// settle gives a file its final state, after its ancestors.
func (p *planner) settle(file uint64) {
	if file == wire.RootDirectory || p.settled[file] {
		return
	}
	p.settled[file] = true
	p.settle(p.final(file).Place.Directory)
	c := p.changes[file]
	if c == nil || c.want == nil {
		return
	}
	var ops []*wire.Op
	var summary []string
	switch {
	case c.now.Deleted && isDirectory(c.now):
		ops, summary = append(p.clear(c.want.Place), p.op(wire.Op_CREATE, c.want)), []string{"restore"}
	case c.now.Deleted:
		ops, summary = append(p.clear(c.want.Place), p.op(wire.Op_WRITE, c.want)), []string{"restore"}
	default:
		if !c.now.Place.EqualVT(c.want.Place) {
			ops = append(p.clear(c.want.Place), p.op(wire.Op_MOVE, c.want))
			summary = append(summary, fmt.Sprintf("move back from %s", p.now.of(c.now)))
		}
		if !holds(c.now, &wire.Op{Kind: c.want.Kind, Content: c.want.Content}) {
			ops, summary = append(ops, p.op(wire.Op_WRITE, c.want)), append(summary, "restore")
		} else if !c.now.Attributes.EqualVT(c.want.Attributes) {
			ops, summary = append(ops, p.op(wire.Op_SET_ATTRIBUTES, c.want)), append(summary, "restore attributes")
		}
	}
	p.step(p.then.of(c.want), summary, ops...)
}

// clear moves aside whatever holds a place now and is due to leave it.
func (p *planner) clear(place *wire.Place) []*wire.Op {
	file := p.occupant(place)
	c := p.changes[file]
	if c == nil || p.lastOp[file] != nil || c.want != nil && c.want.Place.EqualVT(place) {
		return nil
	}
	aside := successor(c.now)
	aside.Place = &wire.Place{Directory: place.Directory, Name: fmt.Appendf(nil, "rewinding-%x", derive(p.seed[:], file)[:8])}
	return []*wire.Op{p.op(wire.Op_MOVE, aside)}
}

func (p *planner) op(verb wire.Op_Verb, to *wire.Revision) *wire.Op {
	p.ops++
	op := &wire.Op{Id: derive(p.seed[:], p.ops)[:wire.IDSize], Verb: verb, File: to.File, Kind: to.Kind, Place: to.Place, Attributes: to.Attributes}
	if verb == wire.Op_WRITE {
		op.Content = to.Content
	}
	if verb != wire.Op_CREATE {
		if op.Parent = p.lastOp[to.File]; op.Parent == nil {
			op.Parent = p.changes[to.File].now.Id
		}
	}
	p.lastOp[to.File] = op.Id
	return op
}

func (p *planner) step(path []byte, summary []string, ops ...*wire.Op) {
	if len(ops) != 0 {
		p.steps = append(p.steps, &wire.RewindStep{Path: path, Summary: strings.Join(summary, ", "), Ops: ops})
	}
}
