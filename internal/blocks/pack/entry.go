package pack

import (
	"encoding/binary"
	"time"

	"vouch/internal/wire"
)

// entry is what the index knows of one block. The zero entry is no block.
type entry struct {
	pack, offset, length uint32 // Where the data is. With no pack, it is lost.
	stampPack            uint32 // A pack with a record of this stamp.
	stamp                uint64
	touched              uint32 // When it was last stored, stamped or kept, in Unix seconds.
	compressed           bool
	rotten               bool // The data failed its last check.
}

const entrySize = 29

// The bits of an entry's last byte.
const (
	rottenBit = 1 << iota
	compressedBit
)

func (e entry) exists() bool { return e.stampPack != 0 }

func (e entry) state() wire.CopyState {
	switch {
	case !e.exists():
		return wire.CopyState_ABSENT
	case e.pack == 0 || e.rotten:
		return wire.CopyState_BAD
	}
	return wire.CopyState_GOOD
}

func (e entry) append(to []byte) []byte {
	for _, field := range [...]uint32{e.pack, e.offset, e.length, e.stampPack, e.touched} {
		to = binary.BigEndian.AppendUint32(to, field)
	}
	to = binary.BigEndian.AppendUint64(to, e.stamp)
	var bits byte
	if e.rotten {
		bits |= rottenBit
	}
	if e.compressed {
		bits |= compressedBit
	}
	return append(to, bits)
}

func parseEntry(raw []byte) entry {
	field := func(n int) uint32 { return binary.BigEndian.Uint32(raw[4*n:]) }
	return entry{
		pack: field(0), offset: field(1), length: field(2), stampPack: field(3), touched: field(4),
		stamp: binary.BigEndian.Uint64(raw[20:]), rotten: raw[28]&rottenBit != 0, compressed: raw[28]&compressedBit != 0,
	}
}

// record is a header on its way into a pack, and from there into the index.
type record struct {
	header
	data []byte
	// moved is the pack that is being emptied, if that is why this was written.
	moved uint32
	// replayed records may come in any order, so a stamp can precede its block.
	replayed bool
	unread   bool // Its data needed checking, and the disk would not read it.
	spare    bool // As in Block.
	// isNew says that the block had no entry when Store.changes stood at changes.
	isNew   bool
	changes uint64
	mends   bool // It replaces a bad copy.
}

// after returns the entry once a record in the numbered pack is durable.
func (e entry) after(r *record, pack uint32, now time.Time) entry {
	switch {
	case !e.exists() && !r.replayed && (r.moved != 0 || r.kind == kindStamp):
		return e // It was deleted while the record was being written.
	case r.kind.holdsBlock() && (r.moved == 0 || r.moved == e.pack):
		e.pack, e.offset, e.length, e.compressed, e.rotten = pack, r.offset, r.length, r.kind == kindCompressed, r.unread
	case r.moved != 0 && r.moved == e.pack && e.rotten:
		e.pack, e.offset, e.length = 0, 0, 0 // Only the stamp was worth moving.
	}
	if r.stamp >= e.stamp {
		e.stamp, e.stampPack = r.stamp, pack
	}
	if r.moved == 0 {
		e.touched = uint32(now.Unix())
	}
	return e
}

func (e entry) aged(now time.Time, grace time.Duration) bool {
	return aged(time.Unix(int64(e.touched), 0), now, grace)
}

// aged reports whether grace has passed since then. A clock that was set back
// must not keep garbage for ever, so the distance counts either way.
func aged(then, now time.Time, grace time.Duration) bool { return now.Sub(then).Abs() >= grace }
