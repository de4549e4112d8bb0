package seen

import (
	"cmp"
	"slices"
	"time"
)

// A program that looked for a file and found none has known that path: what it then creates there
// may not replace a file that has arrived since. A search for a directory holds for all beneath it,
// since the kernel does not say what the rest of the path was.

const (
	// maxMissedPaths is how many paths are remembered to have been found absent, and maxMisses by how many programs each.
	maxMissedPaths = 32768
	maxMisses      = 16
	// leastPause is less than a program sleeps between its looks for a file that it awaits.
	leastPause = int64(5 * time.Millisecond)
	// copyTime is more than passes between a copy's first look at its destination and its open.
	copyTime = int64(2 * time.Second)
)

// miss is a program's last search for a path that had no file.
type miss struct {
	program    *Program
	at         int64
	foundAt    int64 // When it first found the file since. That may be a step of the call that overwrites it.
	isRepeated bool
	pause      int64 // The last between its searches.
	standsAt   int64 // An earlier search that still counts, since the program itself has taken away what came after it.
}

// knowsBetter reports whether a program that finds the file once more had taken note of it before. A library
// looks at a destination only to write it. A shell does not, and neither does a program that was polling for it.
func (m *miss) knowsBetter(now int64) bool {
	return m.foundAt != 0 && (m.program.isShell() || now-m.foundAt > copyTime || m.foundAt-m.at < min(3*m.pause, m.pause+copyTime))
}

// searcher is Program for a lookup. That may be a launcher's search for the program that it is about to become,
// so whoever is described for it is described again at their next other call.
func (t *Table) searcher(process Process) *Program {
	t.searching = true
	defer func() { t.searching = false }()
	return t.Program(process)
}

// Miss records that a process found no file at a path.
func (t *Table) Miss(process Process, path uint64) {
	t.addMiss(path, &miss{program: t.searcher(process), at: t.now()})
}

func (t *Table) addMiss(path uint64, m *miss) {
	t.touchMisses(path)
	misses, _ := t.misses.Get(path)
	if i := slices.IndexFunc(misses, func(old *miss) bool { return old.program == m.program }); i >= 0 {
		if m.isRepeated, m.pause = true, misses[i].pause; m.at-misses[i].at >= leastPause {
			m.pause = m.at - misses[i].at
		}
		m.standsAt = misses[i].standsAt
		misses = slices.Delete(misses, i, i+1)
	}
	if len(misses) >= maxMisses {
		if misses = slices.DeleteFunc(misses, (*miss).hasEnded); len(misses) >= maxMisses {
			misses = misses[1:]
		}
	}
	t.misses.Add(path, append(misses, m))
}

// MakeName runs as a directory or a link is made, and takes back the kernel's own search for that name. No other comes in between,
// so it tells who the maker is.
func (t *Table) MakeName(path uint64) (maker *Program) {
	if misses, _ := t.misses.Peek(path); len(misses) > 0 {
		last := misses[len(misses)-1]
		t.dropMisses(path, func(m *miss) bool { return m == last && !m.isRepeated })
		return last.program
	}
	return nil
}

// Descend runs before a process finds or writes a file. Each search for a directory above
// it, by the process or its script, becomes one for the file, unless it has before.
func (t *Table) Descend(process Process, path uint64, above []uint64) {
	for _, directory := range above {
		t.dropMisses(directory, (*miss).hasEnded)
		misses, _ := t.misses.Peek(directory)
		for _, m := range misses {
			p, searcher := t.searcher(process), m.program
			if searcher.descended[path] >= m.at || p != searcher && p.script() != searcher {
				continue
			}
			if searcher.descended == nil || len(searcher.descended) >= MaxRecords {
				searcher.descended = map[uint64]int64{}
			}
			searcher.descended[path] = m.at
			t.addMiss(path, &miss{program: searcher, at: m.at})
		}
	}
}

func (m *miss) hasEnded() bool {
	return m.program.info.Stamp == gone || m.program.table.searcher(m.program.process) != m.program
}

// IsMissed reports whether a program may still take a path to have no file.
func (t *Table) IsMissed(path uint64) bool { return t.misses.Contains(path) }

// Find records that a process has looked a path up, and found a file.
func (t *Table) Find(process Process, path uint64) {
	p, now := t.searcher(process), t.now()
	t.dropMisses(path, func(m *miss) bool {
		if m.program == p && m.foundAt == 0 {
			t.touchMisses(path)
			m.foundAt = now
			return false
		}
		return m.program == p && m.knowsBetter(now) || m.hasEnded()
	})
}

// Fill records that p has given a path a file, as those that it works for expect.
func (p *Program) Fill(path uint64) {
	for ; p != nil; p = p.parent {
		p.table.dropMisses(path, func(m *miss) bool { return m.program == p })
	}
}

// Remove runs before p takes a file from a path, as a linker does to make it anew. That alone is how a trigger is used, and stands.
func (p *Program) Remove(path uint64) {
	misses, _ := p.table.misses.Peek(path)
	for _, m := range misses {
		if m.program == p {
			p.table.touchMisses(path)
			m.standsAt = m.at
		}
	}
}

// TakeFrom is Take for a file that p has moved aside. That tells nothing of one which came after its search.
func (p *Program) TakeFrom(from, to Target) {
	misses, _ := p.table.misses.Peek(from.Path)
	if from.Theirs == 0 || !slices.ContainsFunc(misses, func(m *miss) bool { return m.program == p && from.Arrived > m.standsAt }) {
		p.Take(to)
	}
}

// Create runs before p writes over the target. If p found no file there, or one whose command
// it is did, as in `[ -e f ] || cp template f` and in make, it is stale on what has come since.
// A search outweighs what the searcher's ancestors have read, as a read of its own would.
func (p *Program) Create(t Target) {
	misses, _ := p.table.misses.Peek(t.Path)
	binds := func(m *miss) bool {
		if t.Arrived <= cmp.Or(m.standsAt, m.at) || m.program != p && (m.foundAt != 0 || !p.isCommandOf(m.program)) {
			return false
		}
		informant, _ := p.informantBelow(m.program.parent, t)
		return informant == nil && !m.program.hasCommandRead(t)
	}
	if t.Theirs != 0 && slices.ContainsFunc(misses, binds) {
		p.put(t, Record{})
	}
	p.Fill(t.Path)
}

// hasCommandRead reports whether p is a shell, one of whose commands has read what the target now holds.
func (p *Program) hasCommandRead(t Target) bool {
	return p.info.IsShell && slices.ContainsFunc(p.readingsOf(t).both(), func(old reading) bool {
		return old.isCurrent(t) && old.reader.isCommandOf(p)
	})
}

// isCommandOf reports whether q is a shell above p, or started p's script as a part of its own job.
func (p *Program) isCommandOf(q *Program) bool {
	if script := p.script(); script.parent == q && script.isInJobOf(q) {
		return true
	}
	for p != nil && p != q {
		p = p.parent
	}
	return p != nil && p.info.IsShell
}

func (t *Table) dropMisses(path uint64, drops func(*miss) bool) {
	if misses, missed := t.misses.Peek(path); missed {
		left := slices.DeleteFunc(misses, drops)
		if len(left) < len(misses) {
			t.touchMisses(path)
		}
		if len(left) > 0 {
			t.misses.Add(path, left)
		} else {
			t.misses.Remove(path)
		}
	}
}
