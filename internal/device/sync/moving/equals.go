package moving

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A move onto an equal file need change nothing there. So a namesake with the same bytes counts as a deleted file's copy
// if programs here have lately compared the two, or have written it again, in either order. It is then sent as a save.

// isUnchanged reports a file that is as the servers have it.
func (m Moves) isUnchanged(e tree.File) bool {
	return e.Agreed != nil && e.Unsent == nil && e.Draft == nil && m.ops(e.Key).LastSave == 0
}

// wasRead reports whether a file has lately been opened with some content.
func (m Moves) wasRead(e tree.File, sum uint64) bool {
	return slices.ContainsFunc(m.readsIn(e.Folder).latest(sum), func(r read) bool { return r.file == e.ID && m.isRecent(r.atNs) })
}

// comparedWith returns such a namesake of a file that is being deleted, or none. Links are copied unread, and all empty files are alike.
func (m Moves) comparedWith(e tree.File, now version) tree.File {
	if e.Kind != wire.Kind_SYMLINK && (now.Size == 0 || !m.wasRead(e, now.Sum)) {
		return tree.File{}
	}
	for _, f := range m.Core.Folders() {
		if f == e.Folder || m.Core.IsStopped(f) {
			continue
		}
		for _, r := range slices.Backward(m.readsIn(f).latest(now.Sum)) {
			twin := m.Core.Get(f.Key(r.file))
			if m.isRecent(r.atNs) && twin.Exists() && twin.Agreed != nil && twin.Kind == e.Kind && bytes.Equal(twin.Place.Name, e.Place.Name) && m.versionOf(twin).Sum == now.Sum {
				return twin
			}
		}
	}
	return tree.File{}
}

// endsDetour reports a save that changed nothing, and whose namesake was read and then deleted with no copy.
func (m Moves) endsDetour(e tree.File, original tree.Key, r read, saved version) bool {
	_, _, hasRecord := m.recorded(original)
	return !hasRecord && !m.Core.Get(original).Exists() && r.name == xxh3.Hash(e.Place.Name) && saved.Size > 0 && r.Sum == saved.Sum && m.isUnchanged(e)
}
