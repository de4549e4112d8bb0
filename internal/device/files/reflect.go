package files

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"
	"time"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/verdict"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// isSealedOff reports whether an error from Identify will last. Any other is no evidence against the file.
func isSealedOff(err error) bool { return disk.IsAbsence(err) || errors.Is(err, fs.ErrPermission) }

// holds reports whether a plain file has the given content.
func (c *Core) holds(name string, want *wire.Content) (bool, error) {
	manifest, err := c.store.Identify(name)
	if isSealedOff(err) {
		return false, nil
	}
	return err == nil && entry.SameContent(manifest.Content, want), err
}

// reflect makes one spot of files/ hold what it should.
func (c *Core) reflect(job chore) error {
	switch {
	case job.want.id == 0:
		return c.clearPath(job.path, image{})
	case job.want.kind == wire.Kind_DIRECTORY:
		return c.reflectDirectory(job)
	case job.want.kind == wire.Kind_SYMLINK:
		target := string(job.want.content.GetLinkTarget())
		if found, err := c.cfg.Disk.Readlink(job.path); err == nil && found == target {
			return nil
		}
		if err := c.clearPath(job.path, image{}); err != nil {
			return err
		}
		return c.healParent(job, c.cfg.Disk.Symlink(target, job.path))
	}
	return c.reflectFile(job)
}

func (c *Core) reflectFile(job chore) error {
	body := content.Path(content.ID(job.want.body))
	err := c.cfg.Disk.Link(body, job.path)
	var stored fs.FileInfo
	var bodyErr error
	if err != nil {
		if stored, bodyErr = c.cfg.Disk.Lstat(body); disk.IsAbsence(bodyErr) {
			return c.rescueBody(job, body)
		} else if disk.IsAbsence(err) { // A repair may have made the body in between.
			err = c.cfg.Disk.Link(body, job.path)
		}
	}
	if err == nil {
		c.noteRelinked(job)
		return c.dress(body, job.want.attributes)
	}
	// Whatever the link's error, an old one may be there, and must go before its body does.
	shown, shownErr := c.cfg.Disk.Lstat(job.path)
	if bodyErr != nil || shownErr != nil {
		return c.healParent(job, errors.Join(err, bodyErr))
	}
	shownInode, _ := content.StatOf(shown)
	if storedInode, _ := content.StatOf(stored); shownInode != storedInode {
		if err := c.clearPath(job.path, job.want); err != nil {
			return err
		}
		if err := c.cfg.Disk.Link(body, job.path); err != nil {
			return err
		}
	} else if stored.ModTime().UnixNano() == job.want.attributes.GetMtimeNs() && stored.Mode().Perm() == content.BodyMode(job.want.attributes) {
		return nil
	}
	return c.dress(body, job.want.attributes)
}

// rescueBody deals with a body that has gone from the store: its link may still have the bytes.
func (c *Core) rescueBody(job chore, body string) error {
	if same, err := c.holds(job.path, job.want.content); err != nil {
		return err
	} else if same {
		return errors.Join(c.cfg.Disk.Link(job.path, body), c.cfg.Disk.SyncDir(path.Dir(body)))
	}
	c.locked(func() {
		if e := c.get(key{job.folder, job.want.id}); e != nil && e.Saved.GetBody() == job.want.body && !e.Saved.Partial {
			c.noteDamaged(e, fs.ErrNotExist)
		}
	})
	if shared, err := c.isLinked(job.path); !shared {
		return err
	}
	return c.cfg.Disk.Remove(job.path) // It is an earlier save's, and must not outlive that body.
}

