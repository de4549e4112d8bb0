package process

import (
	"errors"
	"math"

	"golang.org/x/sys/unix"

	"vouch/internal/device/vfs"
)

// Programs can use up the client's descriptors by keeping files open. The table
// keeps some of its own, so that it can still see who calls. It is locked in all of this.

const (
	spareDescriptors = 8
	ownDescriptors   = 48 // What a client has with no program calling, and more.
)

// shareOfDescriptors is how many of the client's its watches may have. The other half is for its files and connections.
func shareOfDescriptors() int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It only fails for a bad argument.
	return max(spareDescriptors, int(min(limit.Cur, math.MaxInt32)/2)-ownDescriptors)
}

// Admit keeps a place for a process's watch while it opens a file to write, if there is one. Nothing that it wrote could be sent otherwise. It locks the table.
func (t *Table) Admit(p vfs.Process) (opened func(), ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := t.watch(p)
	if len(t.known) > t.room {
		t.recent.Purge()
	}
	if len(t.known) > t.room && w.references == 1 {
		w.release()
		return nil, false
	}
	return w.Close, true
}

// open gives up a spare, or something that is only remembered, if there is no descriptor left.
func (t *Table) open(try func() (int, error)) (int, error) {
	for {
		fd, err := try()
		if err == nil {
			t.addSpares(fd)
		}
		if !errors.Is(err, unix.EMFILE) && !errors.Is(err, unix.ENFILE) || !t.freeOne() {
			return fd, err
		}
	}
}

func (t *Table) addSpares(like int) {
	for len(t.spares) < spareDescriptors {
		fd, err := unix.FcntlInt(uintptr(like), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return
		}
		t.spares = append(t.spares, fd)
	}
}

func (t *Table) freeOne() bool {
	if t.freeSpare() {
		return true
	}
	_, _, freed := t.stats.RemoveOldest()
	if !freed {
		_, _, freed = t.recent.RemoveOldest()
	}
	return freed
}

func (t *Table) freeSpare() bool {
	last := len(t.spares) - 1
	if last >= 0 {
		_ = unix.Close(t.spares[last])
		t.spares = t.spares[:last]
	}
	return last >= 0
}

// close keeps a descriptor as a spare if one is lacking.
func (t *Table) close(fd int) {
	if len(t.spares) < spareDescriptors {
		t.spares = append(t.spares, fd)
	} else {
		_ = unix.Close(fd)
	}
}

func (t *Table) openFile(path string) (int, error) {
	return t.open(func() (int, error) { return unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0) })
}

// read returns nothing for a file that cannot be read.
func (t *Table) read(path string) []byte {
	fd, err := t.openFile(path)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	for data := []byte{}; ; {
		n, _ := unix.Read(fd, t.line[:])
		if n <= 0 {
			return data
		}
		data = append(data, t.line[:n]...)
	}
}
