package seen

import (
	"bytes"
	"path"
	"slices"
)

// A batch that cannot read one of its inputs skips it, where a render goes on without. Names tell them apart: a batch
// calls each output after an input, and the file that it could not read is like those.

// Name is a file's, and the id of its directory. Base must not be changed.
type Name struct {
	Directory uint64
	Base      []byte
}

// series is the files of one directory that have one extension.
type series struct {
	directory uint64
	extension string
}

func (n Name) series() series { return series{n.Directory, path.Ext(string(n.Base))} }

func (n Name) stem() []byte {
	if dot := bytes.LastIndexByte(n.Base, '.'); dot > 0 {
		return n.Base[:dot]
	}
	return n.Base
}

// isCalledAfter reports a name that has another's stem as a whole word.
func (n Name) isCalledAfter(input Name) bool {
	stem := input.stem()
	isWordAt := func(i int) bool {
		if i < 0 || i >= len(n.Base) {
			return false
		}
		c := n.Base[i]
		return c >= 0x80 || '0' <= c && c <= '9' || 'a' <= c|0x20 && c|0x20 <= 'z'
	}
	for at := 0; at+len(stem) <= len(n.Base); at++ {
		if !isWordAt(at-1) && bytes.HasPrefix(n.Base[at:], stem) && !isWordAt(at+len(stem)) {
			return true
		}
	}
	return false
}

// maxInputs is more than a batch has in hand at once.
const maxInputs = 64

type input struct {
	Name
	at int64
}

// conversions is what shows a program to be a batch. A restart of the client forgets it, so a failure from before counts against all.
type conversions struct {
	inputs []input // The latest, oldest first.
	series map[series]bool
	failed map[*dated]input // With the time of its last failure.
}

// NoteInput hears that p has opened a file only to read it.
func (p *Program) NoteInput(name Name) {
	c := &p.conversions
	c.inputs = append(c.inputs[max(0, len(c.inputs)+1-maxInputs):], input{name, p.table.now()})
}

// NoteOutput hears that p has finished a file, or given it its name.
func (p *Program) NoteOutput(name Name) {
	if source, found := p.sourceOf(name); found && len(p.conversions.series) < MaxRecords {
		if p.conversions.series == nil {
			p.conversions.series = map[series]bool{}
		}
		p.conversions.series[source.series()] = true
	}
}

func (p *Program) sourceOf(output Name) (_ input, found bool) {
	if p != nil {
		for _, in := range slices.Backward(p.conversions.inputs) {
			if output.isCalledAfter(in.Name) {
				return in, true
			}
		}
	}
	return input{}, false
}

// hasSkipped reports an output that p has made from an input of its own, which it turned to only after a file's last failure.
func (p *Program) hasSkipped(failed input, output Name) bool {
	source, found := p.sourceOf(output)
	if !found || failed.Base == nil || !p.conversions.series[failed.series()] || output.isCalledAfter(failed.Name) {
		return false
	}
	return !slices.ContainsFunc(p.conversions.inputs, func(in input) bool {
		isPartOfSource := len(in.stem()) < len(source.stem()) && source.isCalledAfter(in.Name)
		return in.at < failed.at && in.Directory == source.Directory && output.isCalledAfter(in.Name) && !isPartOfSource
	})
}
