// Package moving keeps a record of each move to another folder, which is a copy and a deletion.
//
//	Only what was copied may be deleted, and only once the servers have its copy.
//
// It is a part of the core, as package tree describes.
package moving

import (
	"bytes"
	"fmt"

	"vouch/internal/device/rules/plan"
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
	Removed  bool // A program here has deleted it.
	Landed   bool // The servers have its bytes under its name.
}

// Judge returns its fate.
func Judge(c Copy) Fate {
	switch {
	case c.Removed:
		return Unwanted
	case c.Landed:
		return Arrived
	case c.Queued:
		return Leaving
	case c.RuledOut:
		return Unwanted
	case c.Unsent:
		return Stuck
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

func isAside(place *wire.Place) bool { return bytes.Contains(place.Name, []byte(" (moving")) }
