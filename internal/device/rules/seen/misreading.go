package seen

import "math"

// Misreading is what one open file has failed to read of a content. The kernel repeats a
// read ahead that fails, and a program may try again too, so a failure stands only until those bytes are read.
type Misreading struct {
	content Sum
	missing []span
}

type span struct{ from, to int64 }

// maxMissing bounds the work of each read. Past it, all that is missing counts as one span.
const maxMissing = 64

// Fail hears of a read that failed. It ends within the file.
func (m *Misreading) Fail(content Sum, from, to int64) {
	failed := span{from, to}
	if len(m.missing) >= maxMissing {
		for _, s := range m.missing {
			failed = span{min(failed.from, s.from), max(failed.to, s.to)}
		}
		m.missing = nil
	}
	m.content, m.missing = content, append(m.missing, failed)
}

// Stands reports whether any bytes are missing.
func (m *Misreading) Stands() bool { return len(m.missing) > 0 }

// Mend hears of a read that succeeded, and reports whether it gave the last of what was missing.
func (m *Misreading) Mend(content Sum, from, to int64) bool {
	if !m.Stands() || content != m.content {
		return false
	}
	missing := m.missing
	m.missing = nil
	for _, s := range missing {
		for _, rest := range []span{{s.from, min(s.to, from)}, {max(s.from, to), s.to}} {
			if rest.from < rest.to {
				m.Fail(content, rest.from, rest.to)
			}
		}
	}
	return !m.Stands()
}

// unreadable stands in Record.RevisionOf for a file that its program has failed to read. Reading that replaces the record.
const unreadable = math.MaxUint64

func (p *Program) noteIfUnreadable(d *dated) {
	if d.RevisionOf == unreadable {
		if p.unread == nil {
			p.unread = map[*dated]bool{}
		}
		p.unread[d] = true
	}
}

func (p *Program) nameFailure(d *dated, name Name) {
	if p.unread[d] {
		if p.conversions.failed == nil {
			p.conversions.failed = map[*dated]input{}
		}
		p.conversions.failed[d] = input{name, p.table.now()}
	}
}

// FailToLearn records that p could not be told what is at a path, or under the path's complement what is in it.
func (p *Program) FailToLearn(path uint64, name Name) {
	if !p.isShell() && !p.info.IsMany {
		p.store(Record{Path: noPath, File: path, RevisionOf: unreadable})
		p.nameFailure(p.byFile[path], name)
	}
}

// Learn ends that.
func (p *Program) Learn(path uint64) {
	if len(p.unread) > 0 {
		p.excuse(p.byFile[path])
	}
}

// HasFailed is false of a process that has nothing to Learn. It costs no look at that.
func (t *Table) HasFailed(process Process) bool {
	p := t.programs[process]
	return p != nil && len(p.unread) > 0
}

// failures yields what p has failed to read, and has not read since, with the program that has the record. A fork starts with those of its parent.
func (p *Program) failures(yield func(*Program, *dated) bool) {
	for q, child := p, p; q != nil && (q == p || child.info.IsFork); q, child = q.parent, q {
		for d := range q.unread {
			if q.byFile[d.File] != d || d.RevisionOf != unreadable {
				delete(q.unread, d)
				delete(q.conversions.failed, d)
			} else if (q == p || d.since < child.met && p.byFile[d.File] == nil && child.isStillFork()) && !yield(q, d) {
				return
			}
		}
	}
}

func (p *Program) isStillFork() bool {
	if info, alive := p.table.describe(p.process); info.Stamp != 0 && p.is(info, alive) {
		p.info.IsFork = info.IsFork
	}
	return p.info.IsFork
}

// Lacks reports whether an output may be all that p could make without something that it has failed to read.
func (p *Program) Lacks(output Name) bool {
	for q, d := range p.failures {
		if !p.hasSkipped(q.conversions.failed[d], output) {
			return true
		}
	}
	return false
}

// ExcuseFailedReads runs once a person has vouched for what p made without those files. It stays stale on them.
func (p *Program) ExcuseFailedReads() {
	for q, d := range p.failures {
		q.excuse(d)
	}
}

func (p *Program) excuse(d *dated) {
	if d != nil && p.byFile[d.File] == d && d.RevisionOf == unreadable {
		d.RevisionOf = 0
		p.table.log(p.recordEntry(d))
	}
}

// keepUnread runs before p's save replaces its record of a file. If it could not read that, it still lacks it: a second record, under the id's complement, says so.
func (p *Program) keepUnread(t Target) {
	if d := p.byFile[t.File]; d != nil && d.RevisionOf == unreadable {
		p.store(Record{Path: noPath, File: ^t.File, RevisionOf: unreadable})
	}
}
