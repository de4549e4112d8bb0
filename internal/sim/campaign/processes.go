package campaign

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// process is an id, which is never used again.
type process uint32

// processes is the machine's table of them.
type processes struct {
	hidden atomic.Bool // Nothing can be learnt of any, as when the client has no descriptor left.

	mu      sync.Mutex
	last    process
	parents map[process]process // Of the lasting ones, which outlive a client.
	briefs  map[process]bool
	runner  process
}

func newProcesses() *processes {
	return &processes{parents: map[process]process{}, briefs: map[process]bool{}}
}

// brief starts a process that does one thing, and has ended by the client's next start.
func (t *processes) brief() process {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last++
	t.briefs[t.last] = true
	return t.last
}

// routine starts a brief process that makes one file after another.
func (t *processes) routine() process {
	p := t.brief()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.runner = p
	return p
}

func (t *processes) isInRoutine(p process) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.runner == p && t.briefs[p]
}

// latest returns the brief process that started last, or a new one if that has ended.
func (t *processes) latest() process {
	t.mu.Lock()
	last, alive := t.last, t.briefs[t.last]
	t.mu.Unlock()
	if !alive {
		return t.brief()
	}
	return last
}

func (t *processes) endBrief() {
	t.mu.Lock()
	defer t.mu.Unlock()
	clear(t.briefs)
}

// start starts a process that lasts until exit. Its parent may be zero.
func (t *processes) start(parent process) process {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last++
	t.parents[t.last] = parent
	return t.last
}

func (t *processes) exit(ended ...process) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range ended {
		delete(t.parents, p)
	}
}

func (t *processes) describe(p process) (parent process, alive bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	parent, alive = t.parents[p]
	return parent, alive || t.briefs[p]
}

func (t *processes) lasting() []process {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(maps.Keys(t.parents))
}
