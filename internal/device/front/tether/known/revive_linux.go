package known

import (
	"os"

	"vouch/internal/device/vfs"
)

func (f File) writes() bool { return f.Flags&(os.O_WRONLY|os.O_RDWR) != 0 }

// goOn reopens the files that can still be trusted. A writer may have lost a write unless the handover was seamless.
// If locks on bytes end, what they guarded ends too: that file, and all that its program writes, such as a database's log.
func goOn(files []File, seamless, keepsLocks bool, reopen func(File) bool) (lost map[vfs.Handle]bool) {
	lost = map[vfs.Handle]bool{}
	unguarded := map[vfs.Process]bool{}
	for _, locking := range []bool{true, false} {
		for _, f := range files {
			if f.LocksBytes == locking && (f.Lost || locking && !keepsLocks || f.writes() && (!seamless || unguarded[f.Opener]) || !reopen(f)) {
				lost[f.Handle], unguarded[f.Opener] = true, unguarded[f.Opener] || locking
			}
		}
	}
	return lost
}

// Revive gives a new core what the kernel still has, under the old numbers, except for open files whose bytes have changed.
// It returns the open files that are lost, and the nodes whose cached pages may be of other bytes. Any other node is stale, and the kernel unmounts what is mounted on it.
func Revive(core vfs.Heir, names []Name, files []File, seamless, keepsLocks bool) (lost map[vfs.Handle]bool, changed map[vfs.Node]bool) {
	byNode := make(map[vfs.Node]*Name, len(names))
	for i := range names {
		byNode[names[i].Node] = &names[i]
	}
	isOpen, changed := map[vfs.Node]bool{}, map[vfs.Node]bool{}
	for _, f := range files {
		isOpen[f.Node] = true
	}
	lives := map[vfs.Node]bool{vfs.Root: true}
	var revive func(vfs.Node) bool
	revive = func(node vfs.Node) bool {
		if _, tried := lives[node]; !tried && byNode[node] != nil {
			n := byNode[node]
			lives[node] = false // Records of different ages can make a circle.
			lives[node] = revive(n.Directory) && core.Revive(node, n.Directory, n.Name, n.Lookups, func(now vfs.Attr, hasDraft bool) bool {
				// A draft's change time is not stored. Only a crash can have taken writes from it.
				if !n.IsDir && !now.Bears(n.Stamp) && (!hasDraft || !seamless || now.Size != n.Stamp.Size) {
					changed[node] = true
				}
				return now.Inode == n.Stamp.Inode && (!changed[node] || !isOpen[node])
			})
		}
		return lives[node]
	}
	lost = goOn(files, seamless, keepsLocks, func(f File) bool {
		return revive(f.Node) && core.Reopen(f.Handle, f.Node, f.Opener, f.Flags&^(os.O_CREATE|os.O_EXCL|os.O_TRUNC)) == nil
	})
	hasLost := map[vfs.Node]bool{}
	for _, f := range files {
		hasLost[f.Node] = hasLost[f.Node] || lost[f.Handle]
	}
	for _, n := range names {
		if n.IsDir || !hasLost[n.Node] {
			revive(n.Node)
		}
	}
	return lost, changed
}
