package mount

import "vouch/internal/device/vfs"

// The kernel unmounts all beneath a name that it drops. So until the walker has had it move a directory, the names
// which that leaves and takes only expire, whatever else comes to them.

type move struct {
	directory vfs.Node
	name      notice
}

// DirectoryMoved implements vfs.Kernel.
func (v *invalidator) DirectoryMoved(directory, parent vfs.Node, name string) {
	n := notice{node: parent, name: name}
	v.expireBeforeMove(n)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.moves = append(v.moves, move{directory, n})
	v.unsettled[n]++
	v.signal()
}

func (v *invalidator) isUnsettled(name notice) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.unsettled[name] > 0
}

// expireBeforeMove spares a folder's name, since the kernel also drops one that it asks about and finds changed.
// Names within a folder cannot wait so: a marker would pass them.
func (v *invalidator) expireBeforeMove(name notice) {
	if name.node != vfs.Root {
		v.expire(name)
	}
}

func (v *invalidator) expire(name notice) {
	if name.mild = true; name.node != 0 {
		v.add(name)
		v.add(notice{node: name.node})
	}
}

func (v *invalidator) endMoves(moves []move) {
	v.mu.Lock()
	for _, m := range moves {
		if v.unsettled[m.name]--; v.unsettled[m.name] == 0 {
			delete(v.unsettled, m.name)
		}
	}
	v.mu.Unlock()
	for _, m := range moves {
		v.expire(m.name)
	}
}
