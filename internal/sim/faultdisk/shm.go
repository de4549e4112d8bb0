package faultdisk

import (
	"bytes"
	"syscall"
)

// Shm is one program's view of the machine's shared memory, which outlives a kill but not a power cut.
type Shm struct {
	disk *Disk
	boot *boot
}

// Shm returns the view of the program that Boot started last.
func (d *Disk) Shm() Shm {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Shm{d, d.current}
}

// Create returns zeroed memory, whose size must be whole pages.
func (s Shm) Create(size int) ([]byte, error) {
	d := s.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.current != s.boot {
		return nil, syscall.EIO
	}
	if d.shm != nil {
		return nil, syscall.EEXIST
	}
	d.shm = make([]byte, size)
	return d.shm, nil
}

// Left returns what a killed program left, or nil.
func (s Shm) Left() []byte {
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	return copyPages(s.disk.shm)
}

// Remove frees the memory, unless the program is dead.
func (s Shm) Remove([]byte) {
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	if s.disk.current == s.boot {
		s.disk.shm = nil
	}
}

// DamageShm flips a bit in the used part of about one page in oneIn, and reports whether it hit any.
//
//go:norace
func (d *Disk) DamageShm(oneIn int) (hit bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	seen := copyPages(d.shm)
	for at := 0; at < len(seen); at += PageSize {
		if page := seen[at:][:PageSize]; !bytes.Equal(page, zeroPage) && d.rand.IntN(oneIn) == 0 {
			d.shm[at+d.rand.IntN(len(bytes.TrimRight(page, "\x00")))] ^= 1 << d.rand.IntN(8)
			hit = true
		}
	}
	if hit {
		d.injected++
	}
	return hit
}

// copyPages goes from first to last, without the owner's locks: a kill waits for none.
//
//go:norace
func copyPages(memory []byte) []byte {
	if memory == nil {
		return nil
	}
	copied := make([]byte, len(memory))
	for at := 0; at < len(memory); at += PageSize {
		*(*[PageSize]byte)(copied[at:]) = *(*[PageSize]byte)(memory[at:])
	}
	return copied
}
