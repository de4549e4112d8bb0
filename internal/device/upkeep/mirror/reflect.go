package mirror

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/verdict"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// reflect makes one spot of files/ hold what it should.
func (m *Mirror) reflect(ctx context.Context, job chore) error {
	switch {
	case job.isFormerName():
		return m.leave(job)
	case job.want.id == 0:
		return m.clearPath(job.path, image{})
	case job.want.kind == wire.Kind_DIRECTORY:
		return m.reflectDirectory(ctx, job)
	case job.want.kind == wire.Kind_SYMLINK:
		target := string(job.want.content.GetLinkTarget())
		if found, err := m.disk.Readlink(job.path); err == nil && found == target {
			return nil
		}
		if err := m.clearPath(job.path, image{}); err != nil {
			return err
		}
		return m.healParent(job, m.disk.Symlink(target, job.path))
	}
	return m.reflectFile(job)
}

func (m *Mirror) reflectFile(job chore) error {
	body := content.Path(content.ID(job.want.body))
	err := m.disk.Link(body, job.path)
	var stored fs.FileInfo
	var bodyErr error
	if err != nil {
		if stored, bodyErr = m.disk.Lstat(body); disk.IsAbsence(bodyErr) {
			return m.rescueBody(job, body)
		} else if disk.IsAbsence(err) { // A repair may have made the body in between.
			err = m.disk.Link(body, job.path)
		}
	}
	if err == nil {
		m.noteRelinked(job)
		return m.dress(body, job.want.attributes)
	}
	// Whatever the link's error, an old one may be there, and must go before its body does.
	shown, shownErr := m.disk.Lstat(job.path)
	if bodyErr != nil || shownErr != nil {
		return m.healParent(job, errors.Join(err, bodyErr))
	}
	shownInode, _ := content.StatOf(shown)
	if storedInode, _ := content.StatOf(stored); shownInode != storedInode {
		if err := m.clearPath(job.path, job.want); err != nil {
			return err
		}
		if err := m.disk.Link(body, job.path); err != nil {
			return err
		}
	} else if stored.ModTime().UnixNano() == job.want.attributes.GetMtimeNs() && stored.Mode().Perm() == content.BodyMode(job.want.attributes) {
		return nil
	}
	return m.dress(body, job.want.attributes)
}

// rescueBody deals with a body that has gone from the store: its link may still have the bytes.
func (m *Mirror) rescueBody(job chore, body string) error {
	if same, err := m.Holds(job.path, job.want.content); err != nil {
		return err
	} else if same {
		return errors.Join(m.disk.Link(job.path, body), m.disk.SyncDir(path.Dir(body)))
	}
	m.core.Locked(func() {
		if e := m.core.Get(job.folder.Key(job.want.id)); e.Entry != nil && e.Saved.GetBody() == job.want.body && !e.Saved.Partial {
			m.core.NoteDamaged(e.Key, fs.ErrNotExist)
		}
	})
	if shared, err := m.store.IsLinked(job.path); !shared {
		return err
	}
	return m.disk.Remove(job.path) // It is an earlier save's, and must not outlive that body.
}

// noteRelinked counts a repair if a link that nothing here had disturbed was missing.
func (m *Mirror) noteRelinked(job chore) {
	if job.audit {
		m.core.Locked(func() {
			if !m.isChanging(job.spot) {
				m.core.NoteRelinked(mountPath(job.path))
			}
		})
	}
}

// dress gives a body its mode and time, for a person who recovers it by hand. Nothing reads them back.
func (m *Mirror) dress(body string, attributes *wire.Attributes) error {
	file, err := m.disk.OpenFile(body, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Chmod(content.BodyMode(attributes)), file.SetModTime(time.Unix(0, attributes.GetMtimeNs())), file.Close())
}

// healParent passes err on. If it says that a directory above has gone, the whole folder is compared.
func (m *Mirror) healParent(job chore, err error) error {
	if disk.IsAbsence(err) {
		m.core.Locked(func() {
			if _, coming := m.shownAt[job.folder.Key(job.directory)]; !coming {
				m.failed[spot{folder: job.folder}] = true
			}
		})
	}
	return err
}

