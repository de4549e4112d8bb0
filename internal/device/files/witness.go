package files

import (
	"os"
	"slices"

	"vouch/internal/disk"
)

// After the loss of an index, files/ can testify to what the device showed only if it was
// keeping up. The index cannot say whether it was, so two empty files do. Each is removed
// when it stops being true, which works on a full disk too.
type witness struct {
	current  marker // What is linked under files/ is what was last shown.
	complete marker // And nothing was shown without its bytes, which leaves no link.
}

type marker struct {
	disk   disk.FS
	name   string
	exists bool // Or may.
}

func (c *Core) loadWitness() {
	found := func(name string) (marker, bool) {
		_, err := c.cfg.Disk.Lstat(name)
		return marker{c.cfg.Disk, name, !isAbsence(err)}, err == nil
	}
	var current, complete bool
	c.witness.current, current = found("files.current")
	c.witness.complete, complete = found("files.complete")
	if !c.inDoubt() {
		return
	}
	// files/ stands still during a rebuild, so what it is worth now is for this index alone to remember.
	if current {
		c.index.Put(witnessKey(c.witness.current), present)
	}
	if current && complete {
		c.index.Put(witnessKey(c.witness.complete), present)
	}
	c.witness.current.set(false)
}

func witnessKey(m marker) []byte { return append(witnessTable.key(), m.name...) }

// testifies reports whether a marker was there when the index was lost.
func (c *Core) testifies(m marker) bool { return c.index.Get(witnessKey(m)) != nil }

// vouchForMirror ends each round. keptUp says that it left files/ as the index was at its start.
func (c *Core) vouchForMirror(keptUp bool) {
	onDemand := func(f *folder) bool { return c.index.Get(evictedTable.in(f)) != nil }
	current := keptUp && !c.inDoubt() && len(c.failedMarks) == 0
	c.witness.current.set(current)
	c.witness.complete.set(current && !c.starved() && !slices.ContainsFunc(c.all, onDemand))
}

// set tries again at its next call if the disk refuses.
func (m *marker) set(on bool) {
	switch {
	case on == m.exists:
	case on:
		if file, err := m.disk.OpenFile(m.name, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			m.exists, _ = true, file.Close()
		}
	default:
		err := m.disk.Remove(m.name)
		m.exists = err != nil && !isAbsence(err)
	}
}
