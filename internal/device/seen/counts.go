package seen

import "slices"

// A count or a sum has none of a file's text. So it brings a shell up to date only if neither that nor any of its commands has taken the text.

// counts are kept in memory alone. A shell with a record and none of these may hold the text.
type counts struct {
	only map[uint64]bool // By path. It is false once the text has been taken.
	// unsure are the shells for which only is true after all, if this fork becomes a command that summarises what it has just opened.
	unsure []*Program
}

func (c *counts) set(path uint64, only bool) {
	if c.only == nil {
		c.only = map[uint64]bool{}
	}
	if _, had := c.only[path]; had || len(c.only) < MaxRecords {
		c.only[path] = only
	}
}

// noteTaking runs before those who take in p's output hear of its reading.
func (p *Program) noteTaking(t Target) {
	p.counts.unsure = nil
	for q := p; q != nil; q = q.parent {
		if !q.info.IsShell {
			continue
		}
		only, had := q.counts.only[t.Path]
		if !had {
			r, _ := q.own(t)
			only = r.Source == BySaving
		}
		if q.counts.set(t.Path, only && p.info.Summarises); only && q != p && p.info.IsShell {
			p.counts.unsure = append(p.counts.unsure, q)
		}
	}
}

// AwaitsCommand reports whether NoteCommand must hear of p's first read from what it has just opened.
// A shell's fork opens a command's input before it becomes that command.
func (p *Program) AwaitsCommand() bool {
	return len(p.counts.unsure) > 0 && slices.ContainsFunc(p.heardBy, func(l listener) bool { return l.substitutes })
}

// NoteCommand completes the Read of an open.
func (p *Program) NoteCommand(t Target) {
	if p.refresh(); p.info.Summarises {
		for _, shell := range p.counts.unsure {
			shell.counts.set(t.Path, true)
		}
	}
	p.counts.unsure = nil
}
