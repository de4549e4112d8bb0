package folder

import (
	"bytes"
	"vouch/internal/meta/folder/undo"
	"vouch/internal/wire"
)

// change is what a rewind wants of one file. A rewind holds one for each, so it has
// positions in place of revisions: those are read again as the plan's pages leave.
type change struct {
	file, seq uint64    // The position is its newest revision's.
	at, to    placeName // Where it is, and where it is to be.
	from      uint64    // The position that all of it comes from, unless rare has an origin.
	rare      *particulars
	bulk      uint32 // The size of the largest revision that its ops may be made of.
	lastOp    uint32 // The number of its latest op so far. The first of a plan is 1.
	traits
}

type traits uint16

const (
	aDirectory traits = 1 << iota
	isDeleted         // Now.
	isWanted          // It is to exist.
	keptAsItIs        // But for its place, perhaps.
	newContent
	newAttributes
	isTainted // As in undo.Result.

	isNamed
	wantsTakenName // A living file has the name that it is to have.
	isSettled
)

func (t traits) has(trait traits) bool { return t&trait != 0 }

func (t *traits) set(trait traits, on bool) {
	if *t &^= trait; on {
		*t |= trait
	}
}

// particulars are what few changes have.
type particulars struct {
	origin *wire.Origin
	left   string
}

type placeName struct {
	directory uint64
	name      string
}

func nameOf(p *wire.Place) placeName { return placeName{p.GetDirectory(), string(p.GetName())} }

func (p placeName) place() *wire.Place {
	return &wire.Place{Directory: p.directory, Name: []byte(p.name)}
}

// unchanged leaves a file as its newest revision has it.
func unchanged(now *wire.Revision) *change {
	c := &change{file: now.File, seq: now.Seq, at: nameOf(now.Place), bulk: uint32(now.SizeVT())}
	c.set(aDirectory, isDirectory(now))
	c.set(isDeleted, now.Deleted)
	if c.to = c.at; !now.Deleted {
		c.keep()
	}
	return c
}

// changeTo records a result of undo.
func changeTo(now *wire.Revision, result undo.Result, bulk int) *change {
	c, want := unchanged(now), result.Want
	c.from, c.bulk = result.Origin.Content, uint32(bulk)
	c.set(keptAsItIs, false)
	c.set(isWanted, want != nil)
	c.set(isTainted, result.Tainted)
	if want != nil {
		if !want.Place.EqualVT(now.Place) {
			c.to = nameOf(want.Place)
		}
		c.set(newContent, !undo.SameContent(now, want))
		if !c.has(newContent|isDeleted) && now.Kind == wire.Kind_FILE && !bytes.Equal(now.ContentId, want.ContentId) { // It has held something else since, so its old time would mislead.
			want.Attributes.MtimeNs, result.Origin.Mtime = now.Attributes.GetMtimeNs(), now.Seq
		}
		c.set(newAttributes, !undo.SameAttributes(now, want))
	}
	if !result.Origin.EqualVT(c.origin()) {
		c.rare = &particulars{origin: result.Origin}
	}
	c.leave(result.Left)
	return c
}

func wanted(c *change) bool { return c.has(isWanted) }
func doomed(c *change) bool { return !c.has(isWanted | isDeleted) }

func (c *change) moves() bool { return c.to != c.at }

// keep has the file stay as it is, or a deleted directory come back as it was. It forgets why it was left.
func (c *change) keep() {
	c.to, c.rare = c.at, nil
	c.set(isWanted|keptAsItIs, true)
	c.set(newContent|newAttributes|isTainted, false)
}

func (c *change) origin() *wire.Origin {
	switch {
	case c.has(keptAsItIs):
		return nil
	case c.rare != nil && c.rare.origin != nil:
		return c.rare.origin
	case wanted(c):
		return &wire.Origin{Content: c.from, Place: c.from, Mode: c.from, Mtime: c.from, Xattrs: c.from}
	}
	return &wire.Origin{Content: c.from}
}

// left says why the file will not be wholly as it was, if it will not.
func (c *change) left() string {
	if c.rare == nil {
		return ""
	}
	return c.rare.left
}

// leave gives that reason, if it is one.
func (c *change) leave(why string) {
	if why == "" {
		return
	} else if c.rare == nil {
		c.rare = &particulars{}
	}
	c.rare.left = why
}

// want returns what a wanted file is to be.
func (c *change) want(revisionAt func(seq uint64) *wire.Revision) (want *wire.Revision) {
	if c.has(keptAsItIs) {
		now := revisionAt(c.seq)
		want = successor(now)
		want.Device, want.TimeNs = now.Device, now.TimeNs
	} else {
		want = undo.From(c.origin(), revisionAt)
	}
	want.Place = c.to.place()
	return want
}
