package files

import (
	"bytes"
	"slices"
)

// A save follows what its writer last saw. Only a stale view (views.go) makes that differ from what the name shows.

// parentFor returns the parent of a save by op, or nil if its writer started from
// what e shows. The first of the writers that has a view decides; failing that, whether e
// has changed since the temporary file was born. A stale writer's next save follows this one.
func (c *Core) parentFor(e *file, op []byte, born uint64, writers ...Process) []byte {
	for _, p := range writers {
		switch w := c.viewers[p].of(e.key); {
		case w == nil:
		case !w.stale:
			c.noteView(p, e.key)
			return nil
		case c.liveViewer(p) != nil:
			c.noteName(p, e)
			c.promise(c.viewers[p], e.key, op)
			return w.parent()
		}
	}
	c.noteView(writers[0], e.key)
	var parent []byte
	for _, change := range slices.Backward(c.switches) {
		if born == 0 || change.clock < born {
			break
		}
		if change.key == e.key {
			parent = noRevision // Not what it replaced, which may be a later save that became a conflict copy.
		}
	}
	if v := c.viewers[writers[0]]; parent != nil && v != nil {
		c.setView(v, e.key, parent)
		c.promise(v, e.key, op)
	}
	return parent
}

// parentForReplaced is parentFor a file that lost its name to a revision while it was open. The save
// has an entry of its own by now, and its writer's next save under the old name follows it.
func (c *Core) parentForReplaced(n *node, replaced *orphan, p Process, whole bool) []byte {
	named := key{n.folder, replaced.entry}
	stale := c.viewers[p].of(named).parent()
	if stale == nil {
		return replaced.parent
	}
	if c.promised[c.entryOf(n).key] = (promisedView{c.viewers[p], named, n.work.Op}); whole {
		return stale // It may be continuing a conflict copy already.
	}
	return replaced.parent
}

// promise moves a stale view on to op, if and when that is really queued.
func (c *Core) promise(v *viewer, k key, op []byte) {
	c.promised[k] = promisedView{v, k, op}
}

type promisedView struct {
	viewer *viewer
	of     key
	op     []byte
}

// keepPromise is called as each content op is queued.
func (c *Core) keepPromise(k key, op []byte) {
	if promised, ok := c.promised[k]; ok && bytes.Equal(promised.op, op) {
		if promised.viewer.of(promised.of).parent() != nil {
			c.setView(promised.viewer, promised.of, op)
		}
		delete(c.promised, k)
	}
}

func (e *file) setStaleParent(parent []byte) {
	if parent != nil {
		e.Unsent.Parent = parent
	}
}
