package index

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"os"
	"slices"
)

// The witness begins with one header frame, which holds the last stamp known to be durable.
// A testimony has no run, and nor does the witness of an earlier version.
//
//	version:4 lineage:8 position:8 run:8
//
// It can only be written once the main copy is synced. Were a sync to return before it is durable too, rot in the last
// changes would pass for a torn tail after a power cut. So as not to wait twice, a sync stores those changes themselves
// in the witness, beside its fsync of the main copy. Such a tail is the stamp that they follow, and then their frames.
// Two take turns, so that the last stays whole until the next has made the header durable.
const (
	firstTailAt = 4 << 10
	tailBytes   = 64 << 10
)

// witnessed is what a witness's file says.
type witnessed struct {
	seen  *stamp // Nil unless the header is sound.
	tails []tail // Oldest first.
}

type tail struct {
	after  stamp
	frames *frameReader
}

func encodeWitness(at stamp) []byte {
	payload := order.AppendUint32(nil, formatVersion)
	payload = order.AppendUint64(order.AppendUint64(payload, at.lineage), at.position)
	if at.run != 0 {
		payload = order.AppendUint64(payload, at.run)
	}
	return appendFrame(nil, headerFrame, 0, payload)
}

// readStamp returns nil unless the next frame is a sound one.
func readStamp(r *frameReader) *stamp {
	payload, ok := r.next(headerFrame, 0)
	if !ok || len(payload) < 20 {
		return nil
	}
	var fields [24]byte
	copy(fields[:], payload[4:])
	return &stamp{order.Uint64(fields[:]), order.Uint64(fields[8:]), order.Uint64(fields[16:])}
}

func framesIn(data []byte) *frameReader {
	return &frameReader{in: bufio.NewReader(bytes.NewReader(data)), size: int64(len(data))}
}

func readWitness(r *frameReader) (w witnessed, _ error) {
	data, err := io.ReadAll(io.LimitReader(r.in, firstTailAt+2*tailBytes))
	w.seen = readStamp(framesIn(data))
	for slot := range slices.Chunk(data[min(len(data), firstTailAt):], tailBytes) {
		frames := framesIn(slot)
		if after := readStamp(frames); after != nil {
			w.tails = append(w.tails, tail{*after, frames})
		}
	}
	slices.SortFunc(w.tails, func(a, b tail) int { return cmp.Compare(a.after.position, b.after.position) })
	return w, err
}

// extend gives an image the changes that only a tail has. Within one run, a position has only ever meant one change.
func (w witnessed) extend(im *image) {
	for _, t := range w.tails {
		if t.after.lineage == im.stamp.lineage && t.after.run == im.table.lastRun() {
			for position := t.after.position + 1; position <= im.stamp.position+1; position++ {
				pairs, ok := t.frames.nextChange(im.stamp.lineage, position)
				if !ok {
					break
				} else if position > im.stamp.position {
					im.apply(pairs)
					im.whole = false
				}
			}
		}
	}
}

// storeTail makes the changes since the last sync durable in the witness, and reports whether it could.
func (x *Index) storeTail(frames []byte) bool {
	slot := append(encodeWitness(x.told), frames...)
	if x.witness == nil || x.told.run != x.run || x.told.position != x.durable || len(frames) == 0 || len(slot) > tailBytes {
		return false
	}
	x.tails++
	_, err := x.witness.WriteAt(slot, firstTailAt+x.tails%2*tailBytes)
	return err == nil && x.witness.Sync() == nil
}

// testify runs after the fsync, so the witness is never ahead of a sound index.
func (x *Index) testify(at stamp, hasTail bool) {
	x.durable, x.told = at.position, at
	if x.witness == nil {
		x.witness, _ = x.disk.OpenFile(witnessName, os.O_WRONLY|os.O_CREATE, 0o600)
		_ = x.disk.SyncDir(".")
	}
	if x.witness != nil {
		if _, _ = x.witness.WriteAt(encodeWitness(at), 0); !hasTail {
			_ = x.witness.Sync()
		}
	}
	x.testified.Store(at.position)
}

// dropTails follows a rewrite, which is to leave no trace of what was deleted.
func (x *Index) dropTails() {
	if x.witness != nil {
		_ = x.witness.Truncate(int64(len(encodeWitness(x.told))))
	}
}
