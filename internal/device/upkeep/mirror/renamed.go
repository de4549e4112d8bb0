package mirror

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"vouch/internal/device/tree"
	"vouch/internal/disk"
)

// Renamed has the next round move a folder's plain copy from the name that it had.
func (m *Mirror) Renamed(f *tree.Folder, from string) {
	if m.shownAs[f] == "" {
		m.shownAs[f] = from
		m.mark(spot{folder: f, name: from}, false)
	}
	m.MarkAll(f)
}

// IsLeaving reports whether what files/ has under a name is a folder that has just been renamed.
func (m *Mirror) IsLeaving(name string) bool {
	return slices.Contains(slices.Collect(maps.Values(m.shownAs)), name)
}

func (m *Mirror) topOf(f *tree.Folder) string { return path.Join(Dir, cmp.Or(m.shownAs[f], f.Name)) }

func (s spot) isFormerName() bool { return s.directory == 0 && s.name != "" }

// leaving returns the chore for a folder's former name, which sorts before all others.
func (m *Mirror) leaving(s spot) chore {
	job := chore{spot: s, path: path.Join(Dir, s.name), to: m.topOf(s.folder)}
	for _, heir := range m.core.Folders() {
		switch {
		case m.topOf(heir) != job.path:
		case heir == s.folder || heir.Rebuilding:
			job.to = job.path
		default:
			m.MarkAll(heir)
		}
	}
	return job
}

// leave clears a former name. If the copy cannot be moved whole, it is linked anew.
func (m *Mirror) leave(job chore) error {
	if _, err := m.disk.Lstat(job.to); job.to == job.path || disk.IsAbsence(err) && m.disk.Rename(job.path, job.to) == nil {
		return nil
	}
	return m.clearPath(job.path, image{})
}

// formerOwner returns the folder whose plain copy has yet to leave a path, or zero. The core is not locked.
func (m *Mirror) formerOwner(shown string) (id uint64) {
	m.core.Locked(func() {
		for f, name := range m.shownAs {
			if strings.HasPrefix(shown, name+"/") {
				id = f.Id
			}
		}
	})
	return id
}
