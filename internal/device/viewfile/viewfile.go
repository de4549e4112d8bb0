// Package viewfile remembers, across a restart of the client, which revision each
// running program has read.
//
// It lies outside the index, whose loss the programs may survive. It is never
// synced after the start, because no program survives a power cut.
//
// The file is an array of 64-byte slots, each changed by one write. The first
// holds the magic text, and is written last. Any other is all zeros, or:
//
//	process  flags  started  folder  file  name  revision  checksum
//	4        4      8        8       8     8     16        8
package viewfile

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"os"

	"github.com/zeebo/xxh3"

	"vouch/internal/disk"
	"vouch/internal/wire"
)

// The files' names in the state directory.
const (
	ViewsName = "views"
	ExitsName = "exits"
)

const (
	magic     = "vouch views 1\n"
	slotBytes = 64
	// reserved slots are written at the start, so that they can be had on a full disk.
	reserved = 1024
)

// Flags qualify a Record.
type Flags uint32

const (
	// Stale says that somebody else's revision has replaced the one that was read.
	Stale Flags = 1 << iota
	// ReadAll is about a whole process: it read too many files to list.
	ReadAll
	// Unsure is about a whole process: some of its records were lost.
	Unsure
	// Sent marks a second record for a file: a save that the servers may have. Its Name
	// is the start of the first record's Revision, and it is void once that has changed.
	Sent
	// LostExits is about a whole process: the record of what it moved and deleted was lost.
	LostExits
	// Filled and Part are for the file of exits.
	Filled
	Part
)

// Record is what one process has read of one file, or with no file, its own flags.
type Record struct {
	Process  uint32
	Flags    Flags
	Started  uint64
	Folder   uint64
	File     uint64
	Name     uint64 // A hash of the file's place.
	Revision wire.ID
}

// Slot is where a record is. Zero is none yet.
type Slot int64

// File is the open file. Its caller keeps calls apart.
type File struct {
	disk disk.FS
	name string
	file disk.File // Nil unless it is whole.
	free []Slot
	end  Slot
}

// Open calls keep for each record, and frees the slots of those that it declines.
// A file that is missing, damaged or of another version is not Whole.
func Open(fsys disk.FS, name string, keep func(Slot, Record) bool) *File {
	f := &File{disk: fsys, name: name, end: 1}
	file, err := fsys.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return f
	}
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	whole := err == nil && len(data) >= reserved*slotBytes && bytes.HasPrefix(data, []byte(magic))
	for slot := Slot(1); int(slot+1)*slotBytes <= len(data); slot++ {
		raw := data[slot*slotBytes:][:slotBytes]
		if [slotBytes]byte(raw) == [slotBytes]byte{} {
			continue
		}
		record, ok := decode(raw)
		if whole = whole && ok; ok && keep(slot, record) {
			for ; f.end < slot; f.end++ {
				f.free = append(f.free, f.end)
			}
			f.end++
		}
	}
	if f.file = file; !whole {
		f.spoil()
	} else if size := int(max(f.end, reserved)) * slotBytes; size < len(data) {
		_ = file.Truncate(int64(size)) // It only saves room.
	}
	return f
}

// Whole reports whether the file holds every record that it was given.
func (f *File) Whole() bool { return f.file != nil }

// Mend makes a file that is not whole anew, if the disk allows. The caller puts every record again.
func (f *File) Mend(putAll func()) {
	if f.Whole() {
		return
	}
	file, err := f.disk.OpenFile(f.name, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return
	}
	f.file = file
	f.write(0, make([]byte, reserved*slotBytes))
	putAll()
	f.write(0, []byte(magic))
}

// Sync keeps a power cut from making a mended file look damaged.
func (f *File) Sync() {
	if f.file != nil {
		_, _ = f.file.Sync(), f.disk.SyncDir(".") // A failure costs only caution at the next start.
	}
}

// Put stores a record in its slot, and first gives it one if need be.
func (f *File) Put(slot *Slot, record Record) {
	if last := len(f.free) - 1; *slot == 0 && last >= 0 {
		*slot, f.free = f.free[last], f.free[:last]
	} else if *slot == 0 {
		*slot = f.end
		f.end++
	}
	f.write(*slot, record.encode())
}

// Free gives back the slots of a process that has ended. Their records may stay: Open is told to decline them.
func (f *File) Free(slots ...Slot) {
	for _, slot := range slots {
		if slot != 0 {
			f.free = append(f.free, slot)
		}
	}
}

// Close closes the file.
func (f *File) Close() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}

func (f *File) write(slot Slot, data []byte) {
	if f.file == nil {
		return
	}
	if _, err := f.file.WriteAt(data, int64(slot*slotBytes)); err != nil {
		f.spoil()
	}
}

// spoil removes the file, which works on a full disk too.
func (f *File) spoil() {
	_, _ = f.file.Close(), f.disk.Remove(f.name)
	f.file = nil
}

var order = binary.BigEndian

func (r Record) encode() []byte {
	raw := order.AppendUint32(order.AppendUint32(make([]byte, 0, slotBytes), r.Process), uint32(r.Flags))
	for _, number := range [...]uint64{r.Started, r.Folder, r.File, r.Name} {
		raw = order.AppendUint64(raw, number)
	}
	raw = append(raw, r.Revision[:]...)
	return order.AppendUint64(raw, xxh3.Hash(raw))
}

func decode(raw []byte) (r Record, ok bool) {
	n, _ := binary.Decode(raw, order, &r) // A slot is longer than a record.
	return r, order.Uint64(raw[n:]) == xxh3.Hash(raw[:n])
}
