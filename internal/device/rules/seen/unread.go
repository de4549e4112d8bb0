package seen

// A device that has read a colleague's content may still put old text over it. That save is marked, unless its own program was seen to read.

// saver is the program that last saved a content here.
type saver struct {
	program *Program
	at      int64
}

// TakeIn hears that p opens or moves a file, which may be a conflict copy of another. Whoever puts one in its place has decided between them.
// drafter, if any, has written it since its last save.
func (p *Program) TakeIn(content Sum, drafter *Program, conflictOf uint64) {
	if p.IsMany() {
		return
	}
	if p.input, _ = p.table.savers.Peek(content); drafter != nil {
		p.input = saver{drafter, p.table.now()}
	}
	if conflictOf != 0 {
		p.chosen, p.isBlind = conflictOf, false
	}
}

// Overlook follows TakeIn for a conflict copy whose original has a newer save than the one that it lost to. The choice covers that only if it has been read here.
func (p *Program) Overlook(original Target) {
	p.isBlind = !p.readingsOf(original).last.isCurrent(original)
}

// HasRead reports whether anything shows that p's save is made from the colleague's content in the target, if it holds any.
// That is so if p has that text, or if it takes in what was just saved by a program that had, as in `sort f >t; mv t f`.
func (p *Program) HasRead(t Target) bool {
	if t.Theirs == 0 || p == nil {
		return t.Theirs == 0
	}
	return p.IsVersionControl() || p.chosen == t.File && !p.isBlind || p.hasText(t) || p.hasFreshInput(t) || p.takesFreshOutput(t)
}

func (p *Program) hasFreshInput(t Target) bool {
	return p.input.program != nil && p.input.at > t.Arrived && !p.info.Compares && p.input.program.hasText(t)
}

// hasText reports whether p or a program that it works for has read the target, or its job has piped that to it.
func (p *Program) hasText(t Target) bool {
	if informant, r := p.informant(t); informant != nil && r.Source != BySaving {
		return r.covers(t.Version, Replace) && !informant.info.Compares && r.Glanced != t.Theirs
	}
	last := p.readingsOf(t).copied
	return p.inlet == piped && last.isCurrent(t) && last.reader.outlet() == piped && p.isInJobOf(last.reader)
}
