package seen

// A child's save is its informant's, who may read again and hand it more. But one whose save has lost a race
// still holds that text, so each save is also noted apart, where it binds nobody until it is known to have lost.

func apart(t Target) Target { return Target{Path: ^t.Path} }

// noteSaveFor takes a save that p has made for its informant. It leaves room for what p reads.
func (p *Program) noteSaveFor(t Target, r Record) {
	if len(p.byPath) < MaxRecords/2 || p.byPath[apart(t).Path] != nil {
		p.put(apart(t), r)
	}
}

// OwnIfLost runs before p's call on the target is judged. hasLost reports whether a save of it became a conflict copy.
func (p *Program) OwnIfLost(t Target, hasLost func(Sum) bool) {
	last := p.byPath[apart(t).Path]
	if _, knows := p.own(t); !knows && last != nil && !last.covers(t.Version, Replace) && hasLost(last.Content) {
		p.put(t, last.Record)
	}
}
