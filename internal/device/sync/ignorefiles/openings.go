package ignorefiles

import (
	"maps"
	"slices"

	"vouch/internal/device/tree"
)

// Whoever opens a file that waits for rules may turn out to have opened an ignored one.

// maxOpenings is how many wait for one file of rules. Any more count as if those ignored them.
const maxOpenings = 1 << 16

// opening is that of a file by some program.
type opening struct {
	file tree.Key
	by   any
}

// opened is what a file's fate goes by, since it may be gone when that is known.
type opened struct {
	paths  []string
	ifKept func()
}

// NoteOpening takes a file that waits. ifKept runs if the rules would have kept it, before they judge any other.
func (b *Book) NoteOpening(e tree.File, by any, ifKept func()) {
	r := b.unreadAbove(e)
	if b.openings[r] == nil {
		b.openings[r] = map[opening]opened{}
	}
	if len(b.openings[r]) == maxOpenings {
		ifKept()
		return
	}
	b.openings[r][opening{e.Key, by}] = opened{append(b.originsOf(e, e.Place), b.core.PathWithin(e.Folder, e.Place)), ifKept}
}

// reviewOpenings ends those whose rules are there.
func (b *Book) reviewOpenings() {
	maps.DeleteFunc(b.openings, func(r *rulesFile, openings map[opening]opened) bool {
		if r != nil && b.isUnread(r) {
			return false
		}
		for o, file := range openings {
			if slices.ContainsFunc(file.paths, func(path string) bool { return b.MayKeep(o.file.Folder, path) }) {
				file.ifKept()
			}
		}
		return true
	})
}
