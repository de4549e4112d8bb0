package seen

// Run is the same for all that one run of a program does, or of a wrapper such as xargs. It is zero if that is unknown.
func (p *Program) Run() uint64 {
	if p != nil && p.parent != nil && p.parent.info.IsWrapper {
		p = p.parent
	}
	if p == nil || p.process == 0 || p.info.IsMany || p.info.Stamp == 0 {
		return 0
	}
	return p.info.Stamp<<32 | uint64(p.process)
}
