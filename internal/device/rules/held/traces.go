package held

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/seen"
)

// The bytes of an unfinished file that any program has read may come back by any way, at any time.

// The reasons to mark a save that may come of one.
const (
	MadeAgain = "it has the same bytes as a file that was held"
	MayBeCopy = "it may be a copy of a file that was held, and the two could not be compared"
	EndsAlike = "it came from version control, and ends where an unfinished file that was held did"
	Shorter   = "it is shorter than before, and may be made from the unfinished file that it replaced"
)

// Writing is some bytes that a program has put in a file's place. Fields that are exported here, in Trace and in Intake are stored by name.
type Writing struct {
	Print
	Text       Likeness `json:",omitzero"`
	Draft      uint64
	Writer     uint64 // See WriterOf.
	File       uint64
	Name       uint64   // A sum of it.
	Before     seen.Sum // The last save there.
	SizeBefore int64
}

// WriterOf sums the name of a program that could make the same bytes afresh, and is zero for any other.
func WriterOf(name []byte) uint64 {
	if len(name) == 0 || habits.PassesBytes.Of(string(name)) {
		return 0
	}
	return xxh3.Hash(name)
}

// Trace is all that is known of an unfinished file that a program has read. Only a person's acceptance of its bytes ends it.
type Trace struct {
	Writing
	Serial    uint64         `json:"-"` // Zero unless it is stored.
	Recovery  entry.Recovery `json:",omitempty"`
	Readers   []Program      `json:",omitempty"`
	IsCrowded bool           `json:",omitempty"` // It has had more readers than are listed.
	IsStashed bool           `json:",omitempty"` // Version control has read it, and hands it on to its later runs.
	// IsHarmless has bytes that are whole, or judged by their format or journal. Only a copy that its readers make is held.
	IsHarmless bool  `json:",omitempty"`
	Ended      int64 `json:",omitempty"` // When the file stopped having these bytes, in nanoseconds.
	// Through is the largest size of the later states that it stands for, since their own traces have made way.
	Through     int64 `json:",omitempty"`
	IsUnjudged  bool  `json:",omitempty"` // It is still being written, and counts for nothing yet.
	IsDeleted   bool  `json:",omitempty"`
	IsSucceeded bool  `json:",omitempty"` // It cannot be why its file's next save is shorter.
	// Peer is the last file of its size that a program has opened to read. It may be what the unfinished one was a whole copy of.
	Peer uint64 `json:",omitempty"`
}

const (
	// MaxStates of one draft have traces of their own.
	MaxStates  = 8
	maxReaders = 64
	// maxSiblings of one script stand for all its steps.
	maxSiblings = 4
	// ByChance is the size below which unrelated files are often equal.
	ByChance = 16
	// lately is how long after its end any save that is like a trace is marked. After that, only one that blindly shortens a file is.
	lately = int64(time.Hour)
)

// NoteReader runs when a program opens the file, and could read it.
func (t *Trace) NoteReader(reader Program) {
	t.IsStashed = t.IsStashed || reader.IsVersionControl
	t.Readers = append(slices.DeleteFunc(t.Readers, func(p Program) bool { return p.Line[0] == reader.Line[0] }), reader)
	siblings := 0
	for i, p := range slices.Backward(t.Readers) {
		if len(p.Line) > 1 && p.Group == reader.Group && slices.Equal(p.Line[1:], reader.Line[1:]) && p.Copies == reader.Copies {
			if siblings++; siblings > maxSiblings {
				t.Readers = slices.Delete(t.Readers, i, i+1)
			}
		}
	}
	if len(t.Readers) > maxReaders {
		t.Readers, t.IsCrowded = t.Readers[1:], true
	}
}

// NoteOutput runs when a program opens a file here for writing, and reports whether that is news.
func (t *Trace) NoteOutput(id finished.ID) bool {
	i := slices.IndexFunc(t.Readers, func(p Program) bool { return p.Line[0] == id && p.Copies })
	if i >= 0 {
		t.Readers[i].Copies = false
	}
	return i >= 0
}

