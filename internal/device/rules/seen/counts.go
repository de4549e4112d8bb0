package seen

import "slices"

// A count or a sum has none of a file's text. So it brings a shell up to date only if neither that nor any of its commands has taken or written the text.

// counts are kept in memory alone. A shell with a record and none of these may hold the text.
type counts struct {
	only map[uint64]bool // By path. It is false once the text has been taken.
	// unsure are the shells for which only is true after all, if this fork becomes a command that summarises what it has just opened.
	unsure []*Program
	// written has what a shell's job has written, by path and by file. That binds it only once it takes a count, which would otherwise pass for a reading.
	written map[uint64]Record
	// behind has the paths and files on which that has made it stale, until one of its commands reads the text.
	behind map[uint64]bool
	// writers are the shells that know no more than that, on the same condition as unsure.
	writers map[*Program]Record
}

// Compose follows a Save that is not empty. The shells of p's job may still hold its text.
func (p *Program) Compose(saved Target) {
	for q, head := p, p.head(); q != head.parent; q = q.parent {
		if q.info.IsShell && q.counts.set(saved.Path, false) {
			if q.counts.written == nil {
				q.counts.written, q.counts.behind = map[uint64]Record{}, map[uint64]bool{}
			}
			if q.counts.written[saved.Path] = recordOf(saved, ByReading); len(q.counts.written) < 2*MaxRecords {
				q.counts.written[saved.File] = q.counts.written[saved.Path]
			}
		}
	}
}

// recallWritten runs before a listener hears of p's reading.
func (p *Program) recallWritten(l listener, t Target) {
	written, has := l.counts.written[t.Path]
	if !has {
		written, has = l.counts.written[t.File]
	}
	if !has || !l.substitutes {
		return
	}
	delete(l.counts.written, t.Path)
	delete(l.counts.written, t.File)
	switch _, knows := l.own(t); {
	case knows:
	case p.info.Summarises:
		l.bind(t, written)
	case p.info.IsShell:
		if p.counts.writers == nil {
			p.counts.writers = map[*Program]Record{}
		}
		p.counts.writers[l.Program] = written
	}
}

// bind has a shell know what its job wrote.
func (p *Program) bind(t Target, written Record) {
	p.put(t, written)
	if p.counts.set(t.Path, false) && written.Content != t.Content {
		p.counts.behind[t.Path], p.counts.behind[t.File] = true, true
	}
}

func (c *counts) set(path uint64, only bool) (fits bool) {
	if c.only == nil {
		c.only = map[uint64]bool{}
	}
	_, had := c.only[path]
	if fits = had || len(c.only) < MaxRecords; fits {
		c.only[path] = only
	}
	return fits
}

// noteTaking runs before those who take in p's output hear of its reading.
func (p *Program) noteTaking(t Target) {
	p.counts.unsure, p.counts.writers = nil, nil
	for q := p; q != nil; q = q.parent {
		if !q.info.IsShell {
			continue
		}
		if (q.counts.behind[t.Path] || q.counts.behind[t.File]) && !p.info.Summarises { // It is as if it had never counted.
			delete(q.counts.behind, t.File)
			if delete(q.counts.behind, t.Path); q != p {
				q.Forget(t)
			}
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
	return len(p.counts.unsure)+len(p.counts.writers) > 0 && slices.ContainsFunc(p.heardBy, func(l listener) bool { return l.substitutes })
}

// NoteCommand completes the Read of an open.
func (p *Program) NoteCommand(t Target) {
	if p.refresh(); p.info.Summarises {
		for _, shell := range p.counts.unsure {
			_, hasWritten := shell.counts.written[t.Path] // Its save may have been judged since the open.
			shell.counts.set(t.Path, !hasWritten)
		}
		for shell, written := range p.counts.writers {
			shell.bind(t, written)
		}
	}
	p.counts.unsure, p.counts.writers = nil, nil
}
