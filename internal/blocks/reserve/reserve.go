// Package reserve shares the last of a block server's disk among folders. It does no I/O.
//
// Within the reserve, a folder may store only while what it has taken there is less than a
// quarter of what is left. So whoever is filling the disk stops first, whatever its size was
// before, and n such folders leave 4/(4+n) of the reserve to the rest.
package reserve

import (
	"slices"
	"sync"
)

const shareOfRest = 4

// Disk is a disk's size, and how much more it can take before it is full.
type Disk struct{ Total, Room int64 }

// reserve is a twentieth of a disk, and more of a small one, where a block is a large share.
func (d Disk) reserve() int64 { return max(d.Total/20, min(d.Total/8, 1<<30)) }

// Ledger is what each folder has taken since the disk entered its reserve. It is safe for concurrent use.
// A restart forgets it, which costs a fifth of what is left.
type Ledger struct {
	mu      sync.Mutex
	writing int64 // Taken, and perhaps not yet missing from the disk's room.
	taken   map[uint64]int64
}

// left returns the room once the writes under way are done.
func (l *Ledger) left(d Disk) (room int64, inReserve bool) {
	room = d.Room - l.writing
	if inReserve = room < d.reserve(); !inReserve {
		l.taken = nil
	}
	return room, inReserve
}

func stopped(taken, room int64) bool { return taken > 0 && taken >= room/shareOfRest }

// Take reports whether a folder may store a block. If so, call Done when the write has ended.
func (l *Ledger) Take(d Disk, folder uint64, bytes int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if room, inReserve := l.left(d); inReserve {
		if stopped(l.taken[folder], room) {
			return false
		}
		if l.taken == nil {
			l.taken = map[uint64]int64{}
		}
		l.taken[folder] += bytes
	}
	l.writing += bytes
	return true
}

// Spares reports whether so many more bytes would leave the reserve whole.
func (l *Ledger) Spares(d Disk, bytes int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.spares(d, bytes)
}

func (l *Ledger) spares(d Disk, bytes int64) bool { return d.Room-l.writing-bytes >= d.reserve() }

// TakeSpare is Take for a copy that its block can do without, which gets none of the reserve.
func (l *Ledger) TakeSpare(d Disk, bytes int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	fits := l.spares(d, bytes)
	if fits {
		l.writing += bytes
	}
	return fits
}

// Done ends writes that Take or TakeSpare allowed.
func (l *Ledger) Done(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing -= bytes
}

// State says whether the disk is in its reserve, and which folders Take would refuse.
func (l *Ledger) State(d Disk) (inReserve bool, folders []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	room, inReserve := l.left(d)
	for folder, taken := range l.taken {
		if stopped(taken, room) {
			folders = append(folders, folder)
		}
	}
	slices.Sort(folders)
	return inReserve, folders
}
