package files

import (
	"fmt"
	"strings"
	"syscall"
	"time"

	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/wipe"
	"vouch/internal/wire"
)

// Names are unknown until the servers have listed them to this index, and again from when that is doubted until it has caught up.
// A new device is no exception, since one that has lost everything looks the same.
// Applications wait for them while that may help, and then get an error.

const (
	// connectPatience is how long after its start a client counts as about to connect.
	connectPatience = 5 * time.Second
	// welcomePatience is the same after a folder is granted, which may be just before it counts as connected.
	welcomePatience = time.Second
	rebuildPatience = 30 * time.Second

	welcomedTable table = '+' // Has a row once the servers have listed no folders to this index.
)

var errUnknown = fmt.Errorf("only the servers know what is here: %w", syscall.EIO)

// namesUnknown takes nil for the list of folders.
func (c *Core) namesUnknown(f *folder) bool {
	if f == nil {
		return !c.welcomed && (c.inDoubt() || !c.wasEverWelcomed())
	}
	return (f.Member || f.Rebuilding && !c.welcomed) && (f.Unlisted || f.Rebuilding && !c.rebuilder.KnowsNames(f.shared()))
}

func (c *Core) wasEverWelcomed() bool {
	return len(c.all) > 0 || c.index.Get(welcomedTable.key()) != nil
}

func (c *Core) noteWelcome() {
	wipe.Recall(forWipe{forSpace{view{c}}}, c.now())
	if c.welcomed = true; !c.wasEverWelcomed() {
		c.index.Put(welcomedTable.key(), present)
	}
}

// AwaitNames does the waiting of a lookup in a directory.
func (c *Core) AwaitNames(directory Node) { c.locked(func() { c.awaitNames(c.folderOf(directory)) }) }

// awaitNames holds an application's call while the servers may soon say what a
// folder holds, or it is being changed out of order. The core is locked, and is unlocked meanwhile.
func (c *Core) awaitNames(f *folder) {
	for began := time.Now(); c.ctx.Err() == nil && (c.namesUnknown(f) && c.mayLearnSoon(f) || c.isOutOfOrder(f) && time.Since(began) < time.Minute); {
		changed := c.nextChange()
		c.unlock()
		select {
		case <-changed:
		case <-time.After(settleTick):
		}
		c.mu.Lock()
	}
}

func (c *Core) mayLearnSoon(f *folder) bool {
	return c.mayHearSoon(c.rebuilder.LastProgress()) ||
		f != nil && f.Unlisted && (c.mayHearSoon(time.Unix(0, f.AddedNs)) || time.Since(time.Unix(0, f.AddedNs)).Abs() < welcomePatience)
}

func (c *Core) mayHearSoon(since time.Time) bool {
	return time.Since(c.opened) < connectPatience || c.connected.Load() && time.Since(since) < rebuildPatience
}

// knownFolder returns the folder that has a name, or why there is none.
func (c *Core) knownFolder(name string) (*folder, error) {
	c.awaitNames(nil)
	if err := c.checkRecorded(spot{folderList, 0, name}); err != nil {
		return nil, err
	}
	f := c.folderNamed(name)
	switch {
	case f == nil && c.namesUnknown(nil):
		return nil, errUnknown
	case f == nil || f.Forgotten:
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
	return c.walk(name, func(f *folder, place *wire.Place) (*file, error) {
		c.listing.AwaitName(f.shared(), place)
		return c.knownAt(f, place)
	})
}

// knownAt returns the entry that has a place, or why there is none.
func (c *Core) knownAt(f *folder, place *wire.Place) (*file, error) {
	if err := c.checkKnown(f, spotOf(f, place)); err != nil {
		return nil, err
	}
	if e := c.at(f, place); e != nil {
		return e, nil
	} else if !c.listing.IsAbsent(f.shared(), place) {
		return nil, errUnknown
	}
	return nil, syscall.ENOENT
}

// askFor returns the entry that has a name in a sparse folder, once that is known. The core may be unlocked meanwhile.
func (c *Core) askFor(directory Node, name string) tree.File {
	if parent, err := c.directory(directory); err == nil {
		return c.listing.AwaitName(parent.folder.shared(), placeIn(parent.id, name))
	}
	return tree.File{}
}

func (c *Core) checkKnown(f *folder, s spot) error {
	if c.namesUnknown(f) {
		return errUnknown
	}
	return c.checkRecorded(s)
}

// awaitListing is awaitNames for a listing, and fails one that could be wrong.
func (c *Core) awaitListing(directory Node) error {
	f := c.folderOf(directory)
	if c.awaitNames(f); directory == Root {
		return c.checkKnown(nil, listingOf(folderList, 0))
	}
	e, err := c.directory(directory)
	if err != nil {
		return err
	} else if !c.listing.AwaitList(e.shared()) {
		return errUnknown
	}
	return c.checkKnown(f, listingOf(f, e.id))
}

// awaitNamesToMove is for a rename. A directory that it replaces must be empty, and one that leaves sync takes all its files along.
func (c *Core) awaitNamesToMove(from Node, fromName string, to Node, toName string) error {
	c.listing.AwaitEmptiness(c.askFor(to, toName))
	if e := c.askFor(from, fromName); e.Entry != nil && e.IsDir() {
		if parent, place, err := c.target(to, toName); err == nil && parent.folder.shared() == e.Folder && c.rules.LeavesSync(e, place) && !c.listing.AwaitTree(e) {
			return errUnknown
		}
	}
	return nil
}
