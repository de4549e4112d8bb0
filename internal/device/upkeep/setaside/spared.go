package setaside

import "vouch/internal/device/rules/entry"

// A command checks that a file is closed, and then removes it through the mount. Nobody ordered away what a program writes in between.

// Spare hears of such a check.
func (l *List) Spare(inode uint64, path string) {
	if l.spared == nil {
		l.spared = map[uint64]*entry.Aside{}
	}
	l.spared[inode] = &entry.Aside{Path: path, Reason: "replaced: a program opened it just as its conflict was resolved"}
}

// Spared returns, once, how to set aside that inode's draft, or nil.
func (l *List) Spared(inode uint64) *entry.Aside {
	defer delete(l.spared, inode)
	return l.spared[inode]
}
