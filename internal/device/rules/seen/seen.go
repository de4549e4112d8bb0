// Package seen decides whether a program may destroy what a file holds:
//
//	A program that has known a file may not destroy a colleague's content in it that it has not read.
//
// The question is asked at the moment of harm, of the content that would be destroyed. Sync never
// touches what a program is recorded to know, so no way for content to arrive can be overlooked.
// A record that is lost or out of date can only fail to match, which costs a conflict copy.
//
// The package has no disk, clock or goroutine. Its caller keeps calls apart.
package seen

// Sum identifies a file's content. No content has the sum zero.
type Sum uint64

// ID is that of a revision or an op. Zero is none.
type ID [16]byte

// Version is what a file holds.
type Version struct {
	Content Sum
	// Theirs is the last content from another device that it was built on, as by Sum.In, or zero. Saves on
	// this device inherit it, so programs on one device never conflict with each other.
	Theirs Sum
}

// Target is a file as a program meets it.
type Target struct {
	Path uint64 // A hash.
	Name string // The last in it.
	File uint64 // Its id, which it keeps when it is moved.
	Version
	Revision ID    // The revision or op that holds it.
	Arrived  int64 // When sync brought Theirs to this path.
}

// Harm is what a change does to the bytes that are there.
type Harm int

// From least to most.
const (
	// Append keeps them all.
	Append Harm = iota
	// Patch changes some.
	Patch
	// Replace overwrites them all, or takes them away.
	Replace
)

// Edit is a write, a hole, or, with neither data nor length, a truncation.
type Edit struct {
	Offset, End      int64
	HasData, Empties bool
}

// Overwriting follows the edits through one open file.
type Overwriting struct {
	end int64 // Of what is overwritten from the start of the file, without a gap.
}

// Add says what an edit does to the last save, with those before it.
func (o *Overwriting) Add(e Edit, savedSize int64) Harm {
	if e.HasData && e.Offset <= o.end {
		o.end = max(o.end, e.End)
	}
	truncates := !e.HasData && e.Offset == e.End
	switch {
	case e.Empties, truncates && e.End <= o.end && savedSize > 0:
		return Replace
	case e.Offset >= savedSize:
		return Append
	case o.end >= savedSize:
		return Replace
	}
	return Patch
}

// Record is what a program last knew of the file at a path.
type Record struct {
	Path, File uint64
	Version
	// Revision is what its next save there follows if it is stale. If that became a conflict copy, the save continues it.
	Revision   ID
	RevisionOf uint64 // Its file, which is another if the path has changed hands.
	Glanced    Sum    // The colleague's content of which it has read only the start, or which it only may have taken in.
	Deleted    Sum    // The colleague's content whose deletion by it has been undone.
	Source     Source
}

// Source says how a program came to know a file. Its later saves leave that as it is. The values are stored.
type Source uint8

const (
	// BySaving is that of a file which it has only written.
	BySaving Source = iota
	// ByReading lets it hand the content to a child, so that binds its children too.
	ByReading
	// ByChild is that of a file which a child read while the program took in its output.
	ByChild
)

func (r Record) covers(v Version, harm Harm) bool {
	return r.Theirs == v.Theirs || v.Theirs.Is(r.Content) || r.Content == v.Content || harm == Patch && r.Glanced == v.Theirs
}

// Stale reports whether p would destroy a colleague's content that it has not read.
// A program that has never known the file replaces whatever it finds.
func (p *Program) Stale(t Target, harm Harm) bool {
	// Defence: a program must have read what it destroys.
	if t.Theirs == 0 || harm == Append {
		return false
	}
	informant, r := p.informant(t)
	return informant != nil && !r.covers(t.Version, harm)
}

// StaleMove is Stale for a file that mover renames over the target. author wrote that file, beginning at began,
// which is zero if it was not written as a save. What arrived since then is not in it, whoever else has read that.
func StaleMove(author, mover *Program, t Target, began int64) bool {
	p := Responsible(author, mover, t)
	_, knows := p.own(t)
	return p.Stale(t, Replace) || !knows && t.Theirs != 0 && began != 0 && t.Arrived > began
}

// Responsible returns which of the two a move over the target is judged by: the one that has known it, the author first.
func Responsible(author, mover *Program, t Target) *Program {
	if _, knows := author.own(t); knows {
		return author
	}
	if _, knows := mover.own(t); knows || !author.Stale(t, Replace) {
		return mover
	}
	return author
}

// informant returns the program whose knowledge of the target p acts on, or nil: p itself, or else its nearest ancestor
// that has read the file. The record is empty if it was not kept.
func (p *Program) informant(t Target) (*Program, Record) { return p.informantBelow(nil, t) }

// informantBelow leaves out one of p's ancestors, and all above it.
func (p *Program) informantBelow(ancestor *Program, t Target) (*Program, Record) {
	for q := p; q != ancestor; q = q.parent {
		if r, knows := q.own(t); knows && (q == p || r.Source == ByReading || q.mayHaveKnown(t, false)) {
			return q, r
		} else if !knows && q == p && q.mayHaveKnown(t, true) {
			return q, Record{Source: BySaving}
		} else if !knows && q.mayHaveKnown(t, false) {
			return q, Record{Source: ByReading}
		}
		for _, kin := range q.kin {
			if r, _ := kin.own(t); r.Source == ByReading {
				return kin, r
			}
		}
	}
	if p != nil {
		if r, knows := p.source.own(t); knows {
			return p.source, r
		}
	}
	return nil, Record{}
}
