package names

import (
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// maxAbsences is far more names than one call asks about.
const maxAbsences = 256

// Absences remembers places that were found empty. Each new file asks many times for its rules, and for a database's companions.
type Absences struct{ empty map[absence]struct{} }

type absence struct {
	folder    *tree.Folder
	directory uint64
	name      string
}

// IsAbsent reports a place that is known to have no row.
func (a *Absences) IsAbsent(f *tree.Folder, place *wire.Place) bool {
	_, is := a.empty[absence{f, place.Directory, string(place.Name)}]
	return is
}

// NoteAbsent takes one.
func (a *Absences) NoteAbsent(f *tree.Folder, place *wire.Place) {
	if a.empty == nil {
		a.empty = map[absence]struct{}{}
	} else if len(a.empty) == maxAbsences {
		clear(a.empty)
	}
	a.empty[absence{f, place.Directory, string(place.Name)}] = struct{}{}
}

// NotePresent must come with each new row.
func (a *Absences) NotePresent(f *tree.Folder, place *wire.Place) {
	delete(a.empty, absence{f, place.Directory, string(place.Name)})
}
