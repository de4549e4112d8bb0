// Package names keeps the table of each directory's names, and walks the tree by it.
//
// It is a part of the core, as package tree describes.
package names

import (
	"encoding/binary"

	"vouch/internal/device/ignore"
	"vouch/internal/device/index"
	"vouch/internal/device/plan"
	"vouch/internal/device/report"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Core is what this part needs of the device.
type Core interface {
	tree.Tree
}

// Config is what it is made of.
type Config struct {
	Core   Core
	Index  *index.Index
	Tables Tables
}

// Names is that table. Its methods need the core locked, unless they say otherwise.
type Names struct {
	Config
	counts map[*tree.Folder]uint64 // How many files, directories and links each has here.
	ties
}

// New starts no work.
func New(cfg Config) *Names {
	return &Names{Config: cfg, counts: map[*tree.Folder]uint64{}}
}

// Tables are this part's in the index, and that of the entries, which it only reads.
type Tables struct{ Name, Odd, Count, Entry tree.Table }

// Max is how many names a folder may have. A device refuses to make more, but takes in all that others made at the same time.
const Max = 2_000_000

// Recall runs for each folder at the start.
func (n *Names) Recall(f *tree.Folder) {
	n.counts[f] = tree.DecodeCount(n.Index.Get(n.Tables.Count.In(f)))
}

// IsFull reports a folder that has Max.
func (n *Names) IsFull(f *tree.Folder) bool { return n.counts[f] >= Max }

// Move lists an entry under its place, and no longer under an earlier one. One of them may be nil.
func (n *Names) Move(e tree.File, from *wire.Place) {
	if from == nil {
		n.counts[e.Folder]++
	} else {
		n.Index.Delete(n.nameKey(e.Folder, from, e.ID))
		n.Index.Delete(n.Tables.Odd.In(e.Folder, e.ID))
	}
	if e.Place == nil {
		n.counts[e.Folder]--
	} else {
		if n.oddName(e) != "" {
			n.Index.Put(n.Tables.Odd.In(e.Folder, e.ID), tree.Present)
		}
		n.Index.Put(n.nameKey(e.Folder, e.Place, e.ID), tree.Present)
	}
	n.Index.Put(n.Tables.Count.In(e.Folder), tree.EncodeCount(n.counts[e.Folder]))
}

func (n *Names) nameKey(f *tree.Folder, place *wire.Place, id uint64) []byte {
	return n.Tables.Name.In(f, place.Directory, plan.CookieOf(string(place.Name)), id)
}

// oddName says what a person should know about an entry's name, or returns "".
func (n *Names) oddName(e tree.File) string {
	name := string(e.Place.Name)
	if name == ignore.LocksFileName && e.Place.Directory != wire.RootDirectory {
		return "it has no effect here. Put its rules in the " + name + " at the top of the folder"
	}
	why := plan.Unportable(name)
	if other := n.Neighbour(e.Folder, e.Place); other.Entry != nil {
		why = "Windows and macOS would take the name for its neighbour " + string(other.Place.Name)
	}
	if why == "" {
		return ""
	}
	return why + ". It syncs, but rename it if it must work there"
}

// Neighbour returns an entry whose name differs from a place's only in case or composition, or nil.
func (n *Names) Neighbour(f *tree.Folder, place *wire.Place) tree.File {
	return n.Like(f, place, func(a, b string) bool { return plan.Fold(a) == plan.Fold(b) })
}

// Like returns a neighbour whose name is alike.
func (n *Names) Like(f *tree.Folder, place *wire.Place, alike func(a, b string) bool) tree.File {
	name := string(place.Name)
	first := plan.CookieOf(name) >> plan.ExactBits << plan.ExactBits
	for k := range n.Index.From(n.Tables.Name.In(f, place.Directory), n.Tables.Name.In(f, place.Directory, first)) {
		if cookieIn(k)>>plan.ExactBits != first>>plan.ExactBits {
			break
		}
		if other := n.Core.Get(f.Key(tree.LastPart(k))); other.Exists() && string(other.Place.Name) != name && alike(string(other.Place.Name), name) {
			return other
		}
	}
	return tree.File{}
}

func cookieIn(nameKey []byte) uint64 { return binary.BigEndian.Uint64(nameKey[len(nameKey)-16:]) }

// Report adds what a person should know about a folder's names.
func (n *Names) Report(s *report.Status, f *tree.Folder) {
	if n.IsFull(f) {
		s.Add(f.Name, "it has reached the limit of %d files. Delete some, or move them to another folder, to make new ones", Max)
	}
	odd := tree.LastParts(n.Index, n.Tables.Odd.In(f))
	for _, id := range odd[:min(len(odd), report.MaxProblems)] {
		if e := n.Core.Get(f.Key(id)); e.Exists() && !e.Ignored {
			if why := n.oddName(e); why != "" {
				s.Problems = append(s.Problems, report.Problem{Path: n.Core.Path(e), Message: why}) // It syncs all the same.
			}
		}
	}
}
