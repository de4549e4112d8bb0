package viewfile

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"vouch/internal/wire"
)

// A second file of the same form lists the files that running programs have moved or deleted.
// An exit takes one record, whose Revision holds the length and the checksum of Unseen, and
// one more, flagged Part and numbered by its Name, for each 16 bytes of that.

// Exit is a file that a process took from its name.
type Exit struct {
	Process uint32
	Started uint64
	Folder  uint64
	File    uint64
	Name    uint64 // A hash of the place that it left.
	Deleted bool   // Its deletion has been queued.
	Written bool   // The process has written at that place since.
	Filled  bool   // The servers have something at that place again.
	Unseen  []byte // What the file held, if the process had not seen that.
}

// OpenExits returns the exits of the processes that are running, each with its slots.
func OpenExits(homes Homes, running func(process uint32, started uint64) bool, keep func(Exit, []Slot)) *File {
	f, found := Open(homes, ExitsName, running)
	groups := map[Record][]Placed{}
	for _, p := range found {
		of := Record{Process: p.Process, Started: p.Started, Folder: p.Folder, File: p.File}
		groups[of] = append(groups[of], p)
	}
	for _, group := range groups {
		slices.SortFunc(group, func(a, b Placed) int {
			return cmp.Or(cmp.Compare(a.Flags&Part, b.Flags&Part), cmp.Compare(a.Name, b.Name))
		})
		var slots []Slot
		var data []byte
		for _, p := range group {
			slots, data = append(slots, p.Slot), append(data, p.Revision[:]...)
		}
		head := group[0]
		if head.Flags&Part != 0 {
			f.erase(slots)
			continue
		}
		exit := Exit{head.Process, head.Started, head.Folder, head.File, head.Name, head.Flags&Deleted != 0, head.Flags&Written != 0, head.Flags&Filled != 0, nil}
		data = data[wire.IDSize:]
		if data = data[:min(order.Uint64(head.Revision[:]), uint64(len(data)))]; len(data) > 0 && summary(data) == head.Revision {
			exit.Unseen = data
		}
		keep(exit, slots)
	}
	return f
}

// PutExit stores an exit in the slots of the last one of that process and file, and returns those that it has now.
func (f *File) PutExit(slots []Slot, exit Exit) []Slot {
	head := Record{Process: exit.Process, Started: exit.Started, Folder: exit.Folder, File: exit.File, Name: exit.Name, Revision: summary(exit.Unseen)}
	if exit.Filled {
		head.Flags = Filled
	}
	if exit.Deleted {
		head.Flags |= Deleted
	}
	if exit.Written {
		head.Flags |= Written
	}
	records := []Record{head}
	for chunk := range slices.Chunk(exit.Unseen, wire.IDSize) {
		part := head
		part.Flags, part.Name, part.Revision = Part, uint64(len(records)), wire.ID{}
		copy(part.Revision[:], chunk)
		records = append(records, part)
	}
	slots = append(slots, make([]Slot, max(0, len(records)-len(slots)))...)
	for i, record := range records {
		f.Put(&slots[i], record)
	}
	f.erase(slots[len(records):])
	return slots[:len(records)]
}

func summary(data []byte) wire.ID {
	return wire.ID(order.AppendUint64(order.AppendUint64(nil, uint64(len(data))), xxh3.Hash(data)))
}

// erase frees the slots of a process that is still running.
func (f *File) erase(slots []Slot) {
	for _, slot := range slots {
		f.write(slot, make([]byte, slotBytes))
		f.Free(slot)
	}
}
