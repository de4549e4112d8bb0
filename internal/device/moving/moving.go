// Package moving decides when the deletion that ends a move to another folder may leave. Such a move is a copy
// and a deletion, and folders keep no order between them.
package moving

import (
	"encoding/binary"
	"fmt"
	"time"

	"vouch/internal/device/plan"
	"vouch/internal/wire"
)

// Fate is what has become of a copy.
type Fate int

const (
	// Unwanted means that there is no copy that the servers are meant to get, so the deletion is like any other.
	Unwanted Fate = iota
	// Leaving ones get there by themselves.
	Leaving
	// Stuck ones need a person.
	Stuck
	// Arrived ones are acknowledged.
	Arrived
	// Lost ones never will be, so the original must come back.
	Lost
)

// Waits reports whether the original's deletion does.
func (f Fate) Waits() bool { return f == Leaving || f == Stuck }

// Copy is what is known of one.
type Copy struct {
	Queued   bool // Its save has an op or a turn, or is about to.
	Unsent   bool // It has bytes that no op carries.
	RuledOut bool // An ignore rule matches it.
	Landed   bool // The servers have it, or a later save of this device.
}

// Judge returns its fate.
func Judge(c Copy) Fate {
	switch {
	case c.Queued:
		return Leaving
	case c.RuledOut:
		return Unwanted
	case c.Unsent:
		return Stuck
	case c.Landed:
		return Arrived
	}
	return Lost
}

// Aside returns where an original waits, if its own place is needed.
func Aside(place *wire.Place, isNeeded func(*wire.Place) bool) *wire.Place {
	for note, next := "moving", 2; ; note, next = fmt.Sprint("moving ", next), next+1 {
		if aside := (&wire.Place{Directory: place.Directory, Name: []byte(plan.Suffixed(string(place.Name), note))}); !isNeeded(aside) {
			return aside
		}
	}
}

// Sum stands for content that is not empty.
func Sum(c *wire.Content) uint64 {
	hash := wire.Sum(append(c.Hashes[:len(c.Hashes):len(c.Hashes)], c.LinkTarget...))
	return binary.BigEndian.Uint64(hash[:])
}

const memory = time.Hour

// Saves finds the files lately saved in one folder, by the Sum of their content or by their original's id. The zero value is empty.
type Saves struct {
	newer, older map[uint64]uint64
	since        time.Time
}

// Note adds one.
func (s *Saves) Note(by, file uint64) {
	if s.newer == nil {
		s.newer = map[uint64]uint64{}
	}
	s.newer[by] = file
}

// Find returns the last such file, or zero.
func (s *Saves) Find(by uint64) uint64 {
	if file, found := s.newer[by]; found {
		return file
	}
	return s.older[by]
}

// Age forgets some that are over an hour old. None may be unsent.
func (s *Saves) Age(now time.Time) {
	if now.Sub(s.since) >= memory {
		*s = Saves{older: s.newer, since: now}
	}
}
