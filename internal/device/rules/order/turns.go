// Package order keeps cause before effect on a device. It sees values only: no disk, network, clock or lock.
//
// Sending: a folder's changes are committed in the order in which they were made. One that is not an op yet,
// because it waits to be judged or to settle, keeps its turn, and nothing made after it leaves meanwhile.
//
// Receiving: a name shows each revision as soon as that is known, whether or not its bytes are here.
// The last whole revision is kept until they are, so that going offline takes no file away.
package order

import "slices"

// opsInTurn is how many positions a turn has: one change can make several ops, as for a file with hard links.
const opsInTurn = 1 << 8

// After returns a turn that follows every position up to last. A turn is its own first position.
func After(last uint64) uint64 { return last - last%opsInTurn + opsInTurn }

// Waiting is the turns of a folder's changes that are not ops yet. The zero turn is none.
type Waiting struct {
	turns []uint64 // Sorted. One that is held twice is there twice.
}

// Hold keeps a turn until Release.
func (w *Waiting) Hold(turn uint64) {
	if turn != 0 {
		i, _ := slices.BinarySearch(w.turns, turn)
		w.turns = slices.Insert(w.turns, i, turn)
	}
}

// Release undoes one Hold.
func (w *Waiting) Release(turn uint64) {
	switch i, held := slices.BinarySearch(w.turns, turn); {
	case held && i == 0: // Most leave in order.
		w.turns = w.turns[1:]
	case held:
		w.turns = slices.Delete(w.turns, i, i+1)
	}
}

// Blocks reports whether the op at a position must wait for a change that was made no later.
func (w *Waiting) Blocks(position uint64) bool { return len(w.turns) > 0 && w.turns[0] <= position }

// IsEmpty reports that no turn is kept.
func (w *Waiting) IsEmpty() bool { return len(w.turns) == 0 }

// Follows reports whether a change that was made after a turn waits too.
func (w *Waiting) Follows(turn uint64) bool {
	return len(w.turns) > 0 && w.turns[len(w.turns)-1] > turn
}
