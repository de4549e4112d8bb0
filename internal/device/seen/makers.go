package seen

import "slices"

// Each content that is saved here remembers the programs whose output went into it.

// maker is one of them.
type maker struct {
	identity
	batch
}

// Makers is the first few, each once.
type Makers []maker

func (m Makers) with(others ...maker) Makers {
	for _, other := range others {
		if len(m) < maxTraces && !slices.Contains(m, other) {
			m = append(slices.Clip(m), other)
		}
	}
	return m
}

// Join adds p, which writes a file that others may write too, and the makers of what p took in.
func (p *Program) Join(m Makers) Makers {
	if p.IsVersionControl() {
		return m
	}
	p.hasMade = true
	return m.with(maker{p.identity(), p.batch()}).with(p.input...)
}

// noteMade records who made a content. A stale save is kept for a person to judge, so it binds nobody.
func (p *Program) noteMade(replaced, saved Target) {
	if p.Stale(replaced, Replace) || p.IsVersionControl() {
		p.table.makers.Remove(saved.Content)
	} else {
		p.table.makers.Add(saved.Content, p.Join(nil))
	}
}

// Credit runs after a save that was not stale. It adds those who wrote for its author, and the makers of any content that it only changed.
func (t *Table) Credit(saved, changed Sum, writers Makers) {
	authors, _ := t.makers.Peek(saved)
	earlier, _ := t.makers.Peek(changed)
	if all := authors.with(earlier...).with(writers...); len(all) > len(authors) {
		t.makers.Add(saved, all)
	}
}

// TakeIn records that what p writes next may be this content, which it has opened or is moving. What cat or a filter writes is all that it has opened.
// drafters have changed it since it was saved.
func (p *Program) TakeIn(content Sum, drafters Makers) {
	made, _ := p.table.makers.Peek(content)
	if made = made.with(drafters...); len(p.input) > 0 && !p.isShell() && (p.info.IsViewer || p.output != nil && (p.output.isFilter || p.output.IsHidden)) { // A shell's fork may have become one.
		made = made.with(p.input...)
	}
	p.input = made
}

// pipedInput returns the makers of what was last piped in p's batch, if that may have reached p, and in those that made its input.
func (p *Program) pipedInput() (m Makers) {
	if piped, is := p.table.piped.Peek(p.batch()); is && (p.mayBeFed() || p.outside().IsHidden) {
		m = piped
	}
	for _, made := range p.input {
		piped, _ := p.table.piped.Peek(made.batch)
		m = m.with(piped...)
	}
	return m
}