func (m *Mirror) reflectDirectory(ctx context.Context, job chore) error {
	if job.directory == 0 {
		if err := m.disk.Mkdir(Dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	info, err := m.disk.Lstat(job.path)
	if err != nil && !disk.IsAbsence(err) {
		return err
	}
	if job.from != "" || err != nil || !info.IsDir() {
		if err := m.clearPath(job.path, image{}); err != nil {
			return err
		}
		if job.from == "" || m.disk.Rename(job.from, job.path) != nil {
			if err := m.disk.Mkdir(job.path, 0o755); err != nil {
				return m.healParent(job, err)
			}
			job.deep = job.deep || job.from != ""
		}
	}
	if !job.deep {
		return nil
	}
	return m.reflectBeneath(ctx, job)
}

// reflectBeneath compares every name in a directory, here and on the disk.
func (m *Mirror) reflectBeneath(ctx context.Context, job chore) error {
	found, err := m.disk.ReadDir(job.path)
	if err != nil {
		return err
	}
	names := make([]string, len(found))
	onDisk := make(map[string]bool, len(found))
	for i, item := range found {
		names[i], onDisk[item.Name()] = item.Name(), true
	}
	var ids []uint64
	m.core.Locked(func() { ids = slices.Collect(m.core.Children(job.folder.Key(job.want.id))) })
	tree.InChunks(m.core, ids, func(id uint64) {
		if e := m.core.Get(job.folder.Key(id)); e.Exists() && e.Place.Directory == job.want.id && !onDisk[string(e.Place.Name)] && imageOf(id, e.Entry).id != 0 {
			names = append(names, string(e.Place.Name))
		}
	})
	var failure error
	for _, name := range names {
		child := chore{spot: spot{job.folder, job.want.id, name}}
		m.core.Locked(func() {
			if m.isChanging(child.spot) {
				m.marked[child.spot], m.putOff = true, true // The next round does it, and knows of any move.
			} else {
				child = m.choreAt(child.spot, true)
			}
		})
		if child.audit = job.audit && !m.inRound[child.spot]; child.path != "" && ctx.Err() == nil {
			failure = cmp.Or(failure, m.reflect(ctx, child))
		}
	}
	m.putOff = m.putOff || ctx.Err() != nil
	return cmp.Or(failure, ctx.Err())
}

// clearPath removes whatever is at a path. A file that is not a link to a body
// was put there behind the mount, so unless it equals want, or what has just been replaced, it goes to quarantine.
func (m *Mirror) clearPath(name string, want image) error {
	info, err := m.disk.Lstat(name)
	if disk.IsAbsence(err) {
		return nil
	}
	if err != nil {
		return err
	}
	return m.clearFound(name, info, want)
}

func (m *Mirror) isMereCopy(name string, size uint64, want image) (is bool, _ error) {
	mayBeWanted, mayBeOld := want.id != 0 && size == want.content.GetSize(), false
	if m.core.Locked(func() { mayBeOld = len(m.toClear)+len(m.clearing) > 0 }); !mayBeWanted && !mayBeOld {
		return false, nil
	}
	manifest, err := m.store.Identify(name)
	if content.IsSealedOff(err) || err != nil && !mayBeWanted {
		return false, nil
	} else if err != nil {
		return false, err
	}
	k := entry.KeyOf(manifest.Content)
	m.core.Locked(func() { is = m.toClear[k] || m.clearing[k] })
	return is || mayBeWanted && entry.SameContent(manifest.Content, want.content), nil
}

func (m *Mirror) clearFound(name string, info fs.FileInfo, want image) error {
	if info.IsDir() {
		children, err := m.disk.ReadDir(name)
		for _, child := range children {
			err = errors.Join(err, m.clearPath(path.Join(name, child.Name()), image{}))
		}
		if err != nil {
			return err
		}
	}
	if _, links := content.StatOf(info); !info.Mode().IsRegular() || links > 1 {
		return m.disk.Remove(name)
	}
	if copied, err := m.isMereCopy(name, uint64(info.Size()), want); err != nil {
		return err
	} else if copied {
		// If a power cut brought it back after an edit, it would look like a stray.
		return errors.Join(m.disk.Remove(name), m.disk.SyncDir(path.Dir(name)))
	}
	shown, judged := mountPath(name), verdict.OfFound(verdict.Found{})
	if _, err := m.quarantine.In(m.formerOwner(shown)).Move(shown, string(judged)+": it was put on the disk behind the mount, so no write of it was recorded", name); err != nil {
		return err
	}
	m.core.Locked(func() { m.core.NoteStray(shown, want.id != 0) })
	return nil
}

// Holds reports whether a plain file has the given content. It needs no lock.
func (m *Mirror) Holds(name string, want *wire.Content) (bool, error) {
	manifest, err := m.store.Identify(name)
	if content.IsSealedOff(err) {
		return false, nil
	}
	return err == nil && entry.SameContent(manifest.Content, want), err
}
