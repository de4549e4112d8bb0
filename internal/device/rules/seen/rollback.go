package seen

// A state that is put back shows saves of this device's that have since been replaced, or become conflict copies.
// Programs that outlived it knew what came later, so their saves are no successors of those.

// GoBack hears that the state has been put back under the running programs.
func (t *Table) GoBack() { t.wentBack = t.now() }

// KnowsAnotherState reports whether p would replace the target on the strength of other content, which it knew before the state went back.
func (p *Program) KnowsAnotherState(t Target) bool {
	if p.table.wentBack == 0 {
		return false
	}
	informant, r := p.informant(t)
	isLater := func(d *dated) bool { return d != nil && d.since > p.table.wentBack }
	return informant != nil && r.Content != t.Content && !isLater(informant.byPath[t.Path]) && !isLater(informant.byFile[t.File]) && !p.Stale(t, Replace)
}

// Append records that p has added to a content. Whoever it works for, if that knew the content, knows the result.
func (p *Program) Append(to Sum, saved Target) {
	if informant, r := p.informant(saved); informant != nil && to != 0 && r.Content == to {
		r.Version, r.Revision, r.RevisionOf = saved.Version, saved.Revision, saved.File
		informant.put(saved, r)
	}
}
