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

// LacksInput reports whether p has failed to read some file, and has not read that since.
func (p *Program) LacksInput() bool {
	if p == nil {
		return false
	}
	for d := range p.unread {
		if p.byFile[d.File] == d && d.RevisionOf == unreadable {
			return true
		}
		delete(p.unread, d)
	}
	return false
}

// ExcuseFailedReads runs once a person has vouched for what p made without those files. It stays stale on them.
func (p *Program) ExcuseFailedReads() {
	if p == nil {
		return
	}
	for d := range p.unread {
		p.excuse(d)
	}
	p.unread = nil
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
