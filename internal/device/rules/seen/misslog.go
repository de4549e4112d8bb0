package seen

import (
	"maps"
	"slices"
)

// Nearly every miss is followed at once by the making of that file. So misses are logged a moment late, and those cost nothing.

// touchMisses runs before a path's misses change.
func (t *Table) touchMisses(path uint64) {
	if t.isUnlogged(path) {
		return
	}
	if t.unlogged[path] = t.misses.Contains(path); len(t.unlogged) == 1 && t.WantLogMisses != nil {
		t.WantLogMisses()
	}
}

func (t *Table) isUnlogged(path uint64) bool {
	_, is := t.unlogged[path]
	return is
}

// LogMisses brings the log up to date with them.
func (t *Table) LogMisses() {
	unlogged := t.unlogged
	t.unlogged = map[uint64]bool{}
	for _, path := range slices.Sorted(maps.Keys(unlogged)) {
		if wasLogged := unlogged[path]; wasLogged {
			t.log(Entry{Kind: ofMiss, Record: Record{Path: path}})
		}
		for _, e := range t.missEntries(path) {
			t.log(e)
		}
	}
}

func (t *Table) missEntries(path uint64) (entries []Entry) {
	misses, _ := t.misses.Peek(path)
	for _, m := range misses {
		if p := m.program; t.programs[p.process] == p {
			r := Record{Path: path, File: uint64(m.pause), RevisionOf: uint64(m.standsAt)}
			if m.isRepeated {
				r.Source = ByReading
			}
			entries = append(entries, Entry{Kind: ofMiss, Process: p.process, Stamp: p.info.Stamp, Gaps: Gaps{m.at, m.foundAt}, Record: r})
		}
	}
	return entries
}

func (p *Program) loadMiss(e Entry) {
	t := p.table
	misses, _ := t.misses.Peek(e.Path)
	misses = slices.DeleteFunc(misses, func(m *miss) bool { return m.program == p })
	t.misses.Add(e.Path, append(misses, &miss{
		program: p, at: min(e.Gaps.Reads, t.now()), foundAt: e.Gaps.Saves, isRepeated: e.Source == ByReading, pause: int64(e.File), standsAt: int64(e.RevisionOf),
	}))
}
