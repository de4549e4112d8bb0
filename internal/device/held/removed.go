package held

import (
	"encoding/binary"
	"slices"

	"vouch/internal/device/finished"
)

// Removed are the held files that were read and then deleted, or copied out and then overwritten. Their bytes may come back, as from git's stash.
type Removed []removed

type removed struct {
	size    int64
	sample  uint64
	readers []Program
}

const maxRemoved = 64

// Note takes a draft as it is deleted or overwritten. sample is a hash of some of its bytes.
func (s *Removed) Note(r *Record, isDeleted bool, size int64, sample func() uint64) {
	readers := slices.DeleteFunc(slices.Clone(r.readers), func(p Program) bool { return !isDeleted && !p.Copies })
	if r.StaysHeld() && len(readers) > 0 && (size > 0 || isVersioned(readers)) {
		*s = append((*s)[max(0, len(*s)+1-maxRemoved):], removed{size, sample(), readers})
	}
}

// TakeBack reports whether a save brings one back. Only version control can do that again.
func (s *Removed) TakeBack(writer Program, size int64, sample func() uint64) bool {
	handsOn := func(reader Program) bool {
		return reader.worksWith(writer) || reader.IsVersionControl && writer.IsVersionControl || reader.Copies && writer.Copies
	}
	i := slices.IndexFunc(*s, func(r removed) bool {
		// An empty one's sample is its name, and a stash follows a file that was renamed.
		return r.size == size && slices.ContainsFunc(r.readers, handsOn) && (size == 0 && writer.Unstashes || r.sample == sample())
	})
	if i >= 0 && !writer.IsVersionControl {
		*s = slices.Delete(*s, i, i+1)
	}
	return i >= 0
}

// Forget takes bytes that a person has accepted.
func (s *Removed) Forget(size int64, sample func() uint64) {
	*s = slices.DeleteFunc(*s, func(r removed) bool { return r.size == size && r.sample == sample() })
}

func isVersioned(readers []Program) bool {
	return slices.ContainsFunc(readers, func(p Program) bool { return p.IsVersionControl })
}

// Encode keeps those that version control has read, since a stash outlasts the client.
func (s *Removed) Encode() (data []byte) {
	for _, r := range *s {
		if isVersioned(r.readers) {
			data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, uint64(r.size)), r.sample)
		}
	}
	return data
}

// DecodeRemoved undoes Encode.
func DecodeRemoved(data []byte) (s Removed) {
	readers := []Program{{Line: []finished.ID{0}, IsVersionControl: true}}
	for ; len(data) >= 16; data = data[16:] {
		s = append(s, removed{int64(binary.BigEndian.Uint64(data)), binary.BigEndian.Uint64(data[8:]), readers})
	}
	return s
}
