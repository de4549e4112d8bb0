// Package spool holds a stream's last writes, which have been answered and not yet stored, in memory that outlives the process.
package spool

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"vouch/internal/device/record"
)

// Memory outlives the process, though not the machine's next start.
type Memory interface {
	// Create returns zeroed memory, which must not exist yet.
	Create(size int) ([]byte, error)
	// Left returns what a killed process left, or nil.
	Left() []byte
	// Remove frees the memory, which is nil unless Create returned it.
	Remove(memory []byte)
}

// The spool's size.
const (
	Slots      = 8
	SlotBytes  = 1 << 20
	slotStride = record.PageSize + SlotBytes
	// Lasts is how long the spool outlives a stream, and how long a failure to make it is remembered.
	Lasts = time.Second
)

// Slot is appends to one draft that have been answered, and are not yet stored.
// The numbers are in the machine's byte order, and a tally of zero makes it free.
//
//	tally (8) | draft (8) | offset (8) | entry (8) | to the end of the page | bytes
type Slot []byte

const slotHeaderEnd = 32

// Tally is how many bytes a slot holds, and the CRC-32C of its other fields and those bytes.
type Tally struct{ Length, sum uint32 }

// Draft returns whose appends they are.
func (s Slot) Draft() uint64 { return binary.NativeEndian.Uint64(s[8:]) }

// Offset returns where they begin.
func (s Slot) Offset() int64 { return int64(binary.NativeEndian.Uint64(s[16:])) }

// Entry is the draft's last in the journal when the stream began.
func (s Slot) Entry() uint64 { return binary.NativeEndian.Uint64(s[24:]) }

// A tally is one word, so a kill cannot tear it.
func (s Slot) word() *atomic.Uint64 { return (*atomic.Uint64)(unsafe.Pointer(&s[0])) }
func (s Slot) setTally(t Tally)     { s.word().Store(uint64(t.Length)<<32 | uint64(t.sum)) }

// Tally returns the last that was set.
func (s Slot) Tally() Tally {
	word := s.word().Load()
	return Tally{uint32(word >> 32), uint32(word)}
}

// Begin gives a free slot to a draft.
func (s Slot) Begin(draft uint64, offset int64, entry uint64) Tally {
	binary.NativeEndian.PutUint64(s[8:], draft)
	binary.NativeEndian.PutUint64(s[16:], uint64(offset))
	binary.NativeEndian.PutUint64(s[24:], entry)
	return Tally{sum: s.headerSum()}
}

func (s Slot) headerSum() uint32 { return record.Sum(s[8:slotHeaderEnd]) }

// Add reports whether p fitted. It counts only once its bytes are there.
func (s Slot) Add(t *Tally, p []byte) bool {
	room := s[record.PageSize+t.Length:]
	if len(p) > len(room) {
		return false
	}
	*t = Tally{t.Length + uint32(copy(room, p)), record.ExtendSum(t.sum, p)}
	s.setTally(*t)
	return true
}

// Read copies the bytes out, and reports whether the copy is what was added.
func (s Slot) Read(t Tally, into []byte) bool {
	copy(into, s[record.PageSize:])
	return s.Matches(t, into)
}

// Matches reports whether some bytes are what was added.
func (s Slot) Matches(t Tally, data []byte) bool {
	return record.ExtendSum(s.headerSum(), data) == t.sum
}

// Spool is the slots that all drafts share. It takes memory only while there is a stream.
type Spool struct {
	Home Memory

	mu       sync.Mutex
	memory   []byte
	free     chan Slot
	users    int
	creating bool
	idle     *time.Timer
	failedAt time.Time
}

// Take waits for a free slot. If there is no spool it returns nil, and has one made in the background.
func (s *Spool) Take(spawn func(work func())) Slot {
	s.mu.Lock()
	if s.memory == nil {
		defer s.mu.Unlock()
		if !s.creating && time.Since(s.failedAt) >= Lasts {
			s.creating = true
			spawn(s.create)
		}
		return nil
	}
	s.users++
	free := s.free
	s.mu.Unlock()
	return <-free
}

func (s *Spool) create() {
	memory, err := s.Home.Create(Slots * slotStride)
	clear(memory) // So that no writer waits for a page.
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.creating = false; err != nil {
		s.failedAt = time.Now()
		return
	}
	s.memory, s.free, s.idle = memory, make(chan Slot, Slots), time.AfterFunc(Lasts, s.RemoveIfIdle)
	for one := range slices.Chunk(memory, slotStride) {
		s.free <- one
	}
}

// GiveBack frees a slot whose bytes are stored.
func (s *Spool) GiveBack(one Slot) {
	one.setTally(Tally{})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free <- one
	if s.users--; s.users == 0 {
		s.idle.Reset(Lasts)
	}
}

// RemoveIfIdle frees the memory, unless a slot is taken.
func (s *Spool) RemoveIfIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.memory != nil && s.users == 0 {
		s.idle.Stop()
		s.Home.Remove(s.memory)
		s.memory = nil
	}
}

// Left returns the slots of a killed process, in the order of their offsets.
func Left(memory Memory) []Slot {
	var slots []Slot
	for one := range slices.Chunk(memory.Left(), slotStride) {
		if len(one) == slotStride && Slot(one).Tally().Length <= SlotBytes {
			slots = append(slots, one)
		}
	}
	slices.SortFunc(slots, func(a, b Slot) int { return cmp.Compare(a.Offset(), b.Offset()) })
	return slots
}
