package entry

import (
	"bytes"
	"slices"

	"vouch/internal/wire"
)

// BodiesOf lists the bodies that an entry uses.
func BodiesOf(e *Entry) []uint64 {
	var bodies []uint64
	for _, stored := range e.Copies() {
		if stored.Body != 0 && !slices.Contains(bodies, stored.Body) {
			bodies = append(bodies, stored.Body)
		}
	}
	return bodies
}

// ClaimOf returns the place that an entry has in the remote tree and lacks here, or nil.
func ClaimOf(e *Entry) *wire.Place {
	if !e.Alive() || e.Remote.Place.EqualVT(e.Place) {
		return nil
	}
	return e.Remote.Place
}

// IsConflict reports a conflict copy that has not been given a name of its own.
func IsConflict(e *Entry) bool {
	return e.ConflictOf != 0 && HasConflictName(e)
}

// HasConflictName reports a name that the servers or this device made up.
func HasConflictName(e *Entry) bool {
	return bytes.Contains(e.Place.GetName(), []byte(" (conflict from "))
}

// StoredBytes is the size of the revision that an entry has whole on this disk.
func StoredBytes(e *Entry) int64 { return int64(e.LastWhole().GetContent().GetSize()) }
