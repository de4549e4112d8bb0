package files

import (
	"bytes"
	"encoding/binary"
	"time"
)

const (
	// maxViews is how many files one process is remembered to have read. An
	// editor has far fewer open; a search through a whole folder saves none.
	maxViews = 16384
	// A process that lives for lastingAge may outlive this client, so its views go in the index.
	lastingAge = time.Second
)

// viewer is a process, and what it has seen.
type viewer struct {
	process Process
	since   time.Time
	started uint64 // Tells it from a later process with its id, once stamped.
	stamped bool
	lasting bool

	// files holds nil while the process has seen what the name shows, and
	// otherwise the parent for its next save.
	files       map[key][]byte
	reread      *reread
	saving      key
	savingUntil time.Time
}

func (v *viewer) keyOf(k key) []byte { return viewTable.key(uint64(v.process), k.folder.slot, k.id) }

// noteView records that a process has read or saved what an entry shows.
func (c *Core) noteView(p Process, k key) {
	if p == 0 {
		return
	}
	v := c.viewers[p]
	if v == nil {
		if len(c.viewers) >= c.pruneAt {
			c.reviewViewers()
		}
		v = &viewer{process: p, since: time.Now(), files: map[key][]byte{}}
		if c.viewers[p] = v; !c.youngViewers {
			c.youngViewers = true
			c.attend.raise()
		}
	}
	if _, known := v.files[k]; !known && len(v.files) >= maxViews {
		for other, parent := range v.files {
			if parent == nil {
				delete(v.files, other)
				c.index.Delete(v.keyOf(other))
				v.files[k] = nil // Not in the index, or a search would write to it for every file.
				return
			}
		}
		return
	}
	c.setView(v, k, nil)
}

func (c *Core) setView(v *viewer, k key, parent []byte) {
	if v.files[k] = parent; v.lasting && c.viewers[v.process] == v {
		c.index.Put(v.keyOf(k), append(encodeCount(v.started), parent...))
	}
}

// reviewViewers forgets the processes that have ended, and stores the views of those that last.
func (c *Core) reviewViewers() {
	c.youngViewers = false
	for p := range c.viewers {
		switch v := c.liveViewer(p); {
		case v == nil || v.lasting:
		case time.Since(v.since) >= lastingAge || c.closed:
			v.lasting = true
			for k, parent := range v.files {
				c.setView(v, k, parent)
			}
		default:
			c.youngViewers = true
		}
	}
	c.pruneAt = 256 + 2*len(c.viewers)
}

// liveViewer returns a process's views, unless they were those of a dead namesake.
func (c *Core) liveViewer(p Process) *viewer {
	v := c.viewers[p]
	if v == nil {
		return nil
	}
	started, alive := c.cfg.Processes.Started(p)
	if !alive || v.stamped && v.started != started {
		c.forgetViewer(v)
		return nil
	}
	v.started, v.stamped = started, true
	return v
}

func (c *Core) forgetViewer(v *viewer) {
	if delete(c.viewers, v.process); v.lasting {
		for k := range v.files {
			c.index.Delete(v.keyOf(k))
		}
	}
}

// loadViewers brings back the views of the processes that are still running.
// An index that lost changes would make them all look stale, so it keeps none.
func (c *Core) loadViewers(trusted bool) {
	for k, value := range c.index.From(viewTable.key(), viewTable.key()) {
		p := Process(binary.BigEndian.Uint64(k[1:]))
		if c.viewers[p] == nil {
			c.viewers[p] = &viewer{process: p, started: decodeCount(value[:8]), stamped: true, lasting: true, files: map[key][]byte{}}
		}
		var parent []byte
		if len(value) > 8 {
			parent = bytes.Clone(value[8:])
		}
		c.viewers[p].files[key{c.folderInSlot(binary.BigEndian.Uint64(k[9:])), lastPart(k)}] = parent
	}
	for _, v := range c.viewers {
		if !trusted {
			c.forgetViewer(v)
		}
	}
	c.reviewViewers()
}
