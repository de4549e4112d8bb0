package resend

import (
	"bytes"
	"slices"

	"vouch/internal/wire"
)

// Tree is the folder in the history that was lost.
type Tree struct {
	// Directory returns a directory's newest revision, or nil.
	Directory func(id uint64) *wire.Revision
	// Absent holds the files that are not alive on the servers.
	Absent map[uint64]bool
	// Queued lists the ops that have yet to be acknowledged.
	Queued []*wire.Op
	// Work returns this device's on a file.
	Work func(id uint64) Work
	// Holder returns the file that has a place on the servers, or else in the history that was lost, or zero.
	Holder func(*wire.Place) uint64
	// Undoings came after all that the device knows of it.
	Undoings Undoings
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
	// IsLast says that no later step is of its file.
	IsLast bool
	Lost   *wire.Revision // File.Last.
}

// Plan is all that a device sends again in one folder.
type Plan struct {
	Steps []Step
	// Parents gives, for a file, what is to stand for its lost revision as the parent of later work: an id, and the content that the servers have.
	Parents map[uint64]*wire.Revision
	// Spared lists the files whose deletions are left out.
	Spared []*wire.Place
	// Withdrawn are the queued ones among those.
	Withdrawn []*wire.Op
	// Replaced lists the files that would be spared, had other work not taken their place.
	Replaced []*wire.Place
}

// Make returns the lost ops in the order in which they were made.
func Make(files []*File, tree Tree) Plan {
	p := planner{Plan: Plan{Parents: map[uint64]*wire.Revision{}}, tree: tree, changes: map[uint64]*change{}, contents: map[uint64]map[string]*change{}}
	lost := map[uint64]*wire.Revision{}
	for _, f := range files {
		lost[f.ID] = f.Last
		p.add(f.asRewound().without(tree.Undoings).decide())
	}
	for _, c := range slices.Clone(p.all) {
		if c.arrives() {
			p.need(c.Last.Place.Directory)
		}
	}
	for _, op := range tree.Queued {
		if op.Verb != wire.Op_DELETE {
			p.need(op.Place.Directory)
		}
	}
	p.spareOriginals()
	p.findCarriers()
	p.replay()
	for _, c := range p.all {
		if last, worked := lost[c.ID]; worked {
			c.Last = last
		}
		if c.rebases && c.Last != nil {
			p.Parents[c.ID] = &wire.Revision{Id: c.parent(), Content: c.Base()}
		}
	}
	for i, step := range p.Steps {
		c := p.changes[step.Op.File]
		p.Steps[i].IsLast, p.Steps[i].Lost = bytes.Equal(step.Op.Id, c.sent), c.Last
	}
	return p.Plan
}

type planner struct {
	Plan
	tree     Tree
	all      []*change
	changes  map[uint64]*change
	carriers map[uint64]bool
	contents map[uint64]map[string]*change // By directory and name, as the steps so far leave the servers.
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
