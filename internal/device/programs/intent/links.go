package intent

import (
	"bytes"
	"slices"

	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// What is written through an ignored hard link changes the file's synced names too, and is held. An open
// does not say which name it came by, so the kernel may cache none of them, and the last lookup tells.

func isSynced(e tree.File) bool { return e.Agreed != nil }

// IsPartlyShared reports an entry whose inode has one name that the servers have, or soon will, and another that they may never get.
func (j *Judge) IsPartlyShared(k tree.Key) bool {
	n := j.core.InodeOf(k)
	if n == nil || countNames(n) < 2 {
		return false
	}
	entries := j.entriesOf(n)
	if slices.ContainsFunc(entries, tree.File.IsPrivate) {
		return j.isShared(n)
	}
	return slices.ContainsFunc(entries, isSynced) && slices.ContainsFunc(entries, func(e tree.File) bool { return !isSynced(e) })
}

// FindLink follows a lookup of a file with several names, and reports whether the next one matters too.
func (j *Judge) FindLink(p Process, k tree.Key) (isWatched bool) {
	if isWatched = j.IsPartlyShared(k); isWatched {
		j.lookedUpBy.Add(p, k)
	}
	return isWatched
}

// opensByIgnoredName includes a name that was an ignored file's when the program read it.
func (j *Judge) opensByIgnoredName(h *Handle) bool {
	if countNames(h.Inode) < 2 {
		return false
	}
	k, found := j.lookedUpBy.Peek(h.Opener)
	return found && j.core.InodeOf(k) == h.Inode && j.core.Get(k).IsPrivate() ||
		slices.ContainsFunc(j.entriesOf(h.Inode), func(e tree.File) bool { return j.savesPrivately(j.Program(h.Opener), e) })
}

// SharesPrivateInode reports whether an inode is an ignored file's, apart from one entry, and no synced file's.
// A name that says that it is on its way to another does not count: some programs rename by a link.
func (j *Judge) SharesPrivateInode(n Inode, except tree.Key) bool {
	entries := j.entriesOf(n)
	return !slices.ContainsFunc(entries, isSynced) && slices.ContainsFunc(entries, func(e tree.File) bool {
		return e.Key != except && e.IsPrivate() && !j.rules.Renaming(e, e.Place).OnItsWay()
	})
}

// LinksPrivately reports whether a new name for an inode stays here. A link that keeps a working name ends no save.
func (j *Judge) LinksPrivately(n Inode, to *wire.Place) bool {
	entries := j.entriesOf(n)
	return !slices.ContainsFunc(entries, isSynced) && slices.ContainsFunc(entries, func(e tree.File) bool {
		return e.IsPrivate() && (bytes.Equal(e.Place.Name, to.Name) || !j.rules.Renaming(e, to).OnItsWay())
	})
}

// UnlinkPrivate runs before a program removes an ignored name. If it has just linked that to the inode's only other, that was a rename.
func (j *Judge) UnlinkPrivate(p Process, e tree.File, n Inode) {
	for _, other := range j.entriesOf(n) {
		linker, linked := j.linkedBy.Peek(other.Key)
		if countNames(n) == 2 && other.ID != e.ID && linked && linker == j.Program(p) && !j.rules.Ignores(other, other.Place) && j.rules.Renaming(e, other.Place).Frees() {
			j.rules.FreeName(e.Folder, other.Place)
			j.core.SetIgnored(other.Key, false)
		}
	}
}
