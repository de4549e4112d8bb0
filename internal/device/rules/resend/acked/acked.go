// Package acked is a device's record of its own ops that the servers have acknowledged.
//
// Servers that go back lose some of them, and package resend then sends those again as they were.
// A file's record is bounded: a save or a change of attributes replaces the one before it, since the
// device keeps only the last bytes, and past maxOps the oldest move goes.
//
// It sees values only: no disk, clock or network.
package acked

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"vouch/internal/wire"
)

const maxOps = 32

// Turn orders a device's ops in a folder. The time comes first, since a restore uses positions again.
type Turn struct {
	TimeNs int64 // Of its commit, by the servers' clock.
	Seq    uint64
}

// Compare puts the earlier first.
func (t Turn) Compare(other Turn) int {
	return cmp.Or(cmp.Compare(t.TimeNs, other.TimeNs), cmp.Compare(t.Seq, other.Seq))
}

// Marks are what the servers weigh of an op besides its change.
type Marks struct {
	VersionControl bool
	Half           bool // The deletion was half of a rename or a replacement, so it follows a directory's move.
	Moved          bool // As in wire.Op.
	First          First
}

// First is a wire.FirstCommit, or zero if that is not known.
type First struct {
	History, Seq uint64
	Unsent       bool
}

// Wire returns nil for zero.
func (f First) Wire() *wire.FirstCommit {
	if f.Seq == 0 {
		return nil
	}
	return &wire.FirstCommit{History: f.History, Seq: f.Seq, Unsent: f.Unsent}
}

// MarksOf takes nil for an op that is no longer known.
func MarksOf(op *wire.Op) Marks {
	first := First{op.GetFirst().GetHistory(), op.GetFirst().GetSeq(), op.GetFirst().GetUnsent()}
	return Marks{First: first, VersionControl: op.GetVersionControl(), Half: op.GetVerb() == wire.Op_DELETE && op.SavedAfter == 0, Moved: op.GetMoved()}
}

// Header is the part of an Op whose size is fixed.
type Header struct {
	Revision wire.ID
	Verb     wire.Op_Verb
	Turn
	SavedNs int64
	Marks
}

// Op is stored as its header and its directory, big-endian, and then its name and a zero byte.
type Op struct {
	Header
	Place  *wire.Place // Where it left the file.
	Output bool        // As in wire.Op. The rules that listed it may have been deleted with it.
}

// outputBit stores that in the verb.
const outputBit = 1 << 16

// Ops is one file's, oldest first.
type Ops []Op

// Add takes the revision that an op became. before is the one that the device knew until then, or nil.
func (ops Ops) Add(before, r *wire.Revision, marks Marks) Ops {
	verb := verbOf(before, r)
	ops = slices.DeleteFunc(slices.Clone(ops), func(op Op) bool { return op.Verb == verb && verb != wire.Op_MOVE })
	if len(ops) >= maxOps {
		oldest := slices.IndexFunc(ops, func(op Op) bool { return op.Verb == wire.Op_MOVE })
		ops = slices.Delete(ops, oldest, oldest+1)
	}
	return append(ops, Op{Header: Header{wire.ID(r.Id), verb, Turn{r.TimeNs, r.Seq}, r.SaveTimeNs(), marks}, Place: r.Place})
}

func verbOf(before, r *wire.Revision) wire.Op_Verb {
	isNew := before == nil || before.Deleted
	switch {
	case r.Deleted:
		return wire.Op_DELETE
	case isNew && (r.WroteContent() || r.Kind == wire.Kind_DIRECTORY):
		return wire.Op_CREATE
	case r.WroteContent() && !r.Content.EqualVT(before.GetContent()):
		return wire.Op_WRITE
	case isNew || !r.Place.EqualVT(before.Place):
		return wire.Op_MOVE
	}
	return wire.Op_SET_ATTRIBUTES
}

// Last returns the latest with one of some verbs.
func (ops Ops) Last(verbs ...wire.Op_Verb) (Op, bool) {
	for _, op := range slices.Backward(ops) {
		if slices.Contains(verbs, op.Verb) {
			return op, true
		}
	}
	return Op{}, false
}

// Made reports whether one of them became a revision.
func (ops Ops) Made(r *wire.Revision) bool {
	return slices.ContainsFunc(ops, func(op Op) bool { return bytes.Equal(op.Revision[:], r.Id) })
}

// Append adds their stored form to data.
func (ops Ops) Append(data []byte) []byte {
	for _, op := range ops {
		if op.Output {
			op.Verb |= outputBit
		}
		data, _ = binary.Append(data, binary.BigEndian, &op.Header) // Cannot fail: its size is fixed.
		data = append(append(binary.BigEndian.AppendUint64(data, op.Place.Directory), op.Place.Name...), 0)
	}
	return data
}

// Decode reads what Append wrote.
func Decode(data []byte) (ops Ops) {
	for {
		op := Op{Place: new(wire.Place)}
		size, err := binary.Decode(data, binary.BigEndian, &op.Header)
		if err != nil || len(data) < size+8 {
			return ops
		}
		op.Verb, op.Output = op.Verb&^outputBit, op.Verb&outputBit != 0
		name, rest, _ := bytes.Cut(data[size+8:], []byte{0})
		op.Place.Directory, op.Place.Name = binary.BigEndian.Uint64(data[size:]), bytes.Clone(name)
		ops, data = append(ops, op), rest
	}
}
