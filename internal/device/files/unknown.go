package files

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"

	"vouch/internal/device/content"
	"vouch/internal/wire"
)

// Between the loss of an index and catching up with the servers, a folder's names
// are unknown. Applications wait for them. When waiting would not help, files/ is
// the witness of what the device last showed: a name that it and the index agree
// on is answered as on any offline device, and any other is an error.

const (
	// connectPatience is how long after its start a client counts as about to connect.
	connectPatience = 5 * time.Second
	rebuildPatience = 30 * time.Second
)

var errUnknown = fmt.Errorf("the index was lost, and only the servers know about this name: %w", syscall.EIO)

// namesUnknown takes nil for the list of folders.
func (c *Core) namesUnknown(f *folder) bool {
	if f == nil {
		return !c.welcomed && c.inDoubt()
	}
	return f.Rebuilding && (f.Member || !c.welcomed) && c.index.Get(doubtTable.in(f)) == nil
}

// awaitNames holds an application's call while the servers may soon say what a
// folder holds. The core is locked, and is unlocked meanwhile.
func (c *Core) awaitNames(f *folder) {
	for c.ctx.Err() == nil && (c.mayBeBehind(f) && c.mayHearSoon(c.opened) || c.namesUnknown(f) && c.mayHearSoon(c.lastProgress)) {
		changed := c.nextChange()
		c.unlock()
		select {
		case <-changed:
		case <-time.After(settleTick):
		}
		c.mu.Lock()
	}
}

func (c *Core) mayHearSoon(since time.Time) bool {
	return time.Since(c.opened) < connectPatience || c.connected.Load() && time.Since(since) < rebuildPatience
}

// noteProgress keeps calls waiting through a rebuild of any size. The core is not locked.
func (c *Core) noteProgress() {
	c.locked(func() {
		if !c.rebuildFailed { // Doing the same again and again is none.
			c.lastProgress = time.Now()
		}
	})
}

// knownFolder returns the folder that has a name, or why there is none.
func (c *Core) knownFolder(name string) (*folder, error) {
	c.awaitNames(nil)
	if err := c.checkRecalled(spot{folderList, 0, name}); err != nil {
		return nil, err
	}
	f := c.folderNamed(name)
	switch {
	case f == nil && c.namesUnknown(nil):
		return nil, errUnknown
	case f == nil:
		return nil, syscall.ENOENT
	}
	return f, nil
}

// findKnown is find for a path that a person or an application named.
func (c *Core) findKnown(name string) (*file, error) {
	if top, _, _ := strings.Cut(strings.TrimLeft(name, "/"), "/"); top != "" {
		f, err := c.knownFolder(top)
		if err != nil {
			return nil, err
		}
		c.awaitNames(f)
	}
	return c.walk(name, c.knownAt)
}

// knownAt returns the entry that has a place, or why there is none.
func (c *Core) knownAt(f *folder, place *wire.Place) (*file, error) {
	if err := c.checkRecalled(spotOf(f, place)); err != nil {
		return nil, err
	}
	if !c.mayShow(f, place) {
		return nil, errUnknown
	}
	if c.namesUnknown(f) {
		c.noteAnswered(f, place)
	}
	if e := c.at(f, place); e != nil {
		return e, nil
	}
	return nil, syscall.ENOENT
}

// awaitListing is awaitNames for a listing, and fails one that would be short.
func (c *Core) awaitListing(directory Node, atStart bool) error {
	f := c.folderOf(directory)
	c.awaitNames(f)
	unknown := c.namesUnknown(f) && atStart
	if directory == Root {
		if unknown {
			return c.checkFolderList()
		}
		return c.checkRecalled(listingOf(folderList, 0))
	}
	e, err := c.directory(directory)
	if err == nil {
		err = c.checkRecalled(listingOf(f, e.id))
	}
	if err == nil && unknown {
		err = c.checkListing(e)
	}
	return err
}

func (c *Core) checkFolderList() error {
	items, err := c.cfg.Disk.ReadDir(filesDir)
	if err != nil || slices.ContainsFunc(items, func(item fs.DirEntry) bool { return c.folderNamed(item.Name()) == nil }) {
		return errUnknown
	}
	return nil
}

func (c *Core) checkListing(directory *file) error {
	f := directory.folder
	if !c.witnessesAll(f) {
		return errUnknown
	}
	shown := c.shownPath(spot{f, directory.id, "."})
	if shown == "" && directory.Remote == nil {
		return nil // It was made here since.
	}
	items, err := c.cfg.Disk.ReadDir(shown)
	if shown == "" || err != nil && (!isAbsence(err) || directory.Remote != nil) {
		return errUnknown
	}
	for _, item := range items {
		// The listing hands the kernel these names, which it may then change without a lookup.
		if place := placeIn(directory.id, item.Name()); c.mayShow(f, place) {
			c.noteAnswered(f, place)
		} else if c.at(f, place) == nil {
			return errUnknown
		}
	}
	return nil
}

// mayShow reports whether what the index has at a place, or lacks there, is known to be right.
func (c *Core) mayShow(f *folder, place *wire.Place) bool {
	return !c.namesUnknown(f) || c.wasAnswered(f, place) || c.witnessAgrees(f, place)
}

// noteAnswered keeps a name known, since files/ stands still while applications change it.
func (c *Core) noteAnswered(f *folder, place *wire.Place) {
	c.index.Put(answeredKey(f, place), present)
}

func answeredKey(f *folder, place *wire.Place) []byte {
	return append(doubtTable.in(f, place.Directory), place.Name...)
}

func (c *Core) wasAnswered(f *folder, place *wire.Place) bool {
	return c.index.Get(answeredKey(f, place)) != nil
}

func (c *Core) isLinkTo(info fs.FileInfo, body uint64) bool {
	stored, err := c.cfg.Disk.Lstat(content.Path(content.ID(body)))
	if err != nil {
		return false
	}
	a, _ := statOf(stored)
	b, _ := statOf(info)
	return a == b
}
