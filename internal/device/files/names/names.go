// Package names reads the table of a device's names: as paths, in listings, and for those that other systems would confuse.
//
// It is a part of the core, as package tree describes. Its methods need the core locked, unless they say otherwise.
package names

import (
	"encoding/binary"

	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/rules/plan"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Table has a row for each name.
type Table struct {
	Core  tree.Tree
	Index *index.Index
	Rows  tree.Table
	// Absence lasts from one Table to the next.
	Absence *Absence
}

// Absence is the last ignore file that was found to be missing. Each new file asks for that a dozen times.
type Absence struct {
	folder    *tree.Folder
	directory uint64
}

// Add is the only way for a row to come.
func (t Table) Add(e tree.Key, place *wire.Place) {
	if t.Index.Put(t.Key(e, place), tree.Present); string(place.Name) == ignore.FileName {
		*t.Absence = Absence{}
	}
}

// Find asks about each entry that may have a place, until one does.
func (t Table) Find(f *tree.Folder, place *wire.Place, hasIt func(id uint64) bool) bool {
	isRules, absence := string(place.Name) == ignore.FileName, Absence{f, place.Directory}
	if isRules && *t.Absence == absence {
		return false
	}
	prefix := t.Rows.In(f, place.Directory, plan.CookieOf(string(place.Name)))
	for row := range t.Index.From(prefix, prefix) {
		if hasIt(tree.LastPart(row)) {
			return true
		}
	}
	if isRules {
		*t.Absence = absence
	}
	return false
}

// Key returns the row of an entry at a place.
func (t Table) Key(e tree.Key, place *wire.Place) []byte {
	return t.Rows.In(e.Folder, place.Directory, plan.CookieOf(string(place.Name)), e.ID)
}

func cookieIn(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-16:]) }

// Cookies lists those of a directory's names, in order, unless there are too many.
func (t Table) Cookies(directory tree.Key, most int) (cookies []uint64, ok bool) {
	prefix := t.Rows.In(directory.Folder, directory.ID)
	for key := range t.Index.From(prefix, prefix) {
		if cookies = append(cookies, cookieIn(key)); len(cookies) > most {
			return nil, false
		}
	}
	return cookies, true
}

// Oddity says what a person should know about an entry's name, or returns "".
func (t Table) Oddity(e tree.File) string {
	name := string(e.Place.Name)
	if name == ignore.LocksFileName && e.Place.Directory != wire.RootDirectory {
		return "it has no effect here. Put its rules in the " + name + " at the top of the folder"
	}
	why := plan.Unportable(name)
	if other := t.Neighbour(e.Folder, e.Place); other.Exists() {
		why = "Windows and macOS would take the name for its neighbour " + string(other.Place.Name)
	}
	if why == "" {
		return ""
	}
	return why + ". It syncs, but rename it if it must work there"
}

// Neighbour returns an entry whose name differs from a place's only in case or composition, if any.
func (t Table) Neighbour(f *tree.Folder, place *wire.Place) tree.File {
	name := string(place.Name)
	first := plan.CookieOf(name) >> plan.ExactBits << plan.ExactBits
	for k := range t.Index.From(t.Rows.In(f, place.Directory), t.Rows.In(f, place.Directory, first)) {
		if cookieIn(k)>>plan.ExactBits != first>>plan.ExactBits {
			break
		}
		if other := t.Core.Get(f.Key(tree.LastPart(k))); other.Exists() && string(other.Place.Name) != name && plan.Fold(string(other.Place.Name)) == plan.Fold(name) {
			return other
		}
	}
	return tree.File{}
}