// NotePeer runs when a program opens a saved file to read, and reports whether that is news.
func (t *Trace) NotePeer(file uint64, size int64) bool {
	if t.Size != size || size < ByChance || t.IsHarmless || file == t.File || file == t.Peer {
		return false
	}
	t.Peer = file
	return true
}

// WasReadFor reports whether a program or its job has read it.
func (t *Trace) WasReadFor(p Program) bool {
	return t.IsCrowded || slices.ContainsFunc(t.Readers, p.worksWith)
}

// Save is a finished draft, as it is compared with the traces.
type Save struct {
	Writing
	By             Program
	ChecksItsInput bool            // Its program's own reads are no source of it.
	IsEdit         bool            // Its program has read or saved the file.
	HasSoundPeer   bool            // The Peer of a trace has its very bytes, in a save that is shared and in no doubt.
	Starts         map[int64]Print // Of its first bytes, by their number.
	Began, Now     int64
}

// shortens is true of a new file too.
func (s *Save) shortens() bool { return s.Size < s.SizeBefore || s.SizeBefore == 0 }

// Finding is what a trace says of a save.
type Finding struct {
	IsCopy    bool
	Misgiving string // The reason to mark one that is not.
}

// Weigh is the one rule for a save that may come of a held file. What could not be read counts as equal.
func (t *Trace) Weigh(s *Save) Finding {
	var found Finding
	switch {
	case t.IsUnjudged:
		return found
	case s.Size == 0 && t.Size == 0:
		found = t.weighEmpty(s)
	case t.MayEqual(s.Print):
		found = t.weighEqual(s)
	case t.MayStandFor(s) && (t.MayEqual(s.Starts[t.Size]) || t.Through == t.Size && t.isRecent(s) && !s.IsEdit):
		found.Misgiving = MayBeCopy
	}
	switch {
	case found != Finding{}:
	case t.mayBeLike(s) && s.Text.MayComeOf(t.Text):
		if found.IsCopy = s.By.Unstashes && t.isRecent(s); !found.IsCopy { // A stash merges and converts what it brings back.
			found.Misgiving = Resembles
		}
	case t.mayBeConverted(s) && s.Text.End == t.Text.End && (t.isRecent(s) || s.Text.MayComeOf(t.Text) && t.Text.MayComeOf(s.Text)):
		found.Misgiving = EndsAlike
	case t.mayBeUnstashed(s) && t.isAt(s) && !t.IsHarmless:
		found.Misgiving = Shorter
	case t.File == s.File && !t.IsSucceeded && (t.Before == s.Before || s.SizeBefore == 0) && s.Size < t.SizeBefore && !t.isRerun(s):
		found.Misgiving = Shorter
	}
	return found
}

func (t *Trace) weighEqual(s *Save) Finding {
	// Ends say nothing of a patch in the middle, which leaves the size as it was.
	isSure := t.Equals(s.Print) || t.Ends != 0 && t.Ends == s.Ends && t.Size != t.SizeBefore && s.Size != s.SizeBefore
	switch {
	case t.reaches(s) && (isSure || t.isRecent(s)), t.IsStashed && s.By.IsVersionControl && (isSure || s.By.Unstashes):
		return Finding{IsCopy: true}
	case t.IsHarmless && (!t.IsCrowded || !t.isRecent(s)):
	case isSure && (t.IsHarmless || s.Size < ByChance || t.isRerun(s) || s.HasSoundPeer):
		return Finding{Misgiving: MadeAgain}
	case isSure:
		return Finding{IsCopy: true}
	case t.isRecent(s) || s.Size != s.SizeBefore && !s.IsEdit:
		return Finding{Misgiving: MayBeCopy}
	}
	return Finding{}
}

