// Package safe decides whether the servers hold what a device is about to drop.
//
// Servers that have gone back give old positions to new revisions, and an op that is sent again keeps its id.
// Only a revision's id together with the time of its commit proves that revision, and the log up to it.
//
// It sees values only: no disk, clock or network.
package safe

import (
	"cmp"
	"math"
	"slices"
)

// Position is a revision's place in a folder's log, its id and its time. The zero value is none.
type Position struct {
	Seq    uint64
	ID     string
	TimeNs int64 // Zero in a cursor that an earlier release stored.
}

// is reports whether both are one position of one history.
func (p Position) is(other Position) bool {
	return p.Seq == other.Seq && p.ID == other.ID && (p.TimeNs == other.TimeNs || p.TimeNs == 0 || other.TimeNs == 0)
}

// History says how the servers' log relates to the one that a device has followed.
type History int

const (
	// Unknown: nothing that was shown has the device's position.
	Unknown History = iota
	// Same: all that the device knows of is on the servers, or expired there in due course.
	Same
	// Diverged: the servers have lost some of it.
	Diverged
)

// Compare takes the device's position, the end of the servers' log, and, if it
// is at hand, the first revision that they retain from the device's position on.
func Compare(known, head, retained Position) History {
	switch {
	case known.Seq == 0, known.is(head), known.is(retained):
		return Same
	case known.Seq >= head.Seq, known.Seq == retained.Seq:
		return Diverged
	}
	return Unknown
}

// Contradicts is for a position that has expired. It reports whether a file's newest revision shows that
// the histories diverged: the device has passed its position, yet knows another as that file's newest, or none.
func Contradicts(known, newest Position, knownNewest string) bool {
	return newest.Seq <= known.Seq && newest.ID != knownNewest
}

// Fork is where a restore or a recovery went on with a log, by the last position that it kept.
type Fork struct{ ID, Seq uint64 }

// Parting takes the forks of two histories, oldest first. It returns the first position that they cannot share,
// or zero if no fork parts them.
func Parting(ours, theirs []Fork) (seq uint64) {
	for i, fork := range slices.Backward(ours) {
		if j := slices.IndexFunc(theirs, func(other Fork) bool { return other.ID == fork.ID }); j >= 0 {
			ours, theirs = ours[i+1:], theirs[j+1:]
			break
		}
	}
	for _, fork := range slices.Concat(ours, theirs) {
		seq = min(cmp.Or(seq, math.MaxUint64), fork.Seq+1)
	}
	return seq
}

// Revision is an id, and anything that tells its content from all other. The zero value is none.
type Revision struct{ ID, Content string }

// Holds reports whether the servers' answer for a revision's id covers what is stored here. The id
// alone is not enough: a move that was sent after a restore lands on whatever content they have.
func Holds(answer, local Revision) bool { return answer.ID != "" && answer == local }
