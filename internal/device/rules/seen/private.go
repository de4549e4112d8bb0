package seen

import (
	"bytes"
	"maps"
)

// Private is the revision of an ignored file, which has none on the servers.
var Private = ID(bytes.Repeat([]byte{0xff}, len(ID{})))

// endCopy has the next save follow no revision. A program that has read an ignored file still holds its text.
func (r *Record) endCopy() {
	if r.Revision != Private {
		r.Revision = ID{}
	}
}

// holdsPrivate reports a record of an ignored file whose path another has taken. What the program does to that other elsewhere does not outdate it.
func (r *Record) holdsPrivate() bool { return r.Revision == Private && r.RevisionOf != r.File }

// Programs yields those that are not known to have ended.
func (t *Table) Programs(yield func(*Program) bool) { maps.Values(t.programs)(yield) }

// PrivateReadings lists the ignored files whose text p has read.
func (p *Program) PrivateReadings() (files []uint64) {
	for _, r := range p.byFile {
		if r.Revision == Private && r.Source == ByReading {
			files = append(files, r.RevisionOf)
		}
	}
	return files
}

// Opening is a directory in which a program, or a command of the job that it heads, has opened an ignored file. It outlasts both the file and the command.
type Opening struct {
	Folder, Directory uint64
	IsJobs            bool
	Job               uint64 // Set for a job that the program, a shell, only started. Its head may end before the rest.
}

// OpenPrivate records one.
func (p *Program) OpenPrivate(folder, directory uint64) {
	head := p
	for head.parent != nil && head.isInJobOf(head.parent) {
		head = head.parent
	}
	p.noteOpening(Opening{Folder: folder, Directory: directory})
	head.noteOpening(Opening{Folder: folder, Directory: directory, IsJobs: head != p})
	if head.parent.IsShell() && p.Job() != 0 {
		head.parent.noteOpening(Opening{folder, directory, true, p.Job()})
	}
}

func (p *Program) noteOpening(o Opening) {
	if p.addOpening(o) {
		p.table.log(p.openingEntry(o))
	}
}

func (p *Program) addOpening(o Opening) (isNew bool) {
	if p.openings == nil {
		p.openings = map[Opening]bool{}
	}
	if isNew = !p.openings[o] && len(p.openings) < maxStaleRecords; isNew {
		p.openings[o] = true
	}
	return isNew
}

// Openings yields p's.
func (p *Program) Openings(yield func(Opening) bool) { maps.Keys(p.openings)(yield) }

func (p *Program) openingEntry(o Opening) Entry {
	e := Entry{Process: p.process, Stamp: p.info.Stamp, Kind: ofOpening, Record: Record{Path: o.Folder, File: o.Directory, RevisionOf: o.Job}}
	if o.IsJobs {
		e.Source = ByChild
	}
	return e
}
