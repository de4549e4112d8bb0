package known

import (
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	unit       = 32
	headerSize = 8 * unit
	growth     = 16 << 10
	// maxSize is address space, and has room for ten million names. Only what is used takes memory.
	maxSize = 1 << 30
)

// slot is a record's offset, in units.
type slot uint32

// arena is a mapped file of records, end to end. A record keeps its size for good, so the file can be read at any instant.
type arena struct {
	file   *os.File
	memory []byte
	size   int
	end    slot
	spare  map[uint8][]slot // By size.
}

// Open maps the ledger at path. With os.O_CREATE it makes an empty one.
func Open(path string, flags int) (*Ledger, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	a := arena{file: file, end: headerSize / unit, spare: map[uint8][]slot{}}
	info, err := file.Stat()
	if err == nil {
		a.size = int(info.Size())
		err = a.reserve(headerSize)
	}
	if err == nil {
		a.memory, err = unix.Mmap(int(file.Fd()), 0, maxSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return load(a), nil
}

// DeviceIn returns Header.Device from a ledger that another process may have open.
func DeviceIn(path string) (device uint64, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	err = binary.Read(io.NewSectionReader(file, int64(unsafe.Offsetof(Header{}.Device)), headerSize), binary.NativeEndian, &device)
	return device, err
}

// Close leaves the file for the next to open.
func (l *Ledger) Close() error { return errors.Join(unix.Munmap(l.memory), l.file.Close()) }

// reserve allocates pages ahead, since one that found no room when it was touched would kill the process.
func (a *arena) reserve(size int) error {
	for a.size < size {
		if a.size == maxSize {
			return unix.ENOSPC
		}
		if err := unix.Fallocate(int(a.file.Fd()), 0, int64(a.size), growth); err == nil {
			a.size += growth
		} else if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
	return nil
}

func (a *arena) at(s slot) *record { return (*record)(unsafe.Pointer(&a.memory[int(s)*unit])) }

// survey finds the spare slots and the end, and yields the rest. It stops at a record that overruns its room.
func (a *arena) survey() iter.Seq[slot] {
	return func(yield func(slot) bool) {
		for a.goesOn() && a.fits(a.end) {
			s := a.end
			if a.end += slot(a.at(s).units); a.at(s).kind == free {
				a.release(s)
			} else if !yield(s) {
				return
			}
		}
	}
}

func (a *arena) goesOn() bool { return int(a.end)*unit < a.size && a.at(a.end).units > 0 }

func (a *arena) fits(s slot) bool {
	room := int(a.at(s).units) * unit
	return int(s)*unit+room <= a.size && int(unsafe.Sizeof(record{}))+int(a.at(s).length) <= room
}

func (a *arena) store(r record, name string) (s slot, stored bool) {
	kind := r.kind
	r.kind, r.length, r.units = free, uint16(len(name)), uint8((int(unsafe.Sizeof(r))+len(name)+unit-1)/unit)
	if spare := a.spare[r.units]; len(spare) > 0 {
		s, a.spare[r.units] = spare[len(spare)-1], spare[:len(spare)-1]
	} else if a.reserve(int(a.end+slot(r.units))*unit) == nil {
		s, a.end = a.end, a.end+slot(r.units)
	} else {
		return 0, false
	}
	*a.at(s) = r
	copy(a.at(s).name(), name)
	a.at(s).kind = kind // Last, so that half a record is none.
	return s, true
}

func (a *arena) release(s slot) {
	r := a.at(s)
	r.kind, a.spare[r.units] = free, append(a.spare[r.units], s)
}
