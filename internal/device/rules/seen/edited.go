package seen

// Edits reports whether p has itself read the target, or finished a save of it.
func (p *Program) Edits(t Target) bool {
	r, _ := p.own(t)
	return r.Source == ByReading || r.Revision != ID{}
}
