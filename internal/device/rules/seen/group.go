package seen

// Job returns the same number for the programs of one pipeline or script, or zero if that is not known.
func (p *Program) Job() uint64 {
	if p == nil {
		return 0
	}
	return uint64(p.info.Group)
}

// IsShell is as in ProcessInfo, and false for nil.
func (p *Program) IsShell() bool { return p != nil && p.info.IsShell }
