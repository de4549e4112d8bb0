package viewfile

import (
	"bytes"
	"io"
	"math"
	"os"

	"vouch/internal/disk"
)

// replica is one copy of a file. One that misses a write is removed, so that it never passes for whole.
type replica struct {
	disk     disk.FS // Nil if there is no such copy.
	name     string
	reserved Slot
	file     disk.File // Nil unless it is whole.
	size     int       // When it was opened.
	run      uint64    // The last that changed it.
	unsynced bool
}

func (r *replica) whole() bool { return r.file != nil }

// open returns the sound records of running processes, even from a copy that is not whole.
func (r *replica) open(running func(process uint32, started uint64) bool) (found []Placed) {
	if r.disk == nil {
		return nil
	}
	file, err := r.disk.OpenFile(r.name, os.O_RDWR, 0)
	if err != nil {
		return nil
	}
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	whole := err == nil && len(data) >= int(r.reserved)*slotBytes && bytes.HasPrefix(data, []byte(magic))
	for slot := Slot(1); int(slot+1)*slotBytes <= len(data); slot++ {
		raw := data[slot*slotBytes:][:slotBytes]
		if [slotBytes]byte(raw) == [slotBytes]byte{} {
			continue
		}
		record, ok := decode(raw)
		if whole = whole && ok; ok && running(record.Process, record.Started) {
			found = append(found, Placed{slot, record})
		}
	}
	if r.file, r.size = file, len(data); !whole {
		r.spoil()
	} else {
		r.run = order.Uint64(data[slotBytes-8:])
	}
	return found
}

func (r *replica) shrink(end Slot) {
	if size := int(max(end, r.reserved)) * slotBytes; r.whole() && size < r.size {
		_ = r.file.Truncate(int64(size)) // It only saves room.
	}
}

func (r *replica) mend(image []byte, run uint64) {
	if r.whole() || r.disk == nil {
		return
	}
	file, err := r.disk.OpenFile(r.name, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return
	}
	r.file, r.unsynced = file, true
	r.write(0, make([]byte, r.reserved*slotBytes))
	r.write(0, image)
	r.sign(run)
}

func (r *replica) sign(run uint64) {
	header := make([]byte, slotBytes-8, slotBytes)
	copy(header, magic)
	r.run = run
	r.write(0, order.AppendUint64(header, run))
}

func (r *replica) sync() {
	if r.whole() && r.unsynced {
		_, _, r.unsynced = r.file.Sync(), r.disk.SyncDir("."), false // A failure costs only caution at the next start.
	}
}

func (r *replica) write(slot Slot, data []byte) {
	if !r.whole() {
		return
	}
	if _, err := r.file.WriteAt(data, int64(slot*slotBytes)); err != nil {
		r.spoil()
	}
}

// spoil removes the copy, which works on a full disk too.
func (r *replica) spoil() {
	if r.whole() {
		_, _ = r.file.Close(), r.disk.Remove(r.name)
		r.file = nil
	}
}

func (r *replica) close() error {
	if !r.whole() {
		return nil
	}
	return r.file.Close()
}
