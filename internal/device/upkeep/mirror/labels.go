package mirror

import (
	"cmp"
	"path"
	"strconv"
	"time"

	"vouch/internal/device/tree"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// labelDir says which folder each name under files/ is, so that this outlasts the index.
// A label is a symbolic link to the folder's id. Without one, a rebuild goes by the name.
const labelDir = "folders"

// Label records a folder's present name.
func (m *Mirror) Label(f *tree.Folder) { m.label(f.Name, f.Id) }

func (m *Mirror) label(name string, id uint64) bool {
	if m.labelOf(name) == id {
		return true
	}
	link := path.Join(labelDir, name)
	_, _ = m.disk.Mkdir(labelDir, 0o700), m.disk.Remove(link) // If either mattered, the next step fails.
	return m.disk.Symlink(strconv.FormatUint(id, 10), link) == nil
}

// labelOf is zero if there is none.
func (m *Mirror) labelOf(name string) uint64 {
	target, _ := m.disk.Readlink(path.Join(labelDir, name))
	id, _ := strconv.ParseUint(target, 10, 64)
	return id
}

// Reclaim moves the plain copies that await a rebuild to the names that their folders have now.
// They all step aside first, since folders may have exchanged names.
func (m *Mirror) Reclaim(grants []*wire.Grant) {
	names := map[uint64]string{}
	for _, grant := range grants {
		if name := grant.GetFolder().GetName(); grant.Permission != wire.Permission_NONE && wire.CheckName([]byte(name)) == nil {
			names[grant.Folder.Id] = name
		}
	}
	for _, f := range m.core.Folders() {
		if !f.Rebuilding {
			delete(names, f.Id)
		}
	}
	if len(names) == 0 {
		return
	}
	m.moveMisnamed(names, func(id uint64) string { return "folder " + strconv.FormatUint(id, 10) })
	m.moveMisnamed(names, func(id uint64) string { return names[id] })
}

func (m *Mirror) moveMisnamed(names map[uint64]string, target func(id uint64) string) {
	copies, _ := m.disk.ReadDir(Dir) // What cannot be moved stays whole, and its folder is fetched again.
	for _, plain := range copies {
		id := m.labelOf(plain.Name())
		if names[id] == "" || names[id] == plain.Name() {
			continue
		}
		to := path.Join(Dir, target(id))
		if _, err := m.disk.Lstat(to); disk.IsAbsence(err) && m.label(target(id), id) && m.disk.SyncDir(labelDir) == nil {
			_, _ = m.disk.Rename(path.Join(Dir, plain.Name()), to), m.disk.SyncDir(Dir)
		}
	}
}

// NamedSince reports a folder that may have taken its name from another after some time.
func (m *Mirror) NamedSince(f *tree.Folder, at time.Time) bool {
	label, err := m.disk.Lstat(path.Join(labelDir, f.Name))
	return f.AddedNs > at.UnixNano() || len(m.core.Folders()) > 1 && err == nil && label.ModTime().After(at)
}

// HasForgotten reports whether Forgotten has any.
func (m *Mirror) HasForgotten() (bool, error) {
	names, err := m.Forgotten()
	return len(names) > 0, err
}

// Forgotten names the folders that files/ has something of, and that the index does not know. The core is not locked.
func (m *Mirror) Forgotten() (names []string, _ error) {
	copies, err := m.disk.ReadDir(Dir)
	if disk.IsAbsence(err) {
		return nil, nil
	}
	known, ids := map[string]bool{}, map[uint64]bool{}
	m.core.Locked(func() {
		for _, f := range m.core.Folders() {
			known[f.Name], ids[f.Id] = true, true
		}
	})
	for _, plain := range copies {
		if known[plain.Name()] || !plain.IsDir() || ids[m.labelOf(plain.Name())] {
			continue
		}
		within, unread := m.disk.ReadDir(path.Join(Dir, plain.Name()))
		if err = cmp.Or(err, unread); len(within) > 0 {
			names = append(names, plain.Name())
		}
	}
	return names, err
}
