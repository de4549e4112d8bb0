package held

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/finished"
)

// Intakes are the programs that have read a held file, and may have closed it before they write what they make of it.
// That lasts until one has written and turns to its next input, as in a batch, or has idled, as while a person edits.
type Intakes struct {
	of *simplelru.LRU[finished.ID, *intake]
}

type intake struct {
	Look
	hasOutput bool
	only      uint64 // The inode that it has read, unless it has read several.
}

// Look is a program at one moment.
type Look struct {
	Started uint64 // Tells it from another with its id.
	At      time.Time
	CPU     time.Duration
}

const (
	maxIntakes = 1024
	// A program has idled if this long has passed, and it has worked for less than one part in busyShare.
	idleAfter = 5 * time.Second
	busyShare = 20
)

// NewIntakes returns an empty set.
func NewIntakes() Intakes {
	of, _ := simplelru.NewLRU[finished.ID, *intake](maxIntakes, nil) // It only fails for a bad size.
	return Intakes{of}
}

// Note runs as a program opens a held file to read it.
func (s Intakes) Note(id finished.ID, inode uint64, now Look) {
	if in, _ := s.of.Peek(id); in != nil && in.Started == now.Started && in.only != inode {
		inode = 0
	}
	s.of.Add(id, &intake{Look: now, only: inode})
}

// NoteMending runs as it opens a file that lacks only its end, to write. Having read that one counts for nothing, since the result is checked.
func (s Intakes) NoteMending(id finished.ID, inode uint64) {
	if in, _ := s.of.Peek(id); in != nil && in.only == inode {
		s.of.Remove(id)
	}
}

// NoteOtherInput runs as it opens any other.
func (s Intakes) NoteOtherInput(id finished.ID) {
	if in, _ := s.of.Peek(id); in != nil && in.hasOutput {
		s.of.Remove(id)
	}
}

// NoteOutput runs as it opens or writes an output, and reports whether Lasts must be asked.
func (s Intakes) NoteOutput(id finished.ID) bool {
	in, found := s.of.Peek(id)
	if found {
		in.hasOutput = true
	}
	return found
}

// IsFresh is Lasts for a program that may have ended.
func (s Intakes) IsFresh(id finished.ID, now time.Time) bool {
	in, found := s.of.Peek(id)
	return found && now.Sub(in.At) <= idleAfter
}

// Lasts reports whether what a program writes now is taken to be made from a held file.
func (s Intakes) Lasts(id finished.ID, now Look) bool {
	in, found := s.of.Peek(id)
	if !found {
		return false
	}
	if passed := now.At.Sub(in.At); now.Started != in.Started || passed > idleAfter && now.CPU-in.CPU < passed/busyShare {
		s.of.Remove(id)
		return false
	}
	return true
}
