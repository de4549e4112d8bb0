package folder

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"vouch/internal/meta/folder/undo"
	"vouch/internal/wire"
)

// target is the tree that a rewind aims at: the present one, with changes.
type target struct {
	view
	changes map[uint64]*change
}

// final returns where a file will be once the plan has run.
func (t target) final(file uint64) *wire.Revision {
	if c := t.changes[file]; c != nil && c.Want != nil {
		return c.Want
	}
	return t.head(file)
}

// where lists the changes that pass keep, in an order that no rewind alters.
func (t target) where(keep func(*change) bool) (found []*change) {
	for _, c := range t.changes {
		if keep(c) {
			found = append(found, c)
		}
	}
	slices.SortFunc(found, func(a, b *change) int { return cmp.Compare(a.now.File, b.now.File) })
	return found
}

func wanted(c *change) bool { return c.Want != nil }
func doomed(c *change) bool { return c.Want == nil && !c.now.Deleted }

// arrange narrows the changes to those at or below top, and makes a valid tree of them.
// Files are undone one by one, so they may want one name, a cycle or a deleted directory.
func (t target) arrange(top []byte) {
	if len(top) != 0 {
		now, then := newPaths(t.head), newPaths(t.final)
		isTop := func(file uint64) bool {
			return bytes.Equal(now.of(t.head(file)), top) || bytes.Equal(then.of(t.final(file)), top)
		}
		isBelow, wasBelow := below(t.head, isTop), below(t.final, isTop)
		for _, c := range t.where(func(c *change) bool { return !isBelow(c.now.File) && (c.Want == nil || !wasBelow(c.now.File)) }) {
			delete(t.changes, c.now.File)
		}
	}
	t.breakCycles()
	t.keepDirectories()
	n := naming{target: t, holders: map[placeName]uint64{}, standIns: map[uint64]uint64{}}
	for _, c := range t.where(wanted) {
		n.name(c.now.File)
	}
}

// below returns a test for being at or below a top, by ids, since a directory may have another path in each tree.
func below(tree func(file uint64) *wire.Revision, isTop func(file uint64) bool) (is func(file uint64) bool) {
	known := map[uint64]bool{wire.RootDirectory: false}
	return func(file uint64) bool {
		if _, met := known[file]; !met {
			known[file] = false // A partly rewound tree may hold a cycle.
			known[file] = is(tree(file).Place.Directory) || isTop(file)
		}
		return known[file]
	}
}

// breakCycles ends, since the present places have none.
func (t target) breakCycles() {
	moved := t.where(func(c *change) bool {
		return wanted(c) && isDirectory(c.now) && c.Want.Place.Directory != c.now.Place.Directory
	})
	for again := true; again; {
		again = false
		for _, c := range moved {
			if c.Want.Place != c.now.Place && t.isInsideItself(c.now.File) {
				c.Want.Place, c.Left, again = c.now.Place, "moving it back would put it inside itself", true
			}
		}
	}
}

func (t target) isInsideItself(directory uint64) bool {
	passed := map[uint64]bool{wire.RootDirectory: true}
	at := directory
	for ; !passed[at]; at = t.final(at).Place.Directory {
		passed[at] = true
	}
	return at == directory
}

// keepDirectories spares or brings back each directory that will hold something.
func (t target) keepDirectories() {
	kept := map[uint64]bool{wire.RootDirectory: true}
	keep := func(directory uint64) {
		for ; !kept[directory]; directory = t.final(directory).Place.Directory {
			kept[directory] = true
			c := t.changes[directory]
			switch now := t.head(directory); {
			case c != nil && wanted(c):
			case c != nil:
				c.Result = undo.Result{Want: asItIs(now), Left: "it holds files that stay"}
			case now.Deleted:
				t.changes[directory] = &change{now, undo.Result{Want: asItIs(now)}}
			}
		}
	}
	for _, c := range t.where(wanted) {
		keep(c.Want.Place.Directory)
	}
	for _, c := range t.where(doomed) {
		if !t.all(c.now, func(child uint64) bool { return t.changes[child] != nil }) {
			keep(c.now.File)
		}
	}
}

// all reports whether each living child of a file passes a test.
func (v view) all(r *wire.Revision, test func(child uint64) bool) bool {
	passed := true
	if isDirectory(r) {
		v.children(r.File, func(child uint64) bool {
			passed = test(child)
			return passed
		})
	}
	return passed
}

func asItIs(r *wire.Revision) *wire.Revision {
	same := successor(r)
	same.Device, same.TimeNs = r.Device, r.TimeNs
	return same
}

// naming gives each wanted file a name of its own, after its directory.
type naming struct {
	target
	holders  map[placeName]uint64
	standIns map[uint64]uint64 // For each file that has been named: itself, or the one that stands for it.
}

type placeName struct {
	directory uint64
	name      string
}

func (n naming) name(file uint64) (standIn uint64) {
	c := n.changes[file]
	if c == nil || n.standIns[file] != 0 {
		return cmp.Or(n.standIns[file], file)
	}
	want := c.Want
	name := want.Place.Name
	want.Place = &wire.Place{Directory: n.name(want.Place.Directory), Name: name}
	holder := n.holder(want.Place, file)
	if holder != file && c.now.Deleted && undo.SameContent(want, n.final(holder)) {
		// An equal file has taken its place, or a directory, which takes in its children.
		n.standIns[file], c.Want = holder, nil
		return holder
	}
	for i := uint64(1); holder != file; i++ {
		want.Place.Name = ConflictName(name, want.Kind, want.Device, time.Unix(0, want.TimeNs), i)
		holder, c.Left = n.holder(want.Place, file), cmp.Or(c.Left, fmt.Sprintf("another file has the name %q", name))
	}
	n.standIns[file], n.holders[placeName{want.Place.Directory, string(want.Place.Name)}] = file, file
	return file
}

// holder returns the file that will have a place, which is the asker's unless another was given it or stays there.
func (n naming) holder(place *wire.Place, asker uint64) uint64 {
	if file := n.holders[placeName{place.Directory, string(place.Name)}]; file != 0 {
		return file
	}
	file := n.occupant(place)
	if c := n.changes[file]; file == 0 || c != nil && !c.Want.GetPlace().EqualVT(place) {
		return asker
	}
	return file
}
