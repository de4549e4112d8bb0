// Package viewfile remembers, across a restart of the client, which revision each
// running program has read.
//
// It lies outside the index, whose loss the programs may survive. It is never
// synced after the start, because no program survives a power cut. They survive
// the loss of the state directory too, or its return from a backup, so a second
// copy lies outside that, and is believed unless it has missed a run.
//
// The file is an array of 64-byte slots, each changed by one write. The first
// holds the magic text and, in its last 8 bytes, how many runs of the client have
// changed the file. It is written last. Any other is all zeros, or:
//
//	process  flags  started  folder  file  name  revision  checksum
//	4        4      8        8       8     8     16        8
package viewfile

import (
	"encoding/binary"
	"errors"
	"slices"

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
	// Filled, Part and Written are for the file of exits.
	Filled
	Part
	Written
	// OtherName marks a further Name by which the process may have reached a File.
	OtherName
	// Directory marks a File that is a directory, with the hash of a path by which the process read in it as its Name.
	Directory
	// Doubted says that the index may be behind what was read.
	Doubted
	// Deleted is for the file of exits.
	Deleted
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

// Placed is a record in its slot.
type Placed struct {
	Slot
	Record
}

// Homes are the directories that have a copy. Outside may be nil.
type Homes struct{ State, Outside disk.FS }

// File is the open file. Its caller keeps calls apart.
type File struct {
	state, outside replica
	image          []byte // What each copy should hold, but for the magic text.
	free           []Slot
	outdated       bool
	run            uint64
}

// Open returns the records of the processes that are running. A file whose
// copies are all missing, damaged or of another version is not Whole.
func Open(homes Homes, name string, running func(process uint32, started uint64) bool) (*File, []Placed) {
	f := &File{state: replica{disk: homes.State, name: name, reserved: reserved}, outside: replica{disk: homes.Outside, name: name, reserved: 1}}
	found, outside := f.state.open(running), f.outside.open(running)
	if f.run = max(f.state.run, f.outside.run) + 1; f.state.run > f.outside.run {
		f.outside.spoil()
	} else if f.outside.whole() && (!f.state.whole() || !slices.Equal(found, outside)) {
		found, f.outdated = outside, true
		f.state.spoil()
	}
	f.image = make([]byte, slotBytes)
	for _, placed := range found {
		for f.end() < placed.Slot {
			f.Free(f.grow())
		}
		f.image = append(f.image, placed.encode()...)
	}
	f.state.shrink(f.end())
	f.outside.shrink(f.end())
	return f, found
}

func (f *File) end() Slot { return Slot(len(f.image) / slotBytes) }

func (f *File) grow() Slot {
	f.image = append(f.image, make([]byte, slotBytes)...)
	return f.end() - 1
}

// Whole reports whether some copy holds every record that the file was given.
func (f *File) Whole() bool { return f.state.whole() || f.outside.whole() }

// Outdated reports whether the state directory had lost records, so that the rest of it may be behind them too.
func (f *File) Outdated() bool { return f.outdated }

// Mend makes each copy that is not whole anew, if its disk allows.
func (f *File) Mend() {
	f.outside.mend(f.image, f.run)
	f.state.mend(f.image, f.run)
}

// Sync keeps a power cut from making a mended file look damaged.
func (f *File) Sync() { f.state.sync() }

// Put stores a record in its slot, and first gives it one if need be.
func (f *File) Put(slot *Slot, record Record) {
	if last := len(f.free) - 1; *slot == 0 && last >= 0 {
		*slot, f.free = f.free[last], f.free[:last]
	} else if *slot == 0 {
		*slot = f.grow()
	}
	f.write(*slot, record.encode())
}

// Free gives back the slots of a process that has ended. Their records may stay: Open leaves them out.
func (f *File) Free(slots ...Slot) {
	for _, slot := range slots {
		if slot != 0 {
			f.free = append(f.free, slot)
		}
	}
}

// Close closes the file. The copy outside takes memory, so it goes unless some program still needs it.
func (f *File) Close(needed bool) error {
	if !needed {
		f.outside.spoil()
	}
	return errors.Join(f.state.close(), f.outside.close())
}

func (f *File) write(slot Slot, data []byte) {
	copy(f.image[slot*slotBytes:], data)
	for _, r := range [...]*replica{&f.outside, &f.state} {
		if r.run != f.run {
			r.sign(f.run)
		}
		r.write(slot, data)
	}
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
