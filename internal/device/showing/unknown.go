package showing

import (
	"fmt"
	"strings"
	"syscall"
	"time"

	"vouch/internal/device/names"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Names are unknown until the servers have listed them to this index, and again from when that is doubted until it has caught up.
// A new device is no exception, since one that has lost everything looks the same.
// Applications wait for them while that may help, and then get an error.

const (
	// connectPatience is how long after its start a client counts as about to connect.
	connectPatience = 5 * time.Second
	// welcomePatience is the same after a Welcome, which comes just before it counts as connected.
	welcomePatience = time.Second
	lookAgain       = 20 * time.Millisecond
	rebuildPatience = 30 * time.Second
)

var errUnknown = fmt.Errorf("only the servers know what is here: %w", syscall.EIO)

// NamesUnknown takes nil for the list of folders.
func (g *Gate) NamesUnknown(f *tree.Folder) bool {
	if f == nil {
		return !g.Welcomed && (g.Core.InDoubt() || !g.wasEverWelcomed())
	}
	return (f.Member || f.Rebuilding && !g.Welcomed) && (f.Unlisted || f.Rebuilding && !g.Rebuilder.KnowsNames(f))
}

func (g *Gate) wasEverWelcomed() bool {
	return len(g.Core.Folders()) > 0 || g.Index.Get(g.Table.Key()) != nil
}

// Welcome hears that the servers have listed this device's folders.
func (g *Gate) Welcome() {
	if g.Welcomed, g.lastWelcome = true, time.Now(); !g.wasEverWelcomed() {
		g.Index.Put(g.Table.Key(), tree.Present)
	}
}

// AwaitNames holds an application's call while the servers may soon say what a
// folder holds, or it is being changed out of order. The core is locked, and is unlocked meanwhile.
func (g *Gate) AwaitNames(f *tree.Folder) {
	for g.Core.Context().Err() == nil && (g.NamesUnknown(f) && g.mayLearnSoon(f) || g.isOutOfOrder(f)) {
		g.Core.AwaitChange(lookAgain)
	}
}

func (g *Gate) mayLearnSoon(f *tree.Folder) bool {
	return g.MayHearSoon(g.Rebuilder.LastProgress()) ||
		f != nil && f.Unlisted && (g.MayHearSoon(g.lastWelcome) || time.Since(g.lastWelcome) < welcomePatience)
}

func (g *Gate) MayHearSoon(since time.Time) bool {
	return time.Since(g.Opened) < connectPatience || g.Core.Connected() && time.Since(since) < rebuildPatience
}

// KnownFolder returns the folder that has a name, or why there is none.
func (g *Gate) KnownFolder(name string) (*tree.Folder, error) {
	g.AwaitNames(nil)
	if err := g.checkRecorded(tree.Spot{Name: name}); err != nil {
		return nil, err
	}
	f := tree.FolderOf(g.Core, name)
	switch {
	case f == nil && g.NamesUnknown(nil):
		return nil, errUnknown
	case f == nil:
		return nil, syscall.ENOENT
	}
	return f, nil
}

// Find is find for a path that a person or an application named.
func (g *Gate) Find(name string) (tree.File, error) {
	if top, _, _ := strings.Cut(strings.TrimLeft(name, "/"), "/"); top != "" {
		f, err := g.KnownFolder(top)
		if err != nil {
			return tree.File{}, err
		}
		g.AwaitNames(f)
	}
	return names.Walk(g.Core, name, g.KnownAt)
}

// KnownAt returns the entry that has a place, or why there is none.
func (g *Gate) KnownAt(f *tree.Folder, place *wire.Place) (tree.File, error) {
	if err := g.CheckKnown(f, tree.SpotOf(f, place)); err != nil {
		return tree.File{}, err
	}
	if e := g.Core.At(f, place); e.Entry != nil {
		return e, nil
	}
	return tree.File{}, syscall.ENOENT
}

// CheckKnown fails if what shows at a spot could be wrong.
func (g *Gate) CheckKnown(f *tree.Folder, s tree.Spot) error {
	if g.NamesUnknown(f) {
		return errUnknown
	}
	return g.checkRecorded(s)
}

// IsOffline reports whether a folder can take in no bytes for now. A rebuild takes every file to be on demand, and a first list shows every name.
func (g *Gate) IsOffline(f *tree.Folder) bool {
	return !f.Rebuilding && !f.Unlisted && (!g.Core.Connected() || !f.Member || !g.TakesArrivals(f))
}

// isOutOfOrder reports whether a folder, which may be nil, could show a change without an earlier one.
func (g *Gate) isOutOfOrder(f *tree.Folder) bool {
	return g.refollowings > 0 || g.snapshots[f] > 0 && g.Core.Connected() && time.Since(g.Rebuilder.LastProgress()) < rebuildPatience
}

// FollowAgain returns the job, to be run unlocked, of taking up all that is behind. Lookups wait until it is done.
func (g *Gate) FollowAgain() (job func()) {
	keys := g.Backlog.Keys()
	g.refollowings++
	return func() {
		tree.InChunks(g.Core, keys, g.Core.Revisit)
		g.Core.Locked(func() {
			g.refollowings--
			g.Core.Announce()
		})
	}
}

// CountSnapshot takes 1 as a snapshot begins, and -1 as it ends.
func (g *Gate) CountSnapshot(f *tree.Folder, change int) { g.snapshots[f] += change }
