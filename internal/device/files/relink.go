package files

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"syscall"

	"vouch/internal/device/anchor"
	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/index"
	"vouch/internal/device/patient"
	"vouch/internal/disk"
)

// If the store is emptied, its bodies get their names back from files/. Left to reads
// and the mirror, each would be fetched again, and its link taken for a stray.

// noBody stands for one that nothing needs any more.
const noBody = 0

// relinker holds, by its plain file, each body that is to be linked back. Until that
// is done, as on a full disk, files/ stands still and no save is given up.
type relinker struct {
	lostBodies map[string]uint64 // Changed under both roundMu and the core's lock.
	lacking    lacking

	anchor *anchor.Anchor
}

// recoverStore runs during recovery, with the core locked.
func (c *Core) recoverStore() error {
	if c.loadLacking(); c.anchor.Found != "" {
		return nil
	}
	stored, err := c.store.Inodes()
	if err != nil && !disk.IsAbsence(err) {
		return err
	}
	missing := c.missingBodies(stored)
	found, err := c.findPlainCopies(missing, stored)
	if err != nil {
		return err
	}
	c.noteLacking(missing, found)
	for name, body := range found {
		if body != noBody {
			c.noteMissing(name)
		}
	}
	if err = c.linkBack(found); errors.Is(err, syscall.ENOSPC) {
		c.lostBodies, err = found, nil
	} else if err == nil {
		_ = c.store.Redo() // As Open would have.
	}
	return err
}

// lostBody is a body that the store lacks.
type lostBody struct {
	image
	key     key
	settled bool // Nothing says that its plain file is out of date.
}

// missingBodies lists them by the name that each should have under files/.
func (c *Core) missingBodies(stored map[content.ID]uint64) map[string]lostBody {
	missing := map[string]lostBody{}
	for _, f := range c.all {
		for _, id := range c.lastParts(entryTable.in(f)) {
			e := c.peek(key{f, id})
			want := imageOf(id, e)
			if _, present := stored[content.ID(want.body)]; want.body != 0 && !present && e.Place != nil && !f.Rebuilding {
				_, changing := c.marked[spotOf(f, e.Place)]
				missing[c.shownPath(spotOf(f, e.Place))] = lostBody{want, key{f, id}, !changing}
			}
		}
	}
	return missing
}

// findPlainCopies hashes only the files that may have moved or changed, since every read is verified.
func (c *Core) findPlainCopies(missing map[string]lostBody, stored map[content.ID]uint64) (map[string]uint64, error) {
	found, taken := map[string]uint64{}, map[uint64]bool{}
	if len(missing) == 0 && len(stored) > 0 {
		return found, nil
	}
	for _, inode := range stored {
		taken[inode] = true
	}
	var unplaced []string
	err := c.eachPlainFile(filesDir, func(name string, info fs.FileInfo) {
		inode, _ := content.StatOf(info)
		if taken[inode] {
			return // Two bodies on one inode would be edited as if they were apart.
		}
		taken[inode] = true
		if want := missing[name]; want.settled && uint64(info.Size()) == want.content.GetSize() {
			found[name] = want.body
			delete(missing, name)
		} else {
			unplaced = append(unplaced, name)
		}
	})
	if err != nil {
		return nil, err
	}
	changing := map[string]bool{}
	for s := range c.marked {
		changing[c.shownPath(s)] = true
	}
	wanted := map[entry.ContentKey][]uint64{}
	for _, want := range missing {
		if k := entry.KeyOf(want.content); !slices.Contains(wanted[k], want.body) {
			wanted[k] = append(wanted[k], want.body)
		}
	}
	for _, name := range unplaced {
		manifest, err := c.store.Identify(name)
		if err != nil && !isSealedOff(err) {
			return nil, err
		}
		if k := entry.KeyOf(manifest.Content); err == nil && len(wanted[k]) > 0 {
			found[name], wanted[k] = wanted[k][0], wanted[k][1:]
		} else if changing[name] { // It had just been replaced or deleted, and its link had yet to follow.
			found[name] = noBody
		}
	}
	return found, nil
}

func (c *Core) eachPlainFile(name string, visit func(string, fs.FileInfo)) error {
	info, err := patient.Lstat(c.cfg.Disk, name)
	if info == nil || !info.IsDir() {
		if info != nil && info.Mode().IsRegular() {
			visit(name, info)
		}
		return err
	}
	children, err := c.cfg.Disk.ReadDir(name)
	for i := 0; i < len(children) && err == nil; i++ {
		err = c.eachPlainFile(path.Join(name, children[i].Name()), visit)
	}
	return err
}

func (c *Core) linkBack(found map[string]uint64) error {
	store := path.Dir(anchor.Name)
	if err := c.cfg.Disk.Mkdir(store, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// Those with no body go first: a start that follows a crash looks again only if some body is missing.
	for _, name := range slices.SortedFunc(maps.Keys(found), func(a, b string) int { return cmp.Compare(found[a], found[b]) }) {
		if err := c.linkBody(name, content.ID(found[name])); err != nil && !disk.IsAbsence(err) {
			return err
		}
	}
	if err := errors.Join(c.cfg.Disk.SyncDir(store), c.cfg.Disk.SyncDir(".")); err != nil {
		return err
	}
	c.advanceAnchor(true)
	return nil
}

func (c *Core) linkBody(name string, body content.ID) error {
	if body != noBody {
		if err := c.cfg.Disk.Link(name, content.Path(body)); !errors.Is(err, fs.ErrExist) {
			return err // Unless a read has fetched the body meanwhile.
		}
	}
	if linked, err := c.isLinked(name); linked || err != nil {
		return err
	}
	// As a leftover's link, the plain file is at least no stray.
	return c.cfg.Disk.Link(name, content.Path(c.store.NewID()))
}

// finishRelinking begins each round.
func (c *Core) finishRelinking() error {
	if len(c.lostBodies) == 0 {
		return nil
	}
	err := c.linkBack(c.lostBodies)
	c.locked(func() {
		if c.diskError = err; err == nil {
			c.lostBodies = nil
			c.outbox.Uploadable.Raise()
		}
	})
	return err
}

// advanceAnchor may make none while bodies are still to be linked back.
func (c *Core) advanceAnchor(mayCreate bool) {
	c.anchor.Advance(mayCreate, func() (index.Testimony, uint64) { return c.index.Testimony(), c.store.Reached() })
}
