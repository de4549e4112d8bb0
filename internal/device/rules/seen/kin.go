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
	for ; p != nil && !p.info.IsMany && len(line) < maxAncestors; p = p.parent {
		if line = append(line, p); p.parent != nil && p.parent.info.Group != p.info.Group && !p.info.IsWrapper {
			break
		}
	}
	return line
}

// Work is what tells a program's job from others, also after a restart of the client. It is stored by its fields' names.
type Work struct {
	Started uint64
	Line    []Runner  // As in Program.job.
	Scripts []Process `json:",omitempty"` // Those of them whose children are steps of one job.
}

// Runner is a process, and its stamp.
type Runner struct {
	Process Process
	Stamp   uint64
}

// Work stays true after any of them has ended. isScript may be nil.
func (p *Program) Work(isScript func(Process) bool) Work {
	work := Work{Started: p.info.Started}
	for _, q := range p.job() {
		work.Line = append(work.Line, Runner{q.process, q.info.Stamp})
		if isScript != nil && isScript(q.process) {
			work.Scripts = append(work.Scripts, q.process)
		}
	}
	return work
}

// GoesOnFrom reports whether a program goes on with an earlier one's work: one of them is or started the other, or it is a later step of one script.
func (w Work) GoesOnFrom(earlier Work) bool {
	for i, ours := range w.Line {
		if j := slices.Index(earlier.Line, ours); j >= 0 {
			return i == 0 || j == 0 || w.Started >= earlier.Started && slices.Contains(earlier.Scripts, ours.Process)
		}
	}
	return false
}

// Informed lists those who learn what p is shown: p, unless it is a shell, and the shells that take in its output.
func (p *Program) Informed() (all []Runner) {
	if !p.isShell() {
		all = append(all, Runner{p.process, p.info.Stamp})
	}
	for _, l := range p.heardBy {
		if l.substitutes {
			all = append(all, Runner{l.process, l.info.Stamp})
		}
	}
	return all
}
