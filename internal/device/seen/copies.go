package seen

import (
	"slices"
	"strings"
)

// Text can pass from one command to another through a pipe or a file, as in `sort f | sponge f` and
// `cp f /tmp/x; …; cp /tmp/x f`. The writer then works for the reader, which may have ended long ago.

const (
	// maxTracedPaths is how many paths have their readers remembered, and contents their makers. maxTraces is how many each.
	maxTracedPaths = 16384
	maxTraces      = 8

	standardInput, standardOutput = 0, 1
)

// Outside is the files beyond the mount that a program has open or names, by absolute path.
type Outside struct {
	// From may be its input. To is surely its output.
	From, To []string
	Shared   []string // The output of its parent or its pipeline, if its own goes there. That may be a mere log.
	IsHidden bool     // It may have any others open.
}

// outlets is where a program's output went when it first read.
type outlets struct {
	Outside
	isPiped  bool
	isFilter bool // Its output is piped or redirected to a file, and may hold any of its inputs.
}

// identity stays true of a program, and keeps nothing of it in memory.
type identity struct {
	process Process
	stamp   uint64
}

// batch is the commands of one script or pipeline.
type batch struct {
	shell identity
	group Process
}

// trace is a reading whose text may live on.
type trace struct {
	reader *Program
	isLast bool     // In its batch.
	copies []string // Where it surely lives on outside, or directories above.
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

func (p *Program) identity() identity { return identity{p.process, p.info.Stamp} }
func (p *Program) batch() batch       { return batch{p.starter().identity(), p.head().info.Group} }

// redirection returns what p has open by a descriptor, unless the whole batch was given that.
func (p *Program) redirection(descriptor int) string {
	if p.starter() != p {
		if open := p.descriptors()[descriptor]; open != p.starter().descriptors()[descriptor] {
			return open
		}
	}
	return ""
}

func (p *Program) isPiped(descriptor int) bool {
	return strings.HasPrefix(p.redirection(descriptor), "pipe:")
}

// mayBeFed is isPiped for p's input, which it may have closed before it writes, as tr does.
func (p *Program) mayBeFed() bool {
	held := p.descriptors()
	return p.isPiped(standardInput) || len(held) > 0 && held[standardInput] == ""
}

func (p *Program) outside() (o Outside) {
	if p.info.Outside != nil {
		o = p.info.Outside()
	}
	return o
}

// outlets is asked once, since p may close its output before it ends.
func (p *Program) outlets() *outlets {
	if p.output == nil {
		to := p.redirection(standardOutput)
		isPiped := strings.HasPrefix(to, "pipe:")
		p.output = &outlets{p.outside(), isPiped, isPiped || strings.HasPrefix(to, "/") && !strings.HasPrefix(to, "/dev/")}
	}
	return p.output
}

// noteTrace has p's reading replace its batch's last, and the last copy to the same place.
// A person who opens the colleague's content on a terminal chooses what replaces it, so that ends all older ones.
func (p *Program) noteTrace(t Target) {
	if (p.outlets().isPiped || p.output.IsHidden) && len(p.input) > 0 {
		p.table.piped.Add(p.batch(), p.input)
	}
	copies := slices.Concat(p.output.To, p.output.Shared)
	traces, _ := p.table.traces.Peek(t.Path)
	isShown := p.info.ShowsText && p.info.HasTerminal && !p.output.isPiped && len(p.output.To) == 0
	traces = slices.DeleteFunc(traces, func(old trace) bool {
		return old.reader == p || isShown && !p.isInJobOf(old.reader) && old.isBehind(t)
	})
	for i, old := range traces {
		if old.reader.batch() == p.batch() {
			traces[i].isLast = false
		}
		if slices.Equal(old.copies, copies) {
			traces[i].copies = nil
		}
	}
	p.table.addTrace(t.Path, traces, trace{p, true, copies})
}

// noteRelay has a filter's output hold what a child has read for it, as that of diff3 does.
func (l listener) noteRelay(t Target) {
	if r, _ := l.own(t); r.Source == ByChild && !l.isShell() && !l.info.IsWrapper && l.outlets().isFilter {
		traces, _ := l.table.traces.Peek(t.Path)
		l.table.addTrace(t.Path, slices.DeleteFunc(traces, func(old trace) bool { return old.reader == l.Program }), trace{reader: l.Program})
	}
}

func (t *Table) addTrace(path uint64, traces []trace, added trace) {
	if len(traces) >= maxTraces {
		idle := max(0, slices.IndexFunc(traces, func(old trace) bool { return len(old.copies) == 0 && old.reader.from == nil }))
		traces = slices.Delete(traces, idle, idle+1)
	}
	t.traces.Add(path, append(traces, added))
}

// TraceOpen runs before p opens the target. It has p work for the last reader whose outside copy it takes in, so
// that only what p then reads counts: rsync opens what it is about to replace.
func (p *Program) TraceOpen(t Target, path func() string) { p.trace(t, path, false) }

// TraceChange runs before p writes over the target or deletes it. Failing such a copy, p works for a reader
// that made its input, or else for its batch's last reader if text may have passed between them.
func (p *Program) TraceChange(t Target, path func() string) { p.trace(t, path, true) }

func (p *Program) trace(t Target, path func() string, changes bool) {
	if _, knows := p.source.own(t); knows || changes {
		p.source = nil
	}
	traces, _ := p.table.traces.Peek(t.Path)
	if t.Theirs == 0 || !slices.ContainsFunc(traces, func(old trace) bool { return old.isBehind(t) }) {
		return
	}
	hasBegun := changes && p.hasOnlyTaken(t)
	if p.Knows(t) && !hasBegun {
		return
	}
	from, names := p.outside().From, strings.Split(path(), "/")
	isIn := func(old trace, made Makers) bool {
		return slices.ContainsFunc(made, func(m maker) bool { return old.wentInto(m, t) || old.isAmong(m.from.paths, names) })
	}
	for _, informs := range []func(trace) bool{
		func(old trace) bool { return old.isAmong(from, names) },
		func(old trace) bool { return changes && isIn(old, p.input) },
		func(old trace) bool { return changes && old.mayReach(p, from) },
		func(old trace) bool { return changes && isIn(old, p.pipedInput()) },
	} {
		for _, old := range slices.Backward(traces) {
			// Of a job's many inputs, one may have been through a tool that went over the whole tree, and that makes it no copy.
			if isNoCopy := hasBegun && old.reader.readsSeveral && old.isBehind(t); !isNoCopy && informs(old) {
				if p.source = old.reader; hasBegun && old.isBehind(t) {
					p.Forget(t)
				}
				return
			}
		}
	}
}

func (old trace) isBehind(t Target) bool {
	known, knows := old.reader.own(t)
	return knows && !known.covers(t.Version, Replace)
}

// isAmong takes the names in the file's path. A copy into a directory keeps them, and the rest of that directory is no copy.
func (old trace) isAmong(inputs, names []string) bool {
	return slices.ContainsFunc(old.copies, func(copied string) bool {
		return slices.ContainsFunc(inputs, func(input string) bool {
			return input == copied || strings.HasPrefix(input, copied+"/") && slices.Contains(names, input[strings.LastIndex(input, "/")+1:])
		})
	})
}

func (old trace) wentInto(m maker, t Target) bool {
	if old.reader.identity() == m.identity {
		known := old.reader.byPath[t.Path]
		return known == nil || known.first < m.until
	}
	output := old.reader.output
	return old.isLast && old.reader.batch() == m.batch && (output.isPiped || output.IsHidden)
}

// mayReach is for copies of copies and for pipes, which cannot be followed one by one.
func (old trace) mayReach(p *Program, inputs []string) bool {
	output := old.reader.output
	return old.isLast && old.reader.batch() == p.batch() &&
		(len(inputs) > 0 || len(output.To) > 0 || output.IsHidden || output.isPiped && p.mayBeFed())
}
