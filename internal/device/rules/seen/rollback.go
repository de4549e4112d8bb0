package seen

// A state that is put back shows saves of this device's that have since been replaced, or become conflict copies.
// Programs that outlived it knew what came later, so their saves are no successors of those.

// GoBack hears that the state has been put back under the running programs.
func (t *Table) GoBack() { t.wentBack = t.now() }

// KnowsAnotherState reports whether p would replace the target on the strength of other content, which it knew before the state went back.
// One that is found to know what the target holds is up to date from then on.
func (p *Program) KnowsAnotherState(t Target) bool {
	if p.table.wentBack == 0 {
		return false
	}
	informant, r := p.informant(t)
	if informant != nil && r.Content == t.Content {
		informant.renew(t.File)
	}
	isLater := func(d *dated) bool { return d != nil && d.since > p.table.wentBack }
	return informant != nil && r.Content != t.Content && !isLater(informant.byPath[t.Path]) && !isLater(informant.byFile[t.File]) && !p.Stale(t, Replace)
}

// lostSave went with the state before the servers had confirmed it. It came after all that they have of its file from this device.
type lostSave struct {
	op      ID
	content Sum
}

// LoseUnsent hears of such a save. One that was made on a state that had gone back already is none: it may lack what the servers have.
func (t *Table) LoseUnsent(file uint64, op ID) {
	if t.wasBehind {
		return
	}
	for _, p := range t.programs {
		if d := p.byFile[file]; d != nil && d.Revision == op && op != (ID{}) {
			t.lost[file] = lostSave{op, d.Content}
		}
	}
}

// ShowRevision hears that a file shows one of the servers' revisions, and no save that may have lost a race. They judge what follows it.
// So whoever knows the file's lost save has missed nothing of this device's. If the revision is one of those, it is built on no more than that save was.
func (t *Table) ShowRevision(file uint64, content Sum, isOwn bool) {
	lost, isLost := t.lost[file]
	if !isLost {
		return
	}
	for _, p := range t.programs {
		if d := p.byFile[file]; d != nil && d.Revision == lost.op {
			p.renew(file)
		}
	}
	if saved, _ := t.ownSaves.Peek(file); isOwn && lost.content != 0 && saved.Content == lost.content {
		t.Sent(file, Version{content, saved.Theirs})
		t.lost[file] = lostSave{lost.op, content}
	}
}

// endStandingIn follows a reading of one of those revisions. The next is news to its reader, so it no longer stands in for the lost save.
func (t *Table) endStandingIn(file uint64) {
	if lost, isLost := t.lost[file]; isLost {
		t.lost[file] = lostSave{op: lost.op}
	}
}

// renew dates what p knows of a file from after the state went back.
func (p *Program) renew(file uint64) {
	if d := p.byFile[file]; d != nil && d.since <= p.table.wentBack && !p.isStandIn {
		d.since = p.table.now()
		p.table.log(p.recordEntry(d))
	}
}

// Append records that p has added to a content. Whoever it works for, if that knew the content, knows the result.
func (p *Program) Append(to Sum, saved Target) {
	if informant, r := p.informant(saved); informant != nil && to != 0 && r.Content == to {
		r.Version, r.Revision, r.RevisionOf = saved.Version, saved.Revision, saved.File
		informant.put(saved, r)
	}
}
