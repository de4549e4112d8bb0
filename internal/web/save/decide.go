// Package save makes a browser's changes, as commits through a gateway like any device's.
// The decisions are the pure functions of this file.
package save

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"vouch/internal/device/rules/format"
	"vouch/internal/doubt"
	"vouch/internal/wire"
)

// Moment is how far a folder's log had got. It has a time too, since a restore uses positions again.
type Moment struct {
	Seq    uint64
	TimeNs int64
}

// MomentOf reads a cursor.
func MomentOf(c *wire.Cursor) Moment { return Moment{c.GetSeq(), c.GetTimeNs()} }

// String sorts as time does.
func (m Moment) String() string { return fmt.Sprintf("%019d.%019d", m.TimeNs, m.Seq) }

// ParseMoment takes anything else for the start of the log, before which nothing was seen.
func ParseMoment(text string) (m Moment) {
	if _, err := fmt.Sscanf(text, "%d.%d", &m.TimeNs, &m.Seq); err != nil {
		return Moment{}
	}
	return m
}

func (m Moment) covers(r *wire.Revision) bool { return r.Seq <= m.Seq && r.TimeNs <= m.TimeNs }

// Knowledge is what an upload's author had of the name that it goes to.
type Knowledge struct {
	User, Device string
	Seen         Moment // When the page was made that it was dropped on.
	Read         Moment // When that browser last downloaded or uploaded the file, if it has.
}

// Fate is what an upload does to the living file that has its name.
type Fate int

// The fates, as on a device.
const (
	Replaces       Fate = iota
	ReplacesUnread      // And is marked, so that the colleague hears of it.
	Beside              // As a conflict copy, unless the bytes are the same.
)

// Judge decides that. Whoever has fetched the file works from those bytes, whatever a page has listed since.
func Judge(existing *wire.Revision, k Knowledge) Fate {
	switch {
	case existing.Kind != wire.Kind_FILE:
		return Beside
	case existing.Device == k.Device && existing.WroteContent() && k.Seen.covers(existing):
		return Replaces
	case !cmp.Or(k.Read, k.Seen).covers(existing):
		return Beside
	case k.Read == Moment{} && (existing.User != k.User || !existing.WroteContent()):
		return ReplacesUnread
	}
	return Replaces
}

// Spoils reports an upload that would put a stump in the place of a file that is neither empty nor cut.
func Spoils(uploaded format.Finding, size uint64, replaced format.Finding, replacedSize uint64) bool {
	isStump := uploaded.End == format.Cut || size == 0 && replaced.End == format.Closed
	return isStump && replacedSize > 0 && replaced.End != format.Cut
}

// Mark returns an upload's mark of doubt, or nil.
func Mark(name string, uploaded format.Finding, fate Fate, insisted bool) (mark *wire.Doubt) {
	if uploaded.End == format.Cut && !insisted && !format.NamesPiece(name) {
		mark = doubt.With(nil, "it lacks the end that every "+uploaded.Format+" file has")
	}
	return doubt.IfUnread(mark, fate == ReplacesUnread)
}

func newID() []byte {
	id := make([]byte, wire.IDSize)
	rand.Read(id)
	return id
}

func creation(kind wire.Kind, directory uint64, name []byte, mode uint32, mtimeNs int64) *wire.Op {
	return &wire.Op{
		Id: newID(), Verb: wire.Op_CREATE, File: binary.BigEndian.Uint64(newID()) | 2, Kind: kind,
		Place: &wire.Place{Directory: directory, Name: name}, Attributes: &wire.Attributes{Mode: mode, MtimeNs: mtimeNs},
	}
}

// change is an op on top of the revision that its author was shown, so the shard knows if that is stale.
func change(verb wire.Op_Verb, shown *wire.Revision) *wire.Op {
	return &wire.Op{Id: newID(), Verb: verb, File: shown.File, Parent: shown.Id, Kind: shown.Kind, Place: shown.Place, Attributes: shown.Attributes}
}

func write(shown *wire.Revision, content *wire.Content, like *wire.Attributes, mtimeNs int64) *wire.Op {
	op := change(wire.Op_WRITE, shown)
	op.Content, op.Attributes = content, &wire.Attributes{Mode: like.GetMode(), Xattrs: like.GetXattrs(), MtimeNs: mtimeNs}
	return op
}
