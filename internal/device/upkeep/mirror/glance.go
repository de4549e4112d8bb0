package mirror

import (
	"errors"
	"path"

	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
)

// maxGlances is how many opened files wait to have their links checked. The scrub finds the rest.
const maxGlances = 256

// Opened has the next round check that files/ still links to what an application
// is reading. Reads do not go through that link, so they would never notice.
func (m *Mirror) Opened(e tree.File) {
	if saved := e.Saved; len(m.glances) < maxGlances && !saved.GetPartial() && !saved.GetFresh() && !e.Folder.Rebuilding {
		m.glances[e.Key] = saved.GetBody()
		m.core.WantRound()
	}
}

// Glance runs in a round, and looks cheaply for links and folders that were removed or replaced behind the mount.
func (m *Mirror) Glance() {
	var bodies map[tree.Key]uint64
	tops := map[*tree.Folder]string{}
	m.core.Locked(func() {
		if len(m.glances) > 0 {
			bodies, m.glances = m.glances, map[tree.Key]uint64{}
		}
		for _, f := range m.core.Folders() {
			if top := (spot{folder: f}); !f.Rebuilding && !m.failed[top] && !m.marked[top] {
				tops[f] = path.Join(Dir, f.Name, m.sample(f))
			}
		}
		m.sampled = true
	})
	for f, top := range tops {
		if _, err := m.disk.Lstat(top); disk.IsAbsence(err) {
			m.core.Locked(func() {
				m.core.Notify(f.Name, "its plain copy under files/ went missing, and is being put back. Nothing was deleted anywhere else")
				m.Audit(f)
			})
		}
	}
	for k, body := range bodies {
		info, err := m.disk.Lstat(content.Path(content.ID(body)))
		if err != nil {
			continue // Reading it has noticed that.
		}
		m.core.Locked(func() {
			e := m.core.Get(k)
			if _, links := content.StatOf(info); links < 2 {
				m.relink(e, body)
			}
			if e.Exists() && e.Saved.GetBody() == body && !e.Saved.Fresh && uint64(info.Size()) > e.Saved.Content.GetSize() {
				m.core.NoteDamaged(e.Key, errors.New("it has grown beneath the mount"))
			}
		})
	}
}

func (m *Mirror) relink(e tree.File, body uint64) {
	if !e.Exists() || e.Saved.GetBody() != body || e.Saved.Partial {
		return
	}
	s := spotOf(e.Folder, e.Place)
	if !m.isChanging(s) && len(m.shownAt) == 0 && m.err == nil {
		m.audits[s] = true
		m.mark(s, false)
	}
}

// sample names, once for each start, something that should be in a folder under
// files/. It shows one that was emptied while the client was stopped.
func (m *Mirror) sample(f *tree.Folder) string {
	if m.sampled {
		return ""
	}
	for id := range m.core.Children(f.Root()) {
		if e := m.core.Get(f.Key(id)); imageOf(id, e.Entry).id != 0 && !m.isChanging(spotOf(f, e.Place)) {
			return string(e.Place.Name)
		}
		break
	}
	return ""
}
