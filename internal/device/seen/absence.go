package seen

import "slices"

// A program that looked for a file and found none has known that path: what it then creates there
// may not replace a file that has arrived since. One that looks again, and finds the file, knows better.

const (
	// maxMissedPaths is how many paths are remembered to have been found absent, and maxMisses by how many programs each.
	maxMissedPaths = 32768
	maxMisses      = 16
)

// miss is a program's last search for a path that had no file.
type miss struct {
	program *Program
	at      int64
	found   bool // It has found the file once since. That may be the first step of the call that overwrites it.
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
	p := t.searcher(process)
	misses, _ := t.misses.Get(path)
	misses = slices.DeleteFunc(misses, func(m *miss) bool { return m.program == p })
	if len(misses) >= maxMisses {
		if misses = slices.DeleteFunc(misses, (*miss).hasEnded); len(misses) >= maxMisses {
			misses = misses[1:]
		}
	}
	t.misses.Add(path, append(misses, &miss{program: p, at: t.now()}))
}

func (m *miss) hasEnded() bool {
	return m.program.info.Stamp == gone || m.program.table.searcher(m.program.process) != m.program
}

// IsMissed reports whether a program may still take a path to have no file.
func (t *Table) IsMissed(path uint64) bool { return t.misses.Contains(path) }

// Find records that a process has looked a path up, and found a file.
func (t *Table) Find(process Process, path uint64) {
	p := t.searcher(process)
	t.dropMisses(path, func(m *miss) bool {
		foundBefore := m.found
		m.found = m.found || m.program == p
		return m.program == p && foundBefore || m.hasEnded()
	})
}

// Fill records that p has given a path a file, as those that it works for expect.
func (p *Program) Fill(path uint64) {
	for ; p != nil; p = p.parent {
		p.table.dropMisses(path, func(m *miss) bool { return m.program == p })
	}
}

// Create runs before p writes over the target. If p found no file there, or a shell that it works
// for did, as in `[ -e f ] || cp template f`, it is stale on what has come since.
// A search outweighs what the searcher's ancestors have read, as a read of its own would.
func (p *Program) Create(t Target) {
	misses, _ := p.table.misses.Peek(t.Path)
	binds := func(m *miss) bool {
		if t.Arrived <= m.at || m.program != p && (m.found || !p.worksForShell(m.program)) {
			return false
		}
		informant, _ := p.informantBelow(m.program.parent, t)
		return informant == nil
	}
	if t.Theirs != 0 && slices.ContainsFunc(misses, binds) {
		p.put(t, Record{})
	}
	p.Fill(t.Path)
}

func (p *Program) worksForShell(shell *Program) bool {
	for p != nil && p != shell {
		p = p.parent
	}
	return p != nil && p.info.IsShell
}

func (t *Table) dropMisses(path uint64, drops func(*miss) bool) {
	if misses, missed := t.misses.Peek(path); missed {
		if misses = slices.DeleteFunc(misses, drops); len(misses) > 0 {
			t.misses.Add(path, misses)
		} else {
			t.misses.Remove(path)
		}
	}
}
