package names

import (
	"bytes"
	"slices"

	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Misses is the last few places that had no entry. Each call about a new file asks again for its rules, its journals and its own name.
type Misses struct {
	last [8]miss // The latest comes first.
}

type miss struct {
	folder    *tree.Folder
	directory uint64
	name      []byte
}

func (m *Misses) find(f *tree.Folder, place *wire.Place) int {
	return slices.IndexFunc(m.last[:], func(s miss) bool {
		return s.directory == place.Directory && s.folder == f && bytes.Equal(s.name, place.Name)
	})
}

func (m *Misses) putFirst(i int, s miss) {
	copy(m.last[1:], m.last[:i])
	m.last[0] = s
}

// Has reports a place that is known to have none.
func (m *Misses) Has(f *tree.Folder, place *wire.Place) bool {
	i := m.find(f, place)
	if i >= 0 {
		m.putFirst(i, m.last[i])
	}
	return i >= 0
}

// Add takes one of which Has knew nothing.
func (m *Misses) Add(f *tree.Folder, place *wire.Place) {
	oldest := len(m.last) - 1
	m.putFirst(oldest, miss{f, place.Directory, append(m.last[oldest].name[:0], place.Name...)})
}

// Remove runs as a place gets an entry.
func (m *Misses) Remove(f *tree.Folder, place *wire.Place) {
	if i := m.find(f, place); i >= 0 {
		m.last[i].folder = nil
	}
}
