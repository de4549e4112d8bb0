package seen

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// MaxRecords is how many paths a program is remembered to know. An editor has far fewer open.
// Past that, only what it is stale on is recorded, and past maxStaleRecords nothing.
const (
	MaxRecords      = 16384
	maxStaleRecords = 4 * MaxRecords
)

// noPath is the path of a record whose own has passed to another file. The program still knows the first by its id.
const noPath = math.MaxUint64

// dated is a record, and since when the program has had it.
type dated struct {
	Record
	since int64
	first int64 // Since when it has had any at that path.
}

func (p *Program) put(t Target, r Record) {
	p.makeRoom()
	r.Path, r.File = t.Path, t.File
	if count := len(p.byPath); p.byPath[t.Path] != nil || count < MaxRecords || count < maxStaleRecords && p.Stale(t, Replace) {
		p.store(r)
		return
	}
	gaps, gap := p.gaps, &p.gaps.Saves
	if r.Source == ByReading {
		gap = &p.gaps.Reads
	}
	if *gap == 0 {
		*gap = p.table.now()
	}
	if p.gaps != gaps {
		p.table.log(p.gapsEntry())
	}
}

func (p *Program) store(r Record) {
	if old := p.byPath[r.Path]; old != nil && old.Record == r && (r.File == 0 || p.byFile[r.File] == old) {
		return
	}
	d := &dated{Record: r, since: p.table.now()}
	if d.first = d.since; p.byPath[r.Path] != nil {
		d.first = p.byPath[r.Path].first
	}
	p.list(d)
	p.table.log(p.recordEntry(d))
}

func (p *Program) list(d *dated) {
	if p.byPath == nil {
		p.byPath, p.byFile = map[uint64]*dated{}, map[uint64]*dated{}
	}
	if old := p.byPath[d.Path]; old != nil {
		old.Path = noPath
	}
	if d.Path != noPath {
		p.byPath[d.Path] = d
	}
	if d.File != 0 {
		p.byFile[d.File] = d
	}
	p.noteIfUnreadable(d)
	if len(p.byFile) > len(p.byPath)+MaxRecords {
		for _, oldest := range p.pathless()[:MaxRecords/2] {
			delete(p.byFile, oldest.File)
		}
	}
}

// pathless lists the records that have noPath, oldest first.
func (p *Program) pathless() []*dated {
	records := slices.DeleteFunc(slices.Collect(maps.Values(p.byFile)), func(d *dated) bool { return d.Path != noPath })
	slices.SortFunc(records, func(a, b *dated) int { return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.File, b.File)) })
	return records
}

// Forget drops what p knows of a temporary file that has been put in place.
func (p *Program) Forget(t Target) {
	if p == nil {
		return
	}
	if old := p.byPath[t.Path]; old != nil && p.byFile[old.File] == old {
		delete(p.byFile, old.File)
	}
	delete(p.byPath, t.Path)
}

// KnowsAnything reports whether p, or a program that it works for, has a record.
func (p *Program) KnowsAnything() bool {
	for ; p != nil; p = p.parent {
		if len(p.byPath) > 0 || len(p.kin) > 0 {
			return true
		}
	}
	return false
}
