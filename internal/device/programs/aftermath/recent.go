package aftermath

import (
	"slices"

	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
)

// What a job saved after a held file may be its marker. If the hold comes late, those saves have been made already.

// leastRecent are kept, and all since the first that may yet be held.
const leastRecent = 256

// Save is one that a program has made.
type Save struct {
	Key    tree.Key
	Inode  uint64
	Writer *seen.Program
	// Mark is nil unless the save may be a marker.
	Mark func(reason string, holds bool)
}

// NoteSave takes each one.
func (w *Watch) NoteSave(s Save) {
	for w.recent = append(w.recent, s); len(w.recent) > leastRecent && !w.mayYetBeHeld(w.recent[0]); w.recent = w.recent[1:] {
		w.recent[0] = Save{}
	}
}

func (w *Watch) mayYetBeHeld(s Save) bool {
	return w.TurnOf(s.Key) != 0 || w.rows[s.Inode] != nil && !w.Core.Connected()
}

// Since returns who last saved an inode, if that was recent, and the possible markers that anybody has saved since.
func (w *Watch) Since(inode uint64) (writer *seen.Program, markers []Save) {
	for _, s := range slices.Backward(w.recent) {
		if s.Inode == inode {
			return s.Writer, markers
		} else if s.Mark != nil {
			markers = append(markers, s)
		}
	}
	return nil, nil
}
