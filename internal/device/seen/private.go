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
