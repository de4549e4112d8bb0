package seen

// Whose content a file is built on usually passes from each save to the next. These keep it true where it cannot.

// origin is the colleague's content in a file that has left its path.
type origin struct {
	theirs  Sum
	arrived int64
}

func (t *Table) noteLeft(target Target) {
	if t.left.Remove(target.Path); target.Theirs != 0 {
		t.left.Add(target.Path, origin{target.Theirs, target.Arrived})
	}
}

// BuildsOn returns the colleague's content in p's new file at a path, and when that arrived, or zeros.
// It is what p had read there before that was deleted or moved away here, however long its save took.
func (p *Program) BuildsOn(path uint64) (theirs Sum, arrived int64) {
	if was, left := p.table.left.Peek(path); left && p.Known(Target{Path: path}).Theirs == was.theirs {
		return was.theirs, was.arrived
	}
	return 0, 0
}

// Relabel hears that a file's content is about to count as a colleague's, since they have moved it.
// That is for those who know another file by its new path. Whoever could replace this one still can.
func (t *Table) Relabel(file uint64, v Version) {
	if v.Theirs == v.Content {
		return
	}
	for _, p := range t.programs {
		if d := p.byFile[file]; d != nil && (v.Theirs == 0 || d.covers(v, Replace)) {
			d.Theirs = v.Content
			t.log(p.recordEntry(d))
		}
	}
}