// weighEmpty goes by files and programs, since any two empty files are equal.
func (t *Trace) weighEmpty(s *Save) Finding {
	switch {
	case t.MayReturnTo(s) && (s.SizeBefore > 0 || t.SizeBefore > 0 && s.By.Unstashes):
		return Finding{IsCopy: true}
	case s.SizeBefore == 0:
	case t.reaches(s) && (t.outlasts(s) || t.isAt(s)):
		return Finding{IsCopy: true}
	case t.File == s.File, t.IsStashed && s.By.IsVersionControl && t.Before == s.Before, t.IsCrowded && t.outlasts(s):
		return Finding{Misgiving: MadeAgain}
	}
	return Finding{}
}

// MayStandFor reports whether Weigh looks at a save's start, since it may be one of the states that have made way.
func (t *Trace) MayStandFor(s *Save) bool {
	return !t.IsHarmless && t.Through > 0 && t.Size <= s.Size && s.Size <= t.Through && !t.isRerun(s)
}

// MayReturnTo reports whether a save's program may bring it back to that file, whatever its bytes. A stash follows a file through any rename.
func (t *Trace) MayReturnTo(s *Save) bool {
	return t.IsStashed && s.By.IsVersionControl && (t.isAt(s) || s.By.Unstashes)
}

// mayBeUnstashed reports a stash that shortens a file to nearer its size than the last good one's. Likeness alone says nothing, since that one has it too.
func (t *Trace) mayBeUnstashed(s *Save) bool {
	return t.MayReturnTo(s) && s.By.Unstashes && t.Size < t.SizeBefore && s.Size < s.SizeBefore && s.Size < (t.Size+max(t.SizeBefore, s.SizeBefore))/2
}

// mayBeConverted reports version control that gives its file another size than the last good one's.
func (t *Trace) mayBeConverted(s *Save) bool {
	return t.Text.End != 0 && t.MayReturnTo(s) && t.isAt(s) && s.Size != t.SizeBefore
}

// NeedsText reports whether Weigh looks at a save's.
func (t *Trace) NeedsText(s *Save) bool { return t.mayBeLike(s) || t.mayBeConverted(s) }

// mayBeLike leaves out a save that lengthens its file, or is from a second run of the same program.
func (t *Trace) mayBeLike(s *Save) bool {
	if t.Text.Words == 0 || s.Size > 3*t.Size || t.Size > 3*s.Size || t.isRerun(s) {
		return false
	} else if s.By.IsVersionControl {
		return t.mayBeUnstashed(s)
	}
	return s.Size < s.SizeBefore && !s.IsEdit || s.shortens() && t.isRecent(s)
}

// IsClearedBy reports whether a person who accepts a save vouches for these bytes.
func (t *Trace) IsClearedBy(s *Save) bool {
	isOwn := t.File == s.File || t.File == 0 && t.Name == s.Name // Format 6 knew only the name.
	return t.Draft == s.Draft && !t.IsStashed || t.MayEqual(s.Print) && (isOwn || s.Size > 0 && (t.Equals(s.Print) || t.Sum == 0))
}

func (t *Trace) isAt(s *Save) bool     { return t.File == s.File || t.Name == s.Name }
func (t *Trace) isRerun(s *Save) bool  { return s.Writer != 0 && s.Writer == t.Writer }
func (t *Trace) isRecent(s *Save) bool { return t.Ended == 0 || s.Now-t.Ended <= lately }
func (t *Trace) outlasts(s *Save) bool { return t.Ended == 0 || s.Began < t.Ended }

// reaches reports whether a save's program could have got the bytes from a reader. After a discard or an overwrite, a job has meant to make them afresh.
func (t *Trace) reaches(s *Save) bool {
	return slices.ContainsFunc(t.Readers, func(p Program) bool {
		isHandedOn := t.IsDeleted && !s.ChecksItsInput || t.outlasts(s) && (!s.ChecksItsInput || p.Line[0] != s.By.Line[0])
		return isHandedOn && p.worksWith(s.By) || p.Copies && s.By.Copies && s.Size > 0
	})
}
