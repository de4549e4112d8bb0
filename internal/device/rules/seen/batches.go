package seen

import "strings"

// batch is the commands of one script or pipeline.
type batch struct {
	shell, group Process
	stamp        uint64 // The shell's.
}

// script returns the outermost shell that runs p as a part of its own job, or else p. A terminal's shell gives each pipeline a job of its own.
func (p *Program) script() *Program {
	for p.parent != nil && p.parent.info.IsShell && p.isInJobOf(p.parent) {
		p = p.parent
	}
	return p
}

func (p *Program) isInJobOf(q *Program) bool {
	return p.info.Group != 0 && p.info.Group == q.info.Group
}

// head is script, but also goes past wrappers.
func (p *Program) head() *Program {
	for p.parent != nil && p.isStepOf(p.parent) {
		p = p.parent
	}
	return p
}

// isStepOf allows for timeout, which gives itself a job, and may still be taken for the shell that it was.
func (p *Program) isStepOf(q *Program) bool {
	if p.info.IsWrapper && p.info.Group == p.process && q.info.IsShell {
		return !q.info.HasJobControl
	}
	return (q.info.IsShell || q.info.IsWrapper) && (p.isInJobOf(q) || p.info.Group == q.process)
}

// starter returns the shell that laid the pipes of p's batch, or else p.
func (p *Program) starter() *Program {
	if p = p.head(); p.parent.IsShell() && p.info.Group != 0 {
		return p.parent
	}
	return p
}

func (p *Program) batch() batch {
	return batch{p.starter().process, p.head().info.Group, p.starter().info.Stamp}
}

// isInBatchOf allows for a shell that has become its last command.
func (p *Program) isInBatchOf(q *Program) bool {
	return p.batch() == q.batch() || p.head().parent == q && p.head().isInJobOf(q)
}

// stream is where a program's standard input or output led when it first mattered.
type stream uint8

const (
	unasked stream = iota
	kept           // To a device, or where all of its batch's does.
	piped
	redirected // To a file.
	hidden
)

// outlet is asked once, since p may close its output before it ends.
func (p *Program) outlet() stream {
	if p.output == unasked {
		p.output = p.streamOf(1)
	}
	return p.output
}

func (p *Program) isFilter() bool { return p.outlet() == piped || p.outlet() == redirected }

// manyFiles is fewer than a program makes before any is judged after its call has returned.
const manyFiles = 8

// BeginWriting runs at p's first write to each file, when it is sure to be running.
func (p *Program) BeginWriting() {
	if p.inlet == unasked {
		p.inlet = p.streamOf(0)
	}
	if p.writings++; p.writings == manyFiles {
		p.operands()
	}
}

func (p *Program) streamOf(descriptor int) stream {
	held, giver := p.info.streams(), p.starter()
	open := held[descriptor]
	isPipe := strings.HasPrefix(open, "pipe:")
	isFile := strings.HasPrefix(open, "/dev/shm/") || strings.HasPrefix(open, "/") && !strings.HasPrefix(open, "/dev/")
	if giver == p && isFile && p.parent != nil { // Any program can send its child's output to a file.
		giver = p.parent
	}
	switch {
	case len(held) == 0 && p.info.Descriptors != nil:
		return hidden
	case !isPipe && !isFile, giver == p, open == giver.info.streams()[descriptor]:
		return kept
	case isPipe:
		return piped
	}
	return redirected
}
