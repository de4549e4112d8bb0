package seen

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"
)

// A newer copy of a file does not outdate one that was made elsewhere. A command that is given the older works for its maker.

// maxCopies is how many of a path's copies are remembered.
const maxCopies = 8

// Operands are the absolute paths that a command may take in, and the one that it writes if it is such as cp.
type Operands struct {
	From []string
	To   string
	// Mirrors is Program.Mirrors, or nil.
	Mirrors func(file string) []string
}

// operands is asked once, since it is needed after p has ended.
func (p *Program) operands() Operands {
	if !p.isNamed && p.info.Operands != nil {
		found := p.info.Operands()
		p.named, p.isNamed = Operands{found.From, cmp.Or(p.named.To, found.To), found.Mirrors}, true
	}
	return p.named
}

// destination returns the file that p sends what it reads to, if that is known.
func (p *Program) destination() string {
	if p.info.Copies {
		p.operands()
	}
	if p.named.To == "" && p.output == redirected {
		p.named.To, p.isRedirected = p.info.streams()[1], true
	}
	return p.named.To
}

// inputs returns the paths that p names, and the one that it has been given as its standard input.
func (p *Program) inputs() []string {
	if p.streamOf(0) == redirected {
		return append(slices.Clip(p.operands().From), p.info.streams()[0])
	}
	return p.operands().From
}

// withCopy has p's reading replace the last that went to the same place. The copy holds the target even if p does not count as knowing that.
func (p *Program) withCopy(copies []reading, t Target, counts bool) []reading {
	added, to := reading{p, p.table.now()}, p.destination()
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
	inputs := p.inputs()
	for _, old := range copies {
		if slices.ContainsFunc(inputs, func(input string) bool { return old.reader.named.leadTo(input, t.Name) }) {
			given = old
		}
	}
	return given
}

// handOverTime is more than a filter takes over a document, and less than a person does to fill its output with other text.
const handOverTime = int64(10 * time.Second)

// takesFreshOutput reports whether p takes in what another command of its shell has just made of the target, as in `jq . f >/tmp/t; mv /tmp/t f`.
func (p *Program) takesFreshOutput(t Target) bool {
	all, _ := p.table.readings.Peek(t.Path)
	isFresh := func(r reading) bool {
		return r.isCurrent(t) && r.reader.isRedirected && p.table.now()-r.at < handOverTime &&
			(r.reader.starter() == p.starter() || r.reader.parent == p) // A shell may become its last command.
	}
	return slices.ContainsFunc(all.copies, isFresh) && isFresh(p.givenCopy(all.copies, t))
}

// leadTo reports whether a path holds the copy of a file. One into a directory keeps its name, and the rest of that directory is no copy.
func (o Operands) leadTo(input, name string) bool {
	return input == o.To || strings.HasPrefix(input, o.To+"/") && path.Base(input) == name ||
		slices.ContainsFunc(o.From, func(from string) bool { return input == path.Join(o.To, path.Base(from)) })
}

// CopiesOnlyTo reports whether p was told to copy one file, to a path that ends so.
func (p *Program) CopiesOnlyTo(ending string) bool {
	if p == nil || len(p.operands().From) != 1 {
		return false
	}
	to := p.named.To
	return strings.HasSuffix(to, "/"+ending) || strings.HasSuffix(path.Join(to, path.Base(p.named.From[0])), "/"+ending)
}

// given looks at a shell again, since it may just have become its last command.
func (p *Program) given() []string {
	if p.info.IsShell {
		p.checked = p.table.now() - reuseTime
		return p.table.find(p.process, maxAncestors).operands().From
	}
	return p.operands().From
}

// WasGiven reports whether p's command line names a path that ends so.
func (p *Program) WasGiven(ending string) bool {
	return slices.ContainsFunc(p.given(), func(from string) bool { return strings.HasSuffix(from, "/"+ending) })
}

// WasGivenOnly reports whether p's command line names a file and nothing else. A hidden program's path may be any ending of it.
func (p *Program) WasGivenOnly(file string) bool {
	given := p.given()
	if len(given) != 1 {
		return false
	}
	return p.WasGiven(file) || strings.HasSuffix(file, "/"+given[0]) && !strings.Contains(file, "/"+given[0]+"/")
}

// GivenIn returns the names that p's command line has in a directory whose path ends so.
func (p *Program) GivenIn(ending string) (names []string) {
	for _, from := range p.given() {
		if strings.HasSuffix(path.Dir(from), "/"+ending) {
			names = append(names, path.Base(from))
		}
	}
	return names
}

// Mirrors returns where in the mount p may have found a file's copy, if it is one that leaves out what is there already.
func (p *Program) Mirrors(file string) []string {
	if !p.info.Compares || p.operands().Mirrors == nil {
		return nil
	}
	return p.named.Mirrors(file)
}

// MoveByCopy has p know a copy that it has made just as it knew the original.
func (p *Program) MoveByCopy(from, to Target) {
	if r, knows := p.own(from); knows {
		r.Revision, r.RevisionOf = ID{}, to.File
		p.put(to, r)
	}
}
