package content

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"vouch/internal/device/store/record"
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

const (
	spoolSlots = 8
	slotBytes  = 1 << 20
	slotStride = pageSize + slotBytes
	// spoolLasts is how long the spool outlives a stream, and how long a failure to make it is remembered.
	spoolLasts = time.Second
)

// slot is appends to one draft that have been answered, and are not yet stored.
// The numbers are in the machine's byte order, and a tally of zero makes it free.
//
//	tally (8) | draft (8) | offset (8) | entry (8) | to the end of the page | bytes
type slot []byte

const slotHeaderEnd = 32

// tally is how many bytes a slot holds, and the CRC-32C of its other fields and those bytes.
type tally struct{ length, sum uint32 }

func (s slot) draft() ID     { return ID(binary.NativeEndian.Uint64(s[8:])) }
func (s slot) offset() int64 { return int64(binary.NativeEndian.Uint64(s[16:])) }

// entry is the draft's last in the journal when the stream began.
func (s slot) entry() uint64 { return binary.NativeEndian.Uint64(s[24:]) }

// A tally is one word, so a kill cannot tear it.
func (s slot) word() *atomic.Uint64 { return (*atomic.Uint64)(unsafe.Pointer(&s[0])) }
func (s slot) setTally(t tally)     { s.word().Store(uint64(t.length)<<32 | uint64(t.sum)) }

func (s slot) tally() tally {
	word := s.word().Load()
	return tally{uint32(word >> 32), uint32(word)}
}

func (s slot) begin(draft ID, offset int64, entry uint64) tally {
	binary.NativeEndian.PutUint64(s[8:], uint64(draft))
	binary.NativeEndian.PutUint64(s[16:], uint64(offset))
	binary.NativeEndian.PutUint64(s[24:], entry)
	return tally{sum: s.headerSum()}
}

func (s slot) headerSum() uint32 { return record.Sum(s[8:slotHeaderEnd]) }

// add reports whether p fitted. It counts only once its bytes are there.
func (s slot) add(t *tally, p []byte) bool {
	room := s[pageSize+t.length:]
	if len(p) > len(room) {
		return false
	}
	*t = tally{t.length + uint32(copy(room, p)), record.ExtendSum(t.sum, p)}
	s.setTally(*t)
	return true
}

// read copies the bytes out, and reports whether the copy is what was added.
func (s slot) read(t tally, into []byte) bool {
	copy(into, s[pageSize:])
	return s.matches(t, into)
}

func (s slot) matches(t tally, data []byte) bool {
	return record.ExtendSum(s.headerSum(), data) == t.sum
}

// spool is the slots that all drafts share. It takes memory only while there is a stream.
type spool struct {
	home Memory

	mu       sync.Mutex
	memory   []byte
	free     chan slot
	users    int
	creating bool
	idle     *time.Timer
	failedAt time.Time
}

// take waits for a free slot. If there is no spool it returns nil, and has one made in the background.
func (s *spool) take(spawn func(work func())) slot {
	s.mu.Lock()
	if s.memory == nil {
		defer s.mu.Unlock()
		if !s.creating && time.Since(s.failedAt) >= spoolLasts {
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

func (s *spool) create() {
	memory, err := s.home.Create(spoolSlots * slotStride)
	clear(memory) // So that no writer waits for a page.
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.creating = false; err != nil {
		s.failedAt = time.Now()
		return
	}
	s.memory, s.free, s.idle = memory, make(chan slot, spoolSlots), time.AfterFunc(spoolLasts, s.removeIfIdle)
	for one := range slices.Chunk(memory, slotStride) {
		s.free <- one
	}
}

func (s *spool) giveBack(one slot) {
	one.setTally(tally{})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free <- one
	if s.users--; s.users == 0 {
		s.idle.Reset(spoolLasts)
	}
}

func (s *spool) removeIfIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.memory != nil && s.users == 0 {
		s.idle.Stop()
		s.home.Remove(s.memory)
		s.memory = nil
	}
}

// storeSpooled gives the drafts what a killed run had answered but not stored.
// If the disk refuses, a draft stays as far as it had got.
func (r *recovery) storeSpooled() {
	if r.cfg.Memory == nil {
		return
	}
	defer r.cfg.Memory.Remove(nil)
	var slots []slot
	for one := range slices.Chunk(r.cfg.Memory.Left(), slotStride) {
		if len(one) == slotStride && slot(one).tally().length <= slotBytes {
			slots = append(slots, one)
		}
	}
	slices.SortFunc(slots, func(a, b slot) int { return cmp.Compare(a.offset(), b.offset()) })
	for _, one := range slots {
		d, data := r.continuedBy(one), make([]byte, one.tally().length)
		if d == nil || !one.read(one.tally(), data) {
			continue
		}
		if stored := d.Size() - one.offset(); stored >= 0 && stored < int64(len(data)) {
			if size := d.Size(); d.writeNow(offline, data[stored:], size) == nil && !one.matches(one.tally(), data) {
				_ = d.Truncate(offline, size)
			}
		}
	}
}

// continuedBy returns a slot's draft, unless that has gone back to a sync, or with a
// backup to before the stream. Its length could fit, and make a file that nobody wrote.
func (r *recovery) continuedBy(one slot) *Draft {
	i := slices.IndexFunc(r.reported, func(found Recovered) bool { return found.ID == one.draft() })
	if i < 0 || r.reported[i].Draft == nil || r.reported[i].Broken {
		return nil
	}
	d := r.reported[i].Draft
	if d.v.state.Clean || d.v.state.Seq < one.entry() {
		return nil
	}
	return d
}
