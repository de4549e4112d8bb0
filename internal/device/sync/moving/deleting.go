package moving

import (
	"bytes"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/timings"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A move may delete only what it has copied.

// Deleter is a program that removes a name.
type Deleter struct {
	Run     uint64
	Refills bool // It deletes a file in order to make it anew, as version control and tar do.
	Knows   bool // It has read or saved the file itself.
	Holds   bool // It has just what the file holds now.
	// WasGiven reports whether a path is on its command line.
	WasGiven func(path string) bool
	// GivenIn returns the names on its command line that are in a directory.
	GivenIn func(path string) []string
	// Mirrors returns the paths at which it may have taken a file for another's copy, without reading either.
	Mirrors func(path string) []string
}

func (d Deleter) isMoverOf(r record) bool { return r.Link.ByRename && d.Run != 0 && d.Run == r.Copier }

// hasMissed reports whether a colleague has changed a file since it was copied.
func hasMissed(copied, now version) bool {
	return now.Theirs != 0 && now.Theirs != copied.Theirs && (now.Sum != copied.Sum || now.Sum == 0)
}

// Remove runs before a program deletes an entry. It reports the end of a rename, whose copy has just the same bytes.
func (m Moves) Remove(e tree.File, deleter func() Deleter) (isMoved bool) {
	if m.isIdle() {
		return false
	} else if e.Agreed == nil {
		next, _ := m.in(m.Idle, e.Key)
		m.passOn(e, next)
		m.forget(e.Key)
		return false
	}
	by := deleter()
	r, found := m.in(m.Idle, e.Key)
	isRepeated := r.IsUncopied && r.Copied.Sum == m.versionOf(e).Sum // Whoever deletes it again means it.
	if found = found && m.isLive(e.Folder, r) && (by.isMoverOf(r) || m.stillHasCopy(r)); !found {
		m.forget(e.Key)
	}
	if e.IsDir() {
		if found {
			m.spareArrivals(e, 0, func(file tree.File, arrivedNs int64) bool { return m.isAddition(e, r, file, arrivedNs) })
		}
		if !r.Link.ByRename || !m.stillHasCopy(r) { // Its deletion has nothing to wait for.
			m.forget(e.Key)
		}
		return false
	}
	now := m.versionOf(e)
	twin := m.twinAt(by.Mirrors(m.Core.Path(e)), e)
	if !twin.Exists() && !found {
		twin = m.comparedWith(e, now)
	}
	if twin.Exists() && (!found || r.Copier != by.Run) {
		r, found = m.tie(e, twin, record{Copied: now, Copier: by.Run, BeganNs: m.Tick(), IsUnsent: true}), true
	}
	if !found || !r.Copied.mayEqual(now) || hasMissed(r.Copied, now) {
		twin := m.twinOf(e)
		if !twin.Exists() || twin.Kind != e.Kind || !m.versionOf(twin).mayEqual(now) {
			twin = m.savedElsewhere(e.Folder, now)
		}
		if !twin.Exists() {
			m.forget(e.Key)
			if found && (by.isMoverOf(r) || hasMissed(r.Copied, now) && !by.Holds && !by.Refills) || !isRepeated && m.isLeftOut(e, by) {
				m.put(m.Waiting, e.Key, record{IsUncopied: true, Copied: now})
			}
			return false
		}
		r = m.tie(e, twin, record{Copied: now, BeganNs: m.Tick()})
	}
	if r.RefillUntilNs = 0; !by.isMoverOf(r) && (by.Refills || by.Knows && by.Run != r.Copier) {
		r.RefillUntilNs = m.Tick() + int64(timings.Rendering)
	}
	copied := m.get(m.keyOf(r))
	if copied.Exists() && !m.review(e, copied, &r) {
		m.forget(e.Key)
		return false
	}
	if e.Alive() { // Otherwise nobody has seen two of them.
		m.sendIfDuplicate(copied, &r)
	}
	isSame := copied.Exists() && copied.Draft == nil && m.versionOf(copied).mayEqual(now)
	if isSame && copied.IsPrivate() && m.Core.Unqueue(e.Key) {
		m.forget(e.Key)
		return true
	} else if copied.Exists() && !r.IsUnsure {
		m.carry(e, copied, &r)
	}
	m.put(m.Waiting, e.Key, r)
	m.passOn(e, r)
	return isSame && by.isMoverOf(r) && m.versionOf(copied).isComparable(now)
}

// sendIfDuplicate gives an op to a copy that only replaced its equal. A colleague may have deleted or changed that meanwhile.
func (m Moves) sendIfDuplicate(copied tree.File, r *record) {
	if !r.IsUnsent || !copied.Exists() || copied.Agreed == nil || copied.IsDir() || !m.versionOf(copied).mayEqual(r.Copied) ||
		copied.Saved == nil || sumOf(copied.Saved.Content) != r.Copied.Sum {
		return
	}
	if ops := m.ops(copied.Key); ops.LastSave == 0 && copied.Unsent == nil {
		r.Link.ArrivedNs, r.After = 0, ops.Last
		m.Core.SendAgain(copied.Key)
	}
}

// stillHasCopy is false once a copy is gone, or has been made into a private file.
func (m Moves) stillHasCopy(r record) bool {
	e := m.get(m.keyOf(r))
	return e.Exists() && (e.IsDir() || m.fateOf(r) != Lost && (!e.IsPrivate() || m.versionOf(e).mayEqual(r.Copied)))
}

// twinOf returns what has an entry's path in the copy of a directory above it. Links and empty files are copied unread.
func (m Moves) twinOf(e tree.File) tree.File {
	parent := tree.Parent(m.Core, e)
	if parent.Entry == nil {
		return tree.File{}
	}
	var directory tree.File
	if r, found := m.in(m.Idle, parent.Key); found && m.isLive(e.Folder, r) {
		directory = m.get(m.keyOf(r))
	} else {
		directory = m.twinOf(parent)
	}
	if !directory.Exists() {
		return tree.File{}
	}
	return m.Core.Child(directory.Key, string(e.Place.Name))
}

// twinAt returns a file's equal in another folder, at the first of some paths that has one.
func (m Moves) twinAt(paths []string, e tree.File) tree.File {
	for _, path := range paths {
		if f := tree.FolderOf(m.Core, path); f == nil || f == e.Folder || m.Core.IsStopped(f) {
			continue
		}
		if twin, _ := m.Core.Lookup(path); twin.Exists() && twin.Kind == e.Kind && m.versionOf(twin).Sum != 0 && m.versionOf(twin).Sum == m.versionOf(e).Sum {
			return twin
		}
	}
	return tree.File{}
}

// isLeftOut reports a file with no copy, whose deleter is ending the move of a directory above it.
func (m Moves) isLeftOut(e tree.File, by Deleter) bool {
	arrived, isNewer := e.Saved.GetArrivedNs(), false
	for above := tree.Parent(m.Core, e); above.Entry != nil; above = tree.Parent(m.Core, above) {
		if r, found := m.in(m.Idle, above.Key); found && m.isLive(e.Folder, r) && m.stillHasCopy(r) {
			isNewer = isNewer || m.isAddition(above, r, e, arrived)
			// A program that stays may have given its move up, and an older file with no copy shows that.
			if by.isMoverOf(r) && (by.WasGiven(m.Core.Path(above)) || max(arrived, e.Ctime()) > r.BeganNs && m.isFresh(e.Folder, r)) {
				return true
			}
			isCopied := func(name string) bool { return m.Core.Child(m.keyOf(r), name).Exists() }
			if isNewer && slices.ContainsFunc(by.GivenIn(m.Core.Path(above)), isCopied) { // As by a wildcard.
				return true
			}
		}
		if isNewer && !above.IsRoot() && by.WasGiven(m.Core.Path(above)) {
			return true
		}
		arrived = max(arrived, above.Saved.GetArrivedNs())
	}
	return false
}

// isAddition reports a colleague's file that has come since the copying of a directory began.
// If only some of its files may have been copied, one that has been read here is no surprise.
func (m Moves) isAddition(directory tree.File, r record, e tree.File, arrivedNs int64) bool {
	if entry.VersionOf(e.Saved).Theirs == 0 || arrivedNs <= r.BeganNs {
		return false
	}
	return r.Link.ByRename || bytes.Equal(directory.Place.GetName(), m.get(m.keyOf(r)).GetPlace().GetName()) ||
		!slices.ContainsFunc(m.readsIn(e.Folder).latest(m.versionOf(e).Sum), func(r read) bool { return r.file == e.ID }) ||
		m.wasCopiedWhole(directory, r)
}

// wasCopiedWhole reports a directory none of whose first few older files lacks a copy.
func (m Moves) wasCopiedWhole(directory tree.File, r record) bool {
	var ids []uint64
	for id := range m.Core.Children(directory.Key) {
		if ids = append(ids, id); len(ids) == maxAlike {
			break
		}
	}
	for id := range m.Core.Leavers(directory.Key) {
		if ids = append(ids, id); len(ids) == 2*maxAlike {
			break
		}
	}
	return r.Link.Copy != wire.RootDirectory && !slices.ContainsFunc(ids, func(id uint64) bool {
		e := m.Core.Get(directory.Folder.Key(id))
		_, _, isCopied := m.recorded(e.Key)
		return !isCopied && m.versionOf(e).Size > 0 && e.Saved.GetArrivedNs() <= r.BeganNs
	})
}

// spareArrivals runs as a directory that was copied goes. It brings back what colleagues had added since the copying began.
func (m Moves) spareArrivals(directory tree.File, arrivedNs int64, isAddition func(tree.File, int64) bool) {
	for id := range m.Core.Leavers(directory.Key) {
		e := m.Core.Get(directory.Folder.Key(id))
		arrived := max(arrivedNs, e.Saved.GetArrivedNs())
		switch _, _, isCopied := m.recorded(e.Key); {
		case e.Exists():
		case e.IsDir():
			m.spareArrivals(e, arrived, isAddition)
		case !isCopied && isAddition(e, arrived):
			m.put(m.Waiting, e.Key, record{IsUncopied: true, Copied: m.versionOf(e)})
		}
	}
}
