package held

import (
	"slices"

	"vouch/internal/device/rules/finished"
)

// The verdicts on a save that comes of a held file.
var (
	Copied  = finished.Verdict{Outcome: finished.Doubtful, Reason: "it is a copy of a file that is held"}
	Derived = finished.Verdict{Outcome: finished.Doubtful, Reason: "it was made from a file that is held"}
)

// ByIgnoredName is the verdict on a save that was meant for an ignored file, and changed a synced one too.
var ByIgnoredName = finished.Verdict{Outcome: finished.Doubtful, Reason: "it was written through a hard link that is ignored"}

// Deleted is the verdict on a save that its own program removes at once, as a decompressor does when it fails.
var Deleted = finished.Verdict{Outcome: finished.Doubtful, Reason: "the program writing it tried to delete it"}

// LeftItsJournal is the reason to mark a database whose journal comes too late to hold it.
const LeftItsJournal = "it was copied in, and left before its SQLite journal came, without which it is not whole"

// Program is a process, and its place among others.
type Program struct {
	Line  []finished.ID // Itself, and then its nearest ancestors.
	Group finished.ID   // A shell at a prompt makes one for each command line.
	// IsVersionControl hands bytes on to its later runs, as a stash does.
	IsVersionControl bool `json:",omitempty"`
	Unstashes        bool `json:"-"` // Or may, since its verb is not known.
	// Copies is cp or mv. A reader that is one, and has written nothing here, has made a copy outside, which another may bring back.
	Copies bool `json:",omitempty"`
}

// worksWith reports programs that may hand bytes on: one and its ancestor, or two steps of one pipeline or script.
func (p Program) worksWith(other Program) bool {
	siblings := len(p.Line) > 1 && len(other.Line) > 1 && p.Line[1] == other.Line[1]
	return p.Group == other.Group && (siblings || slices.Contains(p.Line, other.Line[0]) || slices.Contains(other.Line, p.Line[0]))
}
