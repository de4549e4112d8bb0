package seen

import (
	"path"
	"slices"
	"strings"
)

// A newer copy of a file does not outdate one that was made elsewhere. A command that is given the older works for its maker.

// maxCopies is how many of a path's copies are remembered.
const maxCopies = 8

// Operands are the absolute paths that a command such as cp takes in, and the one that it writes.
type Operands struct {
	From []string
	To   string
}

// operands is asked once, since it is needed after p has ended.
func (p *Program) operands() Operands {
	if p.named.To == "" && p.info.Operands != nil {
		p.named = p.info.Operands()
	} else if p.named.To == "" && p.output == redirected {
		p.named.To = p.descriptors()[1]
	}
	return p.named
}

// withCopy has p's reading replace the last that went to the same place. The copy holds the target even if p does not count as knowing that.
func (p *Program) withCopy(copies []reading, t Target, counts bool) []reading {
	added, to := reading{p, p.table.now()}, p.operands().To
	if to == "" {
		return copies
	} else if !counts {
		added.reader = p.standInKnowing(t, recordOf(t, ByReading))
	}
	copies = slices.DeleteFunc(copies, func(old reading) bool { return old.reader.named.To == to })
	return append(slices.Delete(copies, 0, max(0, len(copies)+1-maxCopies)), added)
}

// givenCopy returns the newest of the target's copies that p takes in.
func (p *Program) givenCopy(copies []reading, t Target) (given reading) {
	for _, old := range copies {
		if slices.ContainsFunc(p.operands().From, func(input string) bool { return old.reader.named.leadTo(input, t.Name) }) {
			given = old
		}
	}
	return given
}

// leadTo reports whether a path holds the copy of a file. One into a directory keeps its name, and the rest of that directory is no copy.
func (o Operands) leadTo(input, name string) bool {
	return input == o.To || strings.HasPrefix(input, o.To+"/") && path.Base(input) == name ||
		slices.ContainsFunc(o.From, func(from string) bool { return input == path.Join(o.To, path.Base(from)) })
}
