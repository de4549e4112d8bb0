// Package resend decides what a device sends again when the servers have gone back to a backup.
//
// A device sends only its own ops, as they were and in their order, on top of the last revision that both histories share.
// The servers then settle races as they do for any work that was done offline.
//
// It sees values only: no disk, clock or network.
package resend

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/resend/acked"
	"vouch/internal/wire"
)

// Work is what this device has done to one file. The index stores the summary's fields in order, big-endian, and then the ops.
type Work struct {
	Summary
	Ops acked.Ops // As they were first made. Earlier releases kept none.

	displacedBy acked.First // See Displacing. It is not stored.
}

// Summary says where the work stands in the history that the device follows.
type Summary struct {
	Revision wire.ID // This device's latest,
	Seq      uint64  // with its position
	TimeNs   int64   // and the servers' time.
	BuiltOn  wire.ID // The last revision before it that was another device's.
	// Sums of what this device last made each. While the file still has that, it is this device's to send.
	Content, Place, Attributes uint64

	Deleted, VersionControl bool

	WroteSeq uint64 // The position at which Content was made. Earlier releases did not store it.
	Half     bool   // The deletion was half of a rename or a replacement, so it follows a directory's move.
	MovedSeq uint64 // The position at which Place was taken. Earlier releases did not store it.
	SavedNs  int64  // When the latest was saved, if that was before TimeNs.
	PutsBack bool   // Content, or the deletion, came from a rewind or a restore.
}

// Encode returns what the index stores, which is nothing for none.
func (w Work) Encode() []byte {
	if w.Seq == 0 && len(w.Ops) == 0 {
		return nil
	}
	data, _ := binary.Append(nil, binary.BigEndian, &w.Summary) // Cannot fail: its size is fixed.
	return w.Ops.Append(data)
}

// Decode returns the zero Work, which is none, for no data.
func Decode(data []byte) (w Work) {
	whole := make([]byte, binary.Size(w.Summary))
	w.Ops = acked.Decode(data[copy(whole, data):])
	_, _ = binary.Decode(whole, binary.BigEndian, &w.Summary) // Cannot fail: its size is fixed.
	return w
}

// After adds one of this device's revisions. before is the one that the device knew until then, or nil.
func (w Work) After(before, r *wire.Revision) Work {
	if before.GetDeleted() {
		before = nil
	}
	if before != nil && !bytes.Equal(before.Id, w.Revision[:]) {
		w.BuiltOn = wire.ID(before.Id)
	}
	w.Revision, w.Seq, w.TimeNs, w.SavedNs, w.Deleted = wire.ID(r.Id), r.Seq, r.TimeNs, r.SavedNs, r.Deleted
	if before == nil || contentSum(before) != contentSum(r) {
		if r.WroteContent() || r.Kind == wire.Kind_DIRECTORY {
			w.Content, w.WroteSeq, w.PutsBack = contentSum(r), r.Seq, r.Origin != nil
		}
	}
	if r.Deleted {
		w.PutsBack = r.Origin != nil
	}
	if before == nil || !before.Place.EqualVT(r.Place) {
		w.Place, w.MovedSeq = sum(r.Place), r.Seq
	}
	if before == nil || sum(before.Attributes) != sum(r.Attributes) {
		w.Attributes = sum(r.Attributes)
	}
	return w
}

// Record is After, and also keeps the op that the revision came of, which may be nil, unless that was sent again.
func (w Work) Record(before, r *wire.Revision, op *wire.Op, sentAgain bool, history uint64) Work {
	w, marks := w.After(before, r), acked.MarksOf(op)
	if w.VersionControl, w.Half = marks.VersionControl, marks.Half; !sentAgain {
		marks.First = cmp.Or(marks.First, acked.First{History: history, Seq: r.Seq})
		w.Ops = w.Ops.Add(before, r, marks)
		w.Ops[len(w.Ops)-1].Output = op.GetOutput()
	}
	return w
}

// SavedOver returns the id of this device's last save, if that had some content and the file now has other. Unhashed content stands for any.
func (w Work) SavedOver(content, now *wire.Content, unhashed bool) []byte {
	if op, found := w.Ops.Last(wire.Op_CREATE, wire.Op_WRITE); found && w.Content != sum(now) && (unhashed || w.Content == sum(content)) {
		return op.Revision[:]
	}
	return nil
}

// Deleting adds a deletion that found no file, when the log ended at a position.
func (w Work) Deleting(op *wire.Op, head uint64, timeNs int64) Work {
	r := &wire.Revision{Id: op.Id, Seq: head + 1, TimeNs: max(timeNs, w.TimeNs), Place: op.Place, Deleted: true}
	w.Ops = w.Ops.Add(nil, r, acked.MarksOf(op))
	return w.After(nil, r)
}

// Wrote reports whether some content is what this device last saved in the file.
func (w Work) Wrote(content *wire.Content) bool { return w.Content == sum(content) }

// Took reports whether this device last put the file at a place.
func (w Work) Took(place *wire.Place) bool { return w.Place == sum(place) }

// Displacing adds the departure of a file from a name that this device's other work has since taken. Whoever moved
// or deleted it may come later, or never, and the name must be free by then. last is as in File.
func (w Work) Displacing(file uint64, last *wire.Revision, taker Work) Work {
	if w.Seq < taker.Seq {
		w.Revision = wire.ID(opID(binary.BigEndian.AppendUint64(taker.Revision[:], file), lastStep))
		w.Seq, w.TimeNs, w.SavedNs, w.BuiltOn = taker.Seq, taker.TimeNs, taker.SavedNs, wire.ID{}
	}
	if took, found := taker.Ops.Last(wire.Op_CREATE, wire.Op_MOVE); found {
		w.displacedBy = took.First
	}
	w.PutsBack = w.PutsBack && w.Deleted == (last == nil)
	if w.Deleted = last == nil; !w.Deleted {
		w.Place = sum(last.Place)
	}
	return w
}

// follows reports whether a revision on the servers may be one that the work was built on. One from the shared
// history comes before the work, and before the histories part. The time is for servers that went back with no fork.
func (w Work) follows(r *wire.Revision, parting uint64) bool {
	return r.Seq < min(w.Seq, cmp.Or(parting, w.Seq)) && r.TimeNs <= w.TimeNs || bytes.Equal(r.Id, opID(w.BuiltOn[:], lastStep))
}

// The ops that send one file again are told apart by their steps.
const lastStep, asideStep = 0, 2

func earlierStep(verb wire.Op_Verb) byte { return asideStep + 1 + byte(verb) }

// opID names an op that sends a revision again. It must not be the revision's own
// id, which other devices' work names as a parent in the history that was lost.
func opID(revision []byte, step byte) []byte {
	id := wire.Sum(append([]byte{'r', step}, revision...))
	return id[:wire.IDSize]
}

func contentSum(r *wire.Revision) uint64 { return sum(r.Content) }

func sum(value interface{ MarshalVT() ([]byte, error) }) uint64 {
	data, _ := value.MarshalVT() // It has no way to fail.
	return xxh3.Hash(data) | 1
}