// isLinked reports whether a regular file has another name.
func (c *Core) isLinked(name string) (bool, error) {
	info, err := c.cfg.Disk.Lstat(name)
	if disk.IsAbsence(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	_, links := content.StatOf(info)
	return info.Mode().IsRegular() && links > 1, nil
}

// noteRelinked counts a repair if a link that nothing here had disturbed was missing.
func (c *Core) noteRelinked(job chore) {
	if job.audit {
		c.locked(func() {
			if _, changing := c.marked[job.spot]; !changing {
				c.repaired++
				c.noteMissing(job.path)
			}
		})
	}
}

// dress gives a body its mode and time, for a person who recovers it by hand. Nothing reads them back.
func (c *Core) dress(body string, attributes *wire.Attributes) error {
	file, err := c.cfg.Disk.OpenFile(body, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Chmod(content.BodyMode(attributes)), file.SetModTime(time.Unix(0, attributes.GetMtimeNs())), file.Close())
}

// healParent passes err on. If it says that a directory above has gone, the whole folder is compared.
func (c *Core) healParent(job chore, err error) error {
	if disk.IsAbsence(err) {
		c.locked(func() {
			if _, coming := c.shownAt[key{job.folder, job.directory}]; !coming {
				c.failedMarks[spot{folder: job.folder}] = true
			}
		})
	}
	return err
}

func (c *Core) reflectDirectory(job chore) error {
	if job.directory == 0 {
		if err := c.cfg.Disk.Mkdir(filesDir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	info, err := c.cfg.Disk.Lstat(job.path)
	if err != nil && !disk.IsAbsence(err) {
		return err
	}
	if job.from != "" || err != nil || !info.IsDir() {
		if err := c.clearPath(job.path, image{}); err != nil {
			return err
		}
		if job.from == "" || c.cfg.Disk.Rename(job.from, job.path) != nil {
			if err := c.cfg.Disk.Mkdir(job.path, 0o755); err != nil {
				return c.healParent(job, err)
			}
			job.deep = job.deep || job.from != ""
		}
	}
	if !job.deep {
		return nil
	}
	return c.reflectBeneath(job)
}

// reflectBeneath compares every name in a directory, here and on the disk.
func (c *Core) reflectBeneath(job chore) error {
	found, err := c.cfg.Disk.ReadDir(job.path)
	if err != nil {
		return err
	}
	names := make([]string, len(found))
	onDisk := make(map[string]bool, len(found))
	for i, item := range found {
		names[i], onDisk[item.Name()] = item.Name(), true
	}
	var ids []uint64
	c.locked(func() { ids = c.lastParts(nameTable.in(job.folder, job.want.id)) })
	inChunks(c, ids, func(id uint64) {
		if e := c.get(key{job.folder, id}); e.exists() && e.Place.Directory == job.want.id && !onDisk[string(e.Place.Name)] && imageOf(id, e.Entry).id != 0 {
			names = append(names, string(e.Place.Name))
		}
	})
	var failure error
	for _, name := range names {
		child := chore{spot: spot{job.folder, job.want.id, name}}
		c.locked(func() {
			if _, changing := c.marked[child.spot]; changing {
				c.marked[child.spot], c.putOff = true, true // The next round does it, and knows of any move.
			} else {
				child = c.choreAt(child.spot, true)
			}
		})
		if child.audit = job.audit && !c.inRound[child.spot]; child.path != "" && c.ctx.Err() == nil {
			failure = cmp.Or(failure, c.reflect(child))
		}
	}
	c.putOff = c.putOff || c.ctx.Err() != nil
	return cmp.Or(failure, c.ctx.Err())
}

// clearPath removes whatever is at a path. A file that is not a link to a body
// was put there behind the mount, so unless it equals want, or what has just been replaced, it goes to quarantine.
func (c *Core) clearPath(name string, want image) error {
	info, err := c.cfg.Disk.Lstat(name)
	if disk.IsAbsence(err) {
		return nil
	}
	if err != nil {
		return err
	}
	return c.clearFound(name, info, want)
}

func (c *Core) isMereCopy(name string, size uint64, want image) (is bool, _ error) {
	mayBeWanted, mayBeOld := want.id != 0 && size == want.content.GetSize(), false
	if c.locked(func() { mayBeOld = len(c.toClear)+len(c.clearing) > 0 }); !mayBeWanted && !mayBeOld {
		return false, nil
	}
	manifest, err := c.store.Identify(name)
	if isSealedOff(err) || err != nil && !mayBeWanted {
		return false, nil
	} else if err != nil {
		return false, err
	}
	k := entry.KeyOf(manifest.Content)
	c.locked(func() { is = c.toClear[k] || c.clearing[k] })
	return is || mayBeWanted && entry.SameContent(manifest.Content, want.content), nil
}

func (c *Core) clearFound(name string, info fs.FileInfo, want image) error {
	if info.IsDir() {
		children, err := c.cfg.Disk.ReadDir(name)
		for _, child := range children {
			err = errors.Join(err, c.clearPath(path.Join(name, child.Name()), image{}))
		}
		if err != nil {
			return err
		}
	}
	if _, links := content.StatOf(info); !info.Mode().IsRegular() || links > 1 {
		return c.cfg.Disk.Remove(name)
	}
	if copied, err := c.isMereCopy(name, uint64(info.Size()), want); err != nil {
		return err
	} else if copied {
		// If a power cut brought it back after an edit, it would look like a stray.
		return errors.Join(c.cfg.Disk.Remove(name), c.cfg.Disk.SyncDir(path.Dir(name)))
	}
	shown, judged := strings.TrimPrefix(name, filesDir+"/"), verdict.OfFound(verdict.Found{})
	if _, err := c.quarantine.Move(shown, string(judged)+": it was put on the disk behind the mount, so no write of it was recorded", name); err != nil {
		return err
	}
	c.locked(func() {
		if c.strays++; want.id != 0 {
			c.repaired++
		}
		c.noteIncident(shown, judged)
	})
	return nil
}
