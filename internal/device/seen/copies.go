package seen

import (
	"slices"
	"strings"
)

// Text can pass from one command to another through a file outside the mount, as in `cp f /tmp/x; …; cp /tmp/x f`.
// The writer then works for the reader, which may have ended long ago.

// maxTracedPaths is how many paths have their readers remembered, and maxTraces how many readers each.
const (
	maxTracedPaths = 16384
	maxTraces      = 8
)

// Outside is the files beyond the mount that a program has open or names, by absolute path.
type Outside struct {
	// From may be its input. To is surely its output.
	From, To []string
	IsHidden bool // It may have any others open.
}

// trace is a reading that may have left a copy outside.
type trace struct {
	reader *Program
	script *Program // Nil if the reader is no script's command.
	copies []string // Where it surely did, or directories above.
}

// script returns the outermost shell that runs p as a part of its own job, or else p. A terminal's shell gives each command a job of its own.
func (p *Program) script() *Program {
	for p.parent != nil && p.parent.info.IsShell && p.isInJobOf(p.parent) {
		p = p.parent
	}
	return p
}

func (p *Program) isInJobOf(q *Program) bool {
	return p.info.Group != 0 && p.info.Group == q.info.Group
}

func (p *Program) outside() (o Outside) {
	if p.info.Outside != nil {
		o = p.info.Outside()
	}
	return o
}

// noteTrace has p's reading replace its script's last, and the last copy to the same place.
// A person who opens the colleague's content on a terminal chooses what replaces it, so that ends all older ones.
func (p *Program) noteTrace(t Target) {
	if p.output == nil {
		p.output = new(p.outside())
	}
	mine := trace{reader: p, copies: p.output.To}
	if script := p.script(); script != p {
		mine.script = script
	}
	traces, _ := p.table.traces.Peek(t.Path)
	for i := range traces {
		old := &traces[i]
		known, _ := old.reader.own(t)
		isShown := p.info.HasTerminal && len(mine.copies) == 0 && !p.isInJobOf(old.reader) && !known.covers(t.Version, Replace)
		if isShown || old.script == mine.script {
			old.script = nil
		}
		if isShown || slices.Equal(old.copies, mine.copies) {
			old.copies = nil
		}
	}
	traces = slices.DeleteFunc(append(traces, mine), func(old trace) bool { return old.script == nil && len(old.copies) == 0 })
	if p.table.traces.Remove(t.Path); len(traces) > 0 {
		p.table.traces.Add(t.Path, traces[max(0, len(traces)-maxTraces):])
	}
}

// TraceOpen runs before p opens the target. It has p work for the last reader whose copy it takes in, so
// that only what p then reads counts: rsync opens what it is about to replace.
func (p *Program) TraceOpen(t Target) { p.trace(t, false) }

// TraceChange runs before p writes over the target or deletes it. If it takes in no known copy,
// it works for its script's last reader, provided that that wrote outside or p takes in anything from there.
func (p *Program) TraceChange(t Target) { p.trace(t, true) }

func (p *Program) trace(t Target, changes bool) {
	traces, _ := p.table.traces.Peek(t.Path)
	isBehind := func(old trace) bool {
		known, knows := old.reader.own(t)
		return knows && !known.covers(t.Version, Replace)
	}
	if _, knows := p.source.own(t); knows || changes {
		p.source = nil
	}
	if t.Theirs == 0 || !slices.ContainsFunc(traces, isBehind) || p.Knows(t) {
		return
	}
	from := p.outside().From
	p.source = nil
	for _, old := range traces {
		if old.isAmong(from) {
			p.source = old.reader
		}
	}
	for _, old := range traces {
		if output := old.reader.output; changes && p.source == nil && old.script == p.script() && (len(from) > 0 || len(output.To) > 0 || output.IsHidden) {
			p.source = old.reader
		}
	}
}

func (old trace) isAmong(inputs []string) bool {
	return slices.ContainsFunc(old.copies, func(copied string) bool {
		return slices.ContainsFunc(inputs, func(input string) bool { return strings.HasPrefix(input+"/", copied+"/") })
	})
}
