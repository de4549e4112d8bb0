package seen

import (
	"cmp"
	"maps"
	"slices"
)

// Whose content a file is built on usually passes from each save to the next. These keep it true where it cannot.

// origin is the colleague's content in a file that has left its path.
type origin struct {
	theirs, content Sum
	arrived         int64
}

// Leave hears that a program takes a file from its path.
func (t *Table) Leave(target Target) {
	was := origin{target.Theirs, target.Content, target.Arrived}
	if t.noteLeft(target.Path, was); target.Theirs != 0 {
		t.noteLeft(target.File, was) // Its directory may have left the path first.
	}
}

// leftBy takes a path or a file, and is zero if no colleague's content has left that.
func (t *Table) leftBy(by uint64) origin {
	was, _ := t.left.Peek(by)
	return cmp.Or(was, t.missedLeft[by])
}

func (t *Table) noteLeft(by uint64, was origin) {
	if old := t.leftBy(by); old != was && old.theirs|was.theirs != 0 {
		t.setLeft(by, was)
		t.log(originEntry(by, was))
	}
}

func (t *Table) setLeft(by uint64, was origin) {
	t.left.Remove(by)
	if delete(t.missedLeft, by); was.theirs != 0 {
		t.left.Add(by, was)
	}
}

func (t *Table) keepIfMissed(by uint64, was origin) {
	if t.isMissedByAny(by, was) {
		t.missedLeft[by] = was
	}
}

func (t *Table) isMissedByAny(by uint64, was origin) bool {
	for _, p := range t.programs {
		if known := cmp.Or(p.byPath[by], p.byFile[by]); known != nil && !known.covers(Version{was.theirs, was.theirs}, Replace) {
			return true
		}
	}
	return false
}

func originEntry(by uint64, was origin) Entry {
	return Entry{Kind: ofOrigin, Gaps: Gaps{Reads: was.arrived}, Record: Record{Path: by, Version: Version{was.content, was.theirs}}}
}

// LeftEqual is BuildsOn for a file that has just the bytes which left its path, whoever made it.
func (t *Table) LeftEqual(target Target) (theirs Sum, arrived int64) {
	if was := t.leftBy(target.Path); was.content == target.Content {
		return was.theirs, was.arrived
	}
	return 0, 0
}

// BuildsOn returns the colleague's content in p's new file at a path, and when that arrived, or zeros.
// It is what p had read there before that was deleted or moved away here, however long its save took.
func (p *Program) BuildsOn(path uint64) (theirs Sum, arrived int64) {
	if was := p.table.leftBy(path); was.theirs != 0 && p.Known(Target{Path: path}).Theirs == was.theirs {
		return was.theirs, was.arrived
	}
	return 0, 0
}

// Succeeds runs before p meets a file that was made here. If p, or the last program to copy from there, knew another file at its path and missed
// a colleague's content in that, this one may be made from it. It returns what the file then counts as built on, or zero.
// That is no real content: theirs would make its writer current on that, and its own may be what a stale program has read.
// Whoever knows this file, or had read theirs, may replace it.
// isUnsent says that its last save is yet to be sent, and is not stale: a stale one is built on nothing.
func (p *Program) Succeeds(t Target, isUnsent bool) Sum {
	sent, _ := p.table.ownSaves.Peek(t.File)
	if t.Theirs != 0 || !isUnsent && sent.Content != t.Content {
		return 0
	}
	informant, _ := p.informant(Target{Path: t.Path})
	if p.table.leftBy(t.Path).theirs != 0 {
		for _, q := range p.table.programs {
			q.missed(t) // Each must know before this file leaves the path too.
		}
	}
	theirs := cmp.Or(informant.missed(t), p.readingsOf(t).copied.reader.missed(t))
	if theirs == 0 {
		return 0
	}
	label := (t.Content + theirs) | 1
	p.table.relabel(t, label)
	t.Theirs = label
	for _, q := range p.table.programs {
		if d := q.byPath[t.Path]; d != nil && d.File != t.File && d.covers(Version{theirs, theirs}, Replace) {
			q.put(t, recordOf(t, d.Source))
		}
	}
	return t.Theirs
}

// missed returns the colleague's content that came, unread, to the file that p knew at the target's path, and has left it here.
func (p *Program) missed(t Target) Sum {
	if p == nil || p.byPath[t.Path] == nil || p.byPath[t.Path].File == t.File {
		return 0
	}
	known := p.byPath[t.Path]
	known = cmp.Or(p.byFile[known.File], known)
	for _, by := range []uint64{t.Path, known.File} {
		if was := p.table.leftBy(by); was.theirs != 0 && was.arrived > known.since && !known.covers(Version{was.theirs, was.theirs}, Replace) {
			p.table.noteLeft(known.File, was) // Other files may yet pass through the path.
			return was.theirs
		}
	}
	return 0
}

// Relabel hears that a file's content is about to count as a colleague's, since they have moved it.
// That is for those who know another file by its new path. Whoever could replace this one still can, as can the text of a reader that has ended.
func (t *Table) Relabel(target Target) {
	if !target.Theirs.Is(target.Content) {
		t.relabel(target, target.Content)
	}
}

func (t *Table) relabel(target Target, theirs Sum) {
	programs := slices.Collect(maps.Values(t.programs))
	all, _ := t.readings.Peek(target.Path)
	for _, old := range all.now.both() {
		if old.reader != nil {
			programs = append(programs, old.reader)
		}
	}
	for _, p := range programs {
		if d := p.byFile[target.File]; d != nil && d.Theirs != theirs && (target.Theirs == 0 || d.covers(target.Version, Replace)) {
			d.Theirs = theirs
			t.log(p.recordEntry(d))
		}
	}
}
