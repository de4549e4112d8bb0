package seen

import "slices"

// Parent is as in ProcessInfo, and zero for nil.
func (p *Program) Parent() Process {
	if p == nil {
		return 0
	}
	return p.info.Parent
}

// job lists p and those above it in its process group. A wrapper such as timeout makes a group, and no job.
func (p *Program) job() (line []*Program) {
	for ; p != nil && len(line) < maxAncestors; p = p.parent {
		if line = append(line, p); p.parent != nil && p.parent.info.Group != p.info.Group && !p.info.IsWrapper {
			break
		}
	}
	return line
}

// GoesOnFrom reports whether p goes on with an earlier program's work: one of them is or started the other, or p is a later step of one script.
func (p *Program) GoesOnFrom(earlier *Program, isScript func(Process) bool) bool {
	theirs := earlier.job()
	for i, ours := range p.job() {
		if j := slices.IndexFunc(theirs, func(q *Program) bool { return q.process == ours.process && q.info.Stamp == ours.info.Stamp }); j >= 0 {
			return i == 0 || j == 0 || p.info.Started >= earlier.info.Started && isScript(ours.process)
		}
	}
	return false
}
