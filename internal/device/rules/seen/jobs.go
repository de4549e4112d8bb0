package seen

// Job is how it stands with the program that made a change or, once that has ended, with the nearest that started it.
type Job uint8

const (
	// Working is also a job of which nothing is known.
	Working Job = iota
	// Resting waits for input, which may come from a server at any moment.
	Resting
	// Over has ended, or is a terminal's shell that waits for its person.
	Over
)

// Lineage is a program and those that started it, nearest first.
type Lineage struct {
	processes []Process
	isWhole   bool // Nothing that cannot be seen started the last.
}

// Lineage stays true after any of them has ended.
func (p *Program) Lineage() (l Lineage) {
	for ; p != nil && len(l.processes) < maxAncestors; p = p.parent {
		l.processes = append(l.processes, p.process)
		l.isWhole = p.info.Stamp != 0 && p.info.Stamp != gone && p.info.Parent == 0 && !p.info.HasHiddenParent
	}
	return l
}

// Alone is the lineage of a job that ends with one process.
func Alone(process Process) Lineage { return Lineage{[]Process{process}, true} }

// Processes returns them all.
func (l Lineage) Processes() []Process { return l.processes }

// First returns the program itself, or zero.
func (l Lineage) First() Process {
	if len(l.processes) == 0 {
		return 0
	}
	return l.processes[0]
}

// Knows reports whether p, or a program that it works for, has read or saved the target.
func (p *Program) Knows(t Target) bool {
	informant, _ := p.informant(t)
	return informant != nil
}

// KnowsFirstHand is Knows for p alone.
func (p *Program) KnowsFirstHand(t Target) bool {
	informant, _ := p.informant(t)
	return informant == p
}

// Jobs is one look at the running programs. It asks about each only once, and needs no Table.
type Jobs struct {
	describe func(Process) (ProcessInfo, bool)
	found    map[Process]sighting
}

type sighting struct {
	job   Job
	alive bool
}

// NewJobs begins a look.
func NewJobs(describe func(Process) (ProcessInfo, bool)) Jobs {
	return Jobs{describe, map[Process]sighting{}}
}

// Of judges by the nearest of a lineage that still runs.
func (j Jobs) Of(l Lineage) Job {
	for _, process := range l.processes {
		found, known := j.found[process]
		if !known {
			info, alive := j.describe(process)
			found = sighting{jobOf(info), alive}
			j.found[process] = found
		}
		if found.alive {
			return found.job
		}
	}
	if l.isWhole {
		return Over
	}
	return Working
}

func jobOf(info ProcessInfo) Job {
	switch {
	case info.Rests == nil || !info.Rests():
		return Working
	case info.IsShell && info.HasTerminal:
		return Over
	}
	return Resting
}
