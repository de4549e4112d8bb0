package seen

// An open file may pass to another program, by inheritance or through a socket. What it shows that one counts as read.

// Handed is such a file.
type Handed struct {
	Opener       *Program
	CanRead      bool
	ReadTo, Size int64 // The furthest end of the writer's own reads, as far as they were heard of.
}

// IsKernel reports a thread of the kernel, as writes a mounted disk image. It serves any file, and knows none.
func (p *Program) IsKernel() bool { return p.info.IsKernel }

// IsInformed reports whether its opener has the colleague's content in the target.
func (h Handed) IsInformed(t Target) bool { return h.Opener.hasText(t) }

// WriteThrough runs before p's write through such a file is judged. Without a reading of its own, p acts on the opener's.
// But one that has saved the target through a file that can read may hold a whole document, which only a read outdates.
func (p *Program) WriteThrough(h Handed, t Target) {
	p.source = nil
	informant, known := p.informant(t)
	worksForOpener := known.Source == BySaving && h.IsInformed(t)
	switch {
	case t.Theirs == 0, informant != nil && !p.Stale(t, Replace):
	case h.ReadTo > 0 && h.ReadTo >= min(h.Size, maxGlance+1):
		p.Read(t)
	case worksForOpener && (informant == nil || !h.CanRead):
		p.put(t, Record{Version: t.Version})
	case informant == nil && h.Opener.Stale(t, Replace):
		p.put(t, h.Opener.Known(t))
	case informant != nil && (worksForOpener || h.ReadTo > 0):
		p.Glance(t)
	}
}

// IsAnyoneStale reports whether a running program, to which an open file might pass, has known the target and missed a colleague's content.
func (t *Table) IsAnyoneStale(target Target) bool {
	if target.Theirs == 0 {
		return false
	}
	for process, p := range t.programs {
		if r, knows := p.own(target); knows && !r.covers(target.Version, Replace) && !p.info.IsShell && p.is(t.describe(process)) {
			return true
		}
	}
	return false
}
