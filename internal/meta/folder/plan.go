package folder

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"vouch/internal/meta/folder/undo"
	"vouch/internal/wire"
)

// planner orders an arranged tree's changes so that no op meets a taken name, a cycle
// or a directory that is not yet empty.
type planner struct {
	target
	now, then paths
	seed      wire.ID

	settled map[uint64]bool
	lastOp  map[uint64][]byte         // A file's next op names its last one as parent.
	sofar   map[uint64]*wire.Revision // Where the ops so far leave a file or a directory.
	ops     uint64
	steps   []*wire.RewindStep
	left    []*wire.RewindStep // Those without ops.
}

func (t target) plan(seed wire.ID) []*wire.RewindStep {
	p := &planner{target: t, now: newPaths(t.head), then: newPaths(t.final), seed: seed, settled: map[uint64]bool{}, lastOp: map[uint64][]byte{}, sofar: map[uint64]*wire.Revision{}}
	gone := p.inOrder(func(c *change) bool { return !wanted(c) })
	// Children come before their directories.
	slices.Reverse(gone)
	var vacated []*change // Directories that something must first move out of.
	for _, c := range gone {
		if p.all(c.now, func(child uint64) bool { return p.lastOp[child] != nil }) {
			p.delete(c)
		} else {
			vacated = append(vacated, c)
		}
	}
	for _, c := range p.inOrder(wanted) {
		p.settle(c.now.File)
	}
	for _, c := range vacated {
		p.delete(c)
	}
	slices.SortStableFunc(p.left, func(a, b *wire.RewindStep) int { return bytes.Compare(a.Path, b.Path) })
	return append(p.left, p.steps...)
}

// inOrder lists the changes that pass keep, by their present path.
func (p *planner) inOrder(keep func(*change) bool) []*change {
	kept, names := p.where(keep), map[*change][]byte{}
	for _, c := range kept {
		names[c] = p.now.of(c.now)
	}
	slices.SortFunc(kept, func(a, b *change) int { return bytes.Compare(names[a], names[b]) })
	return kept
}

func (p *planner) delete(c *change) {
	if c.now.Deleted {
		p.step(c, p.now.of(c.now), nil)
	} else {
		p.step(c, p.now.of(c.now), []string{"delete"}, p.op(wire.Op_DELETE, c.now, c.Origin))
	}
}

// settle gives a file its final state, after its ancestors.
func (p *planner) settle(file uint64) {
	if file == wire.RootDirectory || p.settled[file] {
		return
	}
	p.settled[file] = true
	p.settle(p.final(file).Place.Directory)
	c := p.changes[file]
	if c == nil {
		return
	}
	var ops []*wire.Op
	var summary []string
	add := func(verb wire.Op_Verb, words string) {
		ops, summary = append(ops, p.op(verb, c.Want, c.Origin)), append(summary, words)
	}
	moves := !c.now.Place.EqualVT(c.Want.Place)
	if moves || c.now.Deleted {
		ops = p.clear(c.Want.Place)
	}
	if moves && !c.now.Deleted {
		add(wire.Op_MOVE, fmt.Sprintf("move back from %s", p.now.of(c.now)))
	}
	switch {
	case c.now.Deleted && isDirectory(c.now):
		add(wire.Op_CREATE, "restore")
	case c.now.Deleted || !undo.SameContent(c.now, c.Want):
		add(wire.Op_WRITE, "restore")
	case !undo.SameAttributes(c.now, c.Want):
		add(wire.Op_SET_ATTRIBUTES, "restore attributes")
	}
	p.step(c, p.then.of(c.Want), summary, ops...)
}

// clear moves aside whatever still holds a place, which it is due to leave. It keeps the start of its name, in case it has to stay after all.
func (p *planner) clear(place *wire.Place) []*wire.Op {
	file := p.occupant(place)
	if file == 0 || p.lastOp[file] != nil {
		return nil
	}
	now := p.changes[file].now
	aside := successor(now)
	aside.Place = &wire.Place{Directory: place.Directory, Name: fmt.Appendf(nil, "%.40s (rewinding %x)", place.Name, derive(p.seed[:], file)[:4])}
	return []*wire.Op{p.op(wire.Op_MOVE, aside, &wire.Origin{Place: now.Seq})}
}

func (p *planner) op(verb wire.Op_Verb, to *wire.Revision, origin *wire.Origin) *wire.Op {
	p.ops++
	op := &wire.Op{Id: derive(p.seed[:], p.ops)[:wire.IDSize], Verb: verb, File: to.File, Kind: to.Kind, Place: to.Place, Attributes: to.Attributes, Origin: origin}
	if verb == wire.Op_WRITE {
		op.Content = to.Content
	}
	if verb != wire.Op_CREATE {
		if op.Parent = p.lastOp[to.File]; op.Parent == nil {
			op.Parent = p.changes[to.File].now.Id
		}
	}
	op.Surroundings = surroundings(p.standing, op)
	p.lastOp[to.File], p.sofar[to.File] = op.Id, &wire.Revision{Place: to.Place, Deleted: verb == wire.Op_DELETE}
	return op
}

func (p *planner) standing(file uint64) *wire.Revision {
	if c := p.changes[file]; c != nil && p.sofar[file] == nil {
		return c.now
	} else if p.sofar[file] == nil {
		p.sofar[file] = p.head(file)
	}
	return p.sofar[file]
}

func (p *planner) step(c *change, path []byte, summary []string, ops ...*wire.Op) {
	var spared uint64
	if c.Tainted || len(ops) == 0 {
		spared = c.now.File
	}
	switch {
	case len(ops) != 0:
		p.steps = append(p.steps, &wire.RewindStep{Path: path, Summary: strings.Join(summary, ", "), Ops: ops, Left: c.Left, Tainted: c.Tainted, Spared: spared})
	case c.Left != "":
		p.left = append(p.left, &wire.RewindStep{Path: path, Summary: "leave", Left: c.Left, Tainted: c.Tainted, Spared: spared})
	}
}
