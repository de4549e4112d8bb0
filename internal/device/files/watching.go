package files

import (
	"maps"
	"slices"

	"vouch/internal/device/watch"
	"vouch/internal/doubt"
	"vouch/internal/wire"
)

// watchers exists only while somebody watches.
type watchers struct {
	queues []*watch.Queue
	states map[key]watch.State // Of the entries that this transaction has saved, or found a path through.
}

// Watch adds every later change to a queue, until stop.
func (c *Core) Watch(queue *watch.Queue) (stop func()) {
	c.locked(func() {
		if c.watchers == nil {
			c.watchers = &watchers{states: map[key]watch.State{}}
		}
		c.watchers.queues = append(c.watchers.queues, queue)
	})
	return func() {
		c.locked(func() {
			w := c.watchers
			if w.queues = slices.DeleteFunc(w.queues, func(q *watch.Queue) bool { return q == queue }); len(w.queues) == 0 {
				c.watchers = nil
			}
		})
	}
}

func (w *watchers) endTransaction() {
	if w != nil && len(w.states) > 0 {
		w.states = map[key]watch.State{}
	}
}

// told returns an entry as the lines so far have left it.
func (c *Core) told(k key) watch.State {
	w := c.watchers
	state, known := w.states[k]
	if !known {
		state = watch.StateOf(c.peek(k))
		w.states[k] = state
	}
	return state
}

// toldPath is empty for a place that readers do not have, as in a directory that they were told has gone.
func (c *Core) toldPath(f *folder, place *wire.Place) string {
	path := ""
	for depth := 0; place != nil && depth <= 2*wire.MaxDepth; depth++ {
		if path = "/" + string(place.Name) + path; place.Directory == wire.RootDirectory {
			return f.Name + path
		}
		place = c.told(key{f, place.Directory}).Whereabouts()
	}
	return ""
}

// tellWatchers begins each save of an entry, so it sees every change, in the order in which they were made.
func (c *Core) tellWatchers(e *file) {
	if c.watchers == nil || e.isRoot() {
		return
	}
	before, after := c.told(e.key), watch.StateOf(e.Entry)
	verbs := watch.Between(before, after, e.Kind)
	if len(verbs) == 0 {
		c.watchers.states[e.key] = after
		return
	}
	from := c.toldPath(e.folder, before.Place)
	c.watchers.states[e.key] = after
	to := c.toldPath(e.folder, after.Place)
	for _, change := range watch.Lines(verbs, from, to, e.Kind) {
		c.tell(e, change)
		if change.Verb == watch.Mkdir && (before.Place != nil || before.Whereabouts() == nil) {
			c.tellContents(e, to)
		}
	}
}

// tellContents lists what a directory brings with it from outside the readers' list.
func (c *Core) tellContents(directory *file, path string) {
	children := c.children(directory.key)
	for _, id := range slices.Sorted(maps.Values(directory.folder.vacated[directory.id])) {
		if leaver := c.get(key{directory.folder, id}); leaver.Place.GetDirectory() != directory.id {
			children = append(children, leaver)
		}
	}
	for _, child := range children {
		if place := c.told(child.key).Place; place != nil && place.Directory == directory.id {
			change := watch.Arrival(path+"/"+string(place.Name), child.Kind)
			if c.tell(child, change); child.isDir() {
				c.tellContents(child, change.Path)
			}
		}
	}
}

func (c *Core) tell(e *file, change watch.Change) {
	if change.Device = watch.Author(e.Entry, change.Verb); change.Verb != watch.Delete {
		change.Doubt = doubt.Words(e.Doubt())
	}
	if len(c.queued[e.key]) > 0 { // An entry with ops does not follow the servers.
		change.Device = c.cfg.Device
		// The kernel may have yet to finish the program's call. A notice waits for that, and lines wait for notices.
		if n := c.byEntry[key{e.folder, e.Place.GetDirectory()}]; n != nil {
			c.cfg.Kernel.InvalidateName(n.id, ".")
		}
	}
	for _, queue := range c.watchers.queues {
		queue.Add(change)
	}
}

// passListing has an entry that is about to take another's place go on as that one, so that neither gets a line.
func (c *Core) passListing(survivor, e *file) {
	if c.watchers == nil {
		return
	}
	if c.told(survivor.key).Whereabouts() == nil {
		state := c.told(e.key)
		c.watchers.states[survivor.key] = state
		state.Succeeded = true
		c.watchers.states[e.key] = state
	}
}
