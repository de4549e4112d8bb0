// Package flagfile keeps a fact as the presence of an empty file, for when the index may be lost or cannot be written.
package flagfile

import (
	"os"

	"vouch/internal/disk"
)

// Marker is one such file. Its caller keeps calls apart.
type Marker struct {
	disk   disk.FS
	name   string
	holds  bool // For this run, whatever the disk has taken.
	exists bool // Or may.
}

// Load takes a marker to hold unless it is surely absent. surely reports that it is there.
func Load(fsys disk.FS, name string) (m Marker, surely bool) {
	_, err := fsys.Lstat(name)
	return Marker{fsys, name, !disk.IsAbsence(err), !disk.IsAbsence(err)}, err == nil
}

// Holds reports what was found, or last set.
func (m *Marker) Holds() bool { return m.holds }

// Set tries again at its next call if the disk refuses. Removing a marker works on a full disk too.
func (m *Marker) Set(on bool) {
	switch m.holds = on; {
	case on == m.exists:
	case on:
		m.exists = m.create() == nil
	default:
		err := m.disk.Remove(m.name)
		m.exists = err != nil && !disk.IsAbsence(err)
	}
}

// Assume has the marker hold at once, and returns what makes its file. That may be called at any time.
func (m *Marker) Assume() (create func() error) {
	m.holds, m.exists = true, true
	return m.create
}

func (m *Marker) create() error {
	file, err := m.disk.OpenFile(m.name, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		_ = file.Close() // It is empty.
	}
	return err
}
