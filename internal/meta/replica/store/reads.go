package store

import (
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reads counts the disk's reads under way, by the tick in which each began. That costs a read no clock and no lock.
type reads struct {
	newest atomic.Pointer[cohort]
	older  []*cohort // Oldest first.
}

type cohort struct {
	tick    int
	running atomic.Int64
}

// ReadTicks begins a tick, and returns for how many the oldest read under way has run. Calls must not overlap.
func (s *Store) ReadTicks() int {
	r := &s.reads
	ended := r.newest.Load()
	r.newest.Store(&cohort{tick: ended.tick + 1})
	// The last one stays, since a read may be about to join it.
	r.older = append(slices.DeleteFunc(r.older, func(c *cohort) bool { return c.running.Load() == 0 }), ended)
	return ended.tick - r.older[0].tick
}

// timedFS has its files' reads counted.
type timedFS struct {
	vfs.FS
	reads *reads
}

func (f timedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return timedFile{file, f.reads}, nil
}

func (f timedFS) Unwrap() vfs.FS { return f.FS }

type timedFile struct {
	vfs.File
	reads *reads
}

func (f timedFile) ReadAt(p []byte, offset int64) (int, error) {
	c := f.reads.newest.Load()
	c.running.Add(1)
	defer c.running.Add(-1)
	return f.File.ReadAt(p, offset)
}
