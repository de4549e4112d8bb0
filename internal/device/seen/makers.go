package seen

import (
	"math"
	"slices"
)

// Each content that is saved here remembers the programs whose output went into it.

// maker is one of them.
type maker struct {
	identity
	batch
	from  *sources
	until int64 // When its part was saved. What it read later is not in that.
}

// sources is the files outside the mount that a program may have taken in, as it first wrote.
type sources struct {
	paths   []string
	isKnown bool
}

// product is a content in one file or, with no file, in whichever it was last saved to. Equal bytes may be new work in one file and an old copy in another.
type product struct {
	content Sum
	file    uint64
}

// Intake stays the same for as long as a program takes in nothing new.
type Intake struct {
	identity
	count uint64
}

// Intake is what p's next write draws on.
func (p *Program) Intake() Intake { return Intake{p.identity(), p.intakes} }

// Makers is the first few, each once.
type Makers []maker

func (m Makers) with(others ...maker) Makers {
	for _, other := range others {
		switch i := slices.IndexFunc(m, func(have maker) bool { return have.identity == other.identity && have.batch == other.batch }); {
		case i < 0 && len(m) < maxTraces:
			m = append(slices.Clip(m), other)
		case i >= 0 && other.until > m[i].until:
			m = slices.Replace(slices.Clone(m), i, i+1, other)
		}
	}
	return m
}

// saved ends the part of those that were still writing.
func (m Makers) saved(now int64) Makers {
	m = slices.Clone(m)
	for i := range m {
		m[i].until = min(m[i].until, now)
	}
	return m
}

// Join adds p, which writes a file that others may write too, and the makers of what p took in.
func (p *Program) Join(m Makers) Makers {
	if p.IsVersionControl() {
		return m
	}
	if p.from == nil {
		p.from = &sources{}
	}
	return m.with(maker{p.identity(), p.batch(), p.from, math.MaxInt64}).with(p.input...)
}

// Write is Join for a filter that goes on writing. It also looks at p's inputs outside, since p is sure to be running.
// A shell's redirections last for one command only.
func (p *Program) Write(m Makers) Makers {
	joined := p.Join(m)
	if p.from != nil && !p.from.isKnown && !p.isShell() {
		*p.from = sources{p.outside().From, true}
	}
	if p.isFilter() {
		return joined
	}
	return m
}

// isFilter reports whether what p writes may be all that it has opened. A shell's fork may have become one.
func (p *Program) isFilter() bool {
	return !p.isShell() && (p.info.IsViewer || p.output != nil && (p.output.isFilter || p.output.IsHidden))
}

// noteMade records who made a content. A stale save is kept for a person to judge, so it binds nobody.
func (p *Program) noteMade(replaced, saved Target) {
	var made Makers
	if !p.Stale(replaced, Replace) {
		made = p.Join(nil).saved(p.table.now())
	}
	p.table.makers.Add(product{saved.Content, saved.File}, &made)
	p.table.makers.Add(product{saved.Content, 0}, &made)
}

// HasMakers reports whether a content was saved to that very file here.
func (t *Table) HasMakers(file uint64, content Sum) bool {
	return t.makers.Contains(product{content, file})
}

// makersOf falls back on the content, which may have come to the file by a link or a move.
func (t *Table) makersOf(content Sum, file uint64) Makers {
	for _, by := range []uint64{file, 0} {
		if made, known := t.makers.Peek(product{content, by}); known {
			return *made
		}
	}
	return nil
}

// Credit runs after a save that was not stale. It adds those who wrote for its author, and the makers of any content that it only changed.
func (t *Table) Credit(saved, changed Sum, writers Makers) {
	all := t.makersOf(saved, 0).with(t.makersOf(changed, 0)...).with(writers...).saved(t.now())
	if made, known := t.makers.Peek(product{saved, 0}); known {
		*made = all
	} else {
		t.makers.Add(product{saved, 0}, &all)
	}
}

// TakeIn records that what p writes next may be this content, which it has opened or is moving. What cat or a filter writes is all that it has opened.
// drafters have changed it since it was saved.
func (p *Program) TakeIn(file uint64, content Sum, drafters Makers) {
	made := p.table.makersOf(content, file)
	if made = made.with(drafters...); len(p.input) > 0 && p.isFilter() {
		made = made.with(p.input...)
	}
	p.setInput(made)
}

func (p *Program) setInput(made Makers) {
	if !slices.Equal(p.input, made) {
		p.input = made
		p.intakes++
	}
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
