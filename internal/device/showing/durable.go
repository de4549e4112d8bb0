package showing

import (
	"time"

	"vouch/internal/device/content"
	"vouch/internal/device/rounds"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A power cut must not take back an arrival that a program has met. The first call to meet one syncs it, and later ones find that done.

const (
	maxDurableWait = time.Second
	// maxNamesWait is for calls that keep their directory locked, and so keep the kernel from hearing of the next arrival.
	maxNamesWait = 50 * time.Millisecond
)

// mayBeTakenBack reports an arrival that is not yet durable.
func (g *Gate) mayBeTakenBack(e tree.File) bool {
	if !e.Exists() || e.Saved == nil || e.Saved.CtimeNs != 0 {
		return false
	}
	t := g.Rounds.Get(e.Saved.Version)
	return g.isUnsynced(tree.SpotOf(e.Folder, e.Place)) || e.Saved.Fresh && (t == nil || !t.Synced)
}

func (g *Gate) isUnsynced(s tree.Spot) bool {
	_, changed := g.changedIn[s]
	return changed
}

// AwaitsLook reports whether a look at an entry is to sync it. That of a file
// that is still coming, would not spare the open its own. That of a large one would stall a listing.
func (g *Gate) AwaitsLook(e tree.File) bool {
	return g.mayBeTakenBack(e) && !e.Saved.Coming && (e.Saved.Partial || e.Saved.Content.GetSize() <= wire.BlockSize)
}

// MakeNamesDurable runs last in a call that has found what is at a spot.
func (g *Gate) MakeNamesDurable(s tree.Spot, found ...tree.File) {
	if len(found) > 0 || g.isUnsynced(s) {
		g.makeDurable(maxNamesWait, &g.overdue.ofNames, found...)
	}
}

// makeDurable syncs the index and some entries' bytes, with the core unlocked. A disk that is slow or failing keeps no program from its answer.
func (g *Gate) makeDurable(patience time.Duration, overdue *int, entries ...tree.File) {
	if g.halted || *overdue > 0 || g.Core.IsClosed() {
		return
	}
	var fresh []*rounds.Tracked
	var versions []*content.Version
	for _, e := range entries {
		if e.Kind != wire.Kind_FILE {
			continue
		}
		if version, err := g.Core.Open(e.Key); err == nil {
			versions = append(versions, version)
		}
		if t := g.Rounds.Get(e.Saved.Version); t != nil {
			fresh = append(fresh, t)
		}
	}
	if len(fresh) == 1 && len(versions) == 1 {
		for _, t := range g.Rounds.Along(fresh[0]) {
			fresh, versions = append(fresh, t), append(versions, t.Version.Retain())
		}
	}
	var err error
	round, done := g.beginSync(), make(chan struct{})
	g.Core.Spawn(func() {
		defer close(done)
		g.Core.Locked(func() {}) // The index must have the caller's transaction first.
		err = rounds.Together(func() error { return g.Store.Sync(versions...) }, g.Index.Sync)
		for _, version := range versions {
			version.Close()
		}
	})
	isDone := false
	g.Core.Unlocked(func() {
		select {
		case <-done:
			isDone = true
		case <-time.After(patience):
		}
	})
	if isDone && err == nil { // Otherwise the next round meets the same failure.
		g.noteDurable(round)
		for _, t := range fresh {
			t.Synced = true
		}
	} else if !isDone {
		*overdue++
		g.Core.Spawn(func() {
			<-done
			g.Core.Locked(func() { *overdue-- })
		})
	}
}

// NoteOpen runs as a file is opened for reading. It may unlock the core meanwhile.
func (g *Gate) NoteOpen(e tree.File) {
	if g.mayBeTakenBack(e) {
		g.makeDurable(maxDurableWait, &g.overdue.ofFiles, e)
	}
}

// NoteLook is the same for a look at its attributes.
func (g *Gate) NoteLook(e tree.File) {
	if g.AwaitsLook(e) {
		g.NoteOpen(e)
	}
}
