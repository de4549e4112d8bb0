package database

import (
	"cmp"
	"slices"
)

// Kept is an older revision of a database, which went to another name with its companions so that a newer one could show.
// Its programs find those by name, and must never share one with the newer revision's. So for them the old names lead to the new.
type Kept struct {
	From, To string
}

// MayStepAside reports whether a database in use can become a Kept: no journal holds work that has yet to reach it.
func (d Directory) MayStepAside(name string) bool { return d.InUse(name) && !d.Journal(name).Hot() }

// Companion returns the name at which one of its programs finds a companion. Any other name stays as it is.
func (k Kept) Companion(name string) string {
	if i := slices.Index(Companions(k.From), name); i >= 0 {
		return Companions(k.To)[i]
	}
	return name
}

// Covers reports whether what a name leads to, or who may open that, depends on the program.
func (k Kept) Covers(name string) bool {
	owner, _ := Owner(name)
	owner = cmp.Or(owner, name)
	return name == k.From || owner == k.From || owner == k.To
}
