package vfs

import "cmp"

// Stamp tells some bytes of a node from others, in any run of the client.
type Stamp struct {
	Inode uint64
	Size  int64
	State int64 // Its digest, or else its ctime.
}

// Stamp returns that of the node as it is described.
func (a Attr) Stamp() Stamp { return Stamp{a.Inode, a.Size, cmp.Or(a.Digest, a.Ctime.UnixNano())} }

// Bears reports whether the node has a stamp. One from its draft, or from the sixth release, has the ctime.
func (a Attr) Bears(s Stamp) bool {
	return s == a.Stamp() || s == Stamp{a.Inode, a.Size, a.Ctime.UnixNano()}
}

// Reopened is among the flags of an open file that an earlier client opened.
const Reopened = 1 << 30

// Heir is the calls by which one client leaves open files to the next. The last two come before sync starts.
type Heir interface {
	NodeAt(directory Node, name string) (Attr, bool)
	NameOf(Node) (directory Node, name string)
	KnowsOtherLineage(rebuilt Lineage) bool
	HoldOpenDrafts() (mayKeepLocks bool)
	Revive(number, directory Node, name string, lookups uint64, isSame func(now Attr, hasDraft bool) bool) bool
	Reopen(number Handle, node Node, opener Process, flags int) error
}
