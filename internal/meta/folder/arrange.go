package folder

import (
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
	others  map[uint64]*change // The directories without one that have been looked up.
}

// lookAt returns a file's change, or one that leaves it as it is.
func (t target) lookAt(file uint64) *change {
	c := cmp.Or(t.changes[file], t.others[file])
	if c == nil {
		if c = unchanged(t.head(file)); c.has(aDirectory) {
			t.others[file] = c
		}
	}
	return c
}

// A layout says where each file is.
type layout func(file uint64) placeName

func (t target) present(file uint64) placeName { return t.lookAt(file).at }

// final returns where a file will be once the plan has run.
func (t target) final(file uint64) placeName { return t.lookAt(file).to }

// prefixes remembers directories' paths. Each ends in a slash.
type prefixes map[uint64]string

func (p prefixes) of(directory uint64, in layout) string {
	prefix, known := p[directory]
	if !known && directory != wire.RootDirectory {
		p[directory] = "" // A partly rewound tree may hold a cycle.
		at := in(directory)
		prefix = p.of(at.directory, in) + at.name + "/"
		p[directory] = prefix
	}
	return prefix
}

// where lists the changes that pass keep, in an order that no rewind alters.
func (t target) where(keep func(*change) bool) []*change {
	var files []uint64
	for file, c := range t.changes {
		if keep(c) {
			files = append(files, file)
		}
	}
	slices.Sort(files)
	found := make([]*change, len(files))
	for i, file := range files {
		found[i] = t.changes[file]
	}
	return found
}

// arrange narrows the changes to those at or below top, and makes a valid tree of them.
// Files are undone one by one, so they may want one name, a cycle or a deleted directory.
func (t target) arrange(top []byte) {
	if len(top) != 0 {
		now, then := prefixes{}, prefixes{}
		isTop := func(c *change) bool {
			return now.of(c.at.directory, t.present)+c.at.name == string(top) || then.of(c.to.directory, t.final)+c.to.name == string(top)
		}
		isBelow, wasBelow := t.below(t.present, isTop), t.below(t.final, isTop)
		all := t.where(func(*change) bool { return true }) // In order, since which of a cycle is asked first decides.
		for _, c := range slices.DeleteFunc(all, func(c *change) bool { return isBelow(c.file) || wanted(c) && wasBelow(c.file) }) {
			delete(t.changes, c.file)
		}
	}
	t.breakCycles()
	t.keepDirectories()
	n := naming{target: t, holders: map[placeName]uint64{}, standIns: map[uint64]uint64{}}
	// A living file that stays where it is keeps its name whatever the others want.
	for _, c := range t.where(func(c *change) bool { return wanted(c) && (c.moves() || c.has(isDeleted)) }) {
		n.name(c.file)
	}
}

// below returns a test for being at or below a top, by ids, since a directory may have another path in each tree.
func (t target) below(in layout, isTop func(*change) bool) (is func(file uint64) bool) {
	known := map[uint64]bool{wire.RootDirectory: false}
	return func(file uint64) bool {
		below, met := known[file]
		if met {
			return below
		}
		c := t.lookAt(file)
		if c.has(aDirectory) {
			known[file] = false // A partly rewound tree may hold a cycle.
			defer func() { known[file] = below }()
		}
		below = is(in(file).directory) || isTop(c)
		return below
	}
}

// breakCycles ends, since the present places have none.
func (t target) breakCycles() {
	moved := t.where(func(c *change) bool { return wanted(c) && c.has(aDirectory) && c.to.directory != c.at.directory })
	for again := true; again; {
		again = false
		for _, c := range moved {
			if c.moves() && t.isInsideItself(c.file) {
				c.to, again = c.at, true
				c.leave("moving it back would put it inside itself")
			}
		}
	}
}

func (t target) isInsideItself(directory uint64) bool {
	passed := map[uint64]bool{wire.RootDirectory: true}
	at := directory
	for ; !passed[at]; at = t.final(at).directory {
		passed[at] = true
	}
	return at == directory
}

// keepDirectories spares or brings back each directory that will hold something.
func (t target) keepDirectories() {
	needed := map[uint64]bool{}
	for _, c := range t.changes {
		if wanted(c) {
			needed[c.to.directory] = true
		} else if doomed(c) && !t.all(c, func(child uint64) bool { return t.changes[child] != nil }) {
			needed[c.file] = true
		}
	}
	kept := map[uint64]bool{wire.RootDirectory: true}
	for directory := range needed {
		for ; !kept[directory]; directory = t.final(directory).directory {
			kept[directory] = true
			if c := t.lookAt(directory); !wanted(c) {
				if c.keep(); t.changes[directory] != nil {
					c.leave("it holds files that stay")
				}
				t.changes[directory] = c
			}
		}
	}
}

// all reports whether each living child of a file passes a test.
func (v view) all(c *change, test func(child uint64) bool) bool {
	return !c.has(aDirectory) || v.filesAt(v.namesKey(c.file), test)
}

// naming gives each wanted file a name of its own, after its directory.
type naming struct {
	target
	holders  map[placeName]uint64
	standIns map[uint64]uint64
}

// name returns the file, or the one that stands for it.
func (n naming) name(file uint64) uint64 {
	c := n.changes[file]
	if c == nil || c.has(isNamed) {
		return cmp.Or(n.standIns[file], file)
	}
	c.set(isNamed, true)
	c.to.directory = n.name(c.to.directory)
	if holder, name := n.holder(c), c.to.name; holder != file {
		want := c.want(n.revisionAt)
		if c.has(isDeleted) && undo.SameContent(want, n.lookAt(holder).want(n.revisionAt)) {
			// An equal file has taken its place, or a directory, which takes in its children.
			n.standIns[file], c.to = holder, c.at
			c.set(isWanted, false)
			return holder
		}
		c.leave(cmp.Or(c.left(), fmt.Sprintf("another file has the name %q", name)))
		for i := uint64(1); holder != file; i++ {
			c.to.name = string(ConflictName([]byte(name), want.Kind, want.Device, time.Unix(0, want.TimeNs), i))
			holder = n.holder(c)
		}
	}
	n.holders[c.to] = file
	return file
}

// holder returns the file that will have the place that a change wants, which is its own unless another was given it or stays there.
func (n naming) holder(c *change) uint64 {
	if file := n.holders[c.to]; file != 0 {
		return file
	}
	file := n.occupant(c.to.place())
	c.set(wantsTakenName, file != 0)
	if other := n.changes[file]; file == 0 || other != nil && (!wanted(other) || other.to != c.to) {
		return c.file
	}
	return file
}
