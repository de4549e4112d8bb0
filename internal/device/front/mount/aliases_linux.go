package mount

import (
	"hash/maphash"

	"vouch/internal/device/vfs"
)

// The kernel gives a directory only one path. So one that is reached by a former path gets an alias: its number,
// with the top bits standing for that path. The core sends no notices for an alias, so nothing in one is cached.

const nodeBits = 60

func nodeOf(id uint64) vfs.Node { return vfs.Node(id & (1<<nodeBits - 1)) }

func isAlias(id uint64) bool { return id>>nodeBits != 0 }

var aliasSeed = maphash.MakeSeed()

// numberIn returns the kernel's number for what has been found in a directory.
func numberIn(directory uint64, name string, found vfs.Attr) vfs.Node {
	path := directory >> nodeBits
	if !found.Mode.IsDir() {
		return found.Node
	} else if found.ByFormerName {
		path = maphash.Comparable(aliasSeed, notice{node: vfs.Node(directory), name: name})%14 + 1 // Paths that share one take turns at it.
	}
	return vfs.Node(path<<nodeBits) | found.Node
}

// changed follows a call that makes or removes a name. The kernel knows of that only by the path which the call took.
func (v *invalidator) changed(directory uint64, name string) {
	if isAlias(directory) {
		v.InvalidateName(nodeOf(directory), name)
		v.InvalidateNode(nodeOf(directory))
	}
}
