package database

import (
	"bytes"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/rules/timings"
)

// Nothing in a database's bytes says whether it has a journal. So one that SQLite did
// not write here settles for as long as the program that brought it is still copying.
const (
	maxCopies = 1 << 16
)

type arrival[P any] struct {
	by    P
	ended time.Time
}

// Copies holds the databases that programs of type P have just brought in. It goes
// by inode, since they may have temporary names.
type Copies[P comparable] struct {
	settling *simplelru.LRU[uint64, arrival[P]]
	copiers  *simplelru.LRU[P, time.Time] // When each last wrote to a new file.
}

// NewCopies returns an empty set.
func NewCopies[P comparable]() Copies[P] {
	settling, _ := simplelru.NewLRU[uint64, arrival[P]](maxCopies, nil)
	copiers, _ := simplelru.NewLRU[P, time.Time](maxCopies, nil)
	return Copies[P]{settling, copiers}
}

// NoteSave takes a file that no journal covered, and keeps it if a journal may yet follow it.
func (c Copies[P]) NoteSave(f *File, by P, now time.Time) {
	if mayHaveJournal(f) {
		c.settling.Add(f.Inode, arrival[P]{by, now})
		c.copiers.Add(by, now)
	}
}

// NoteWrite takes a write to a new file.
func (c Copies[P]) NoteWrite(by P, now time.Time) {
	if c.copiers.Contains(by) {
		c.copiers.Add(by, now)
	}
}

// Has reports whether a database is settling.
func (c Copies[P]) Has(inode uint64) bool { return c.settling.Contains(inode) }

// StillCopying reports whether the program that brought a database may be about to bring its journal.
// One that is slow enough to outlast the wait for its job may pause for longer.
func (c Copies[P]) StillCopying(inode uint64, now time.Time) bool {
	brought, _ := c.settling.Peek(inode)
	active, _ := c.copiers.Peek(brought.by)
	return now.Sub(active) < max(timings.Copy, active.Sub(brought.ended)-timings.Unpacking/2) && now.Sub(brought.ended) < timings.LongestCopy
}

// End stops a database settling, and reports whether it was.
func (c Copies[P]) End(inode uint64) bool { return c.settling.Remove(inode) }

// wholeHeader is the part of a database that tells it from others, and from itself after another commit.
const wholeHeader = 100

// HeaderOf returns a copy of the header that a file's first write begins with, or nil.
func HeaderOf(data []byte) []byte {
	if len(data) < wholeHeader || !isSQLite(data) {
		return nil
	}
	return bytes.Clone(data[:wholeHeader])
}

// IsCopiedInTransaction reports whether a header is that of a source which has a hot rollback journal. A log is
// no such sign: without it, a database is as it was at an earlier commit.
func IsCopiedInTransaction(header []byte, source func(suffix string) []byte) bool {
	return rollbackJournal.begins(source(rollbackJournal.suffix)) && bytes.HasPrefix(source(""), header)
}

// Source shows a database to IsCopiedInTransaction.
func (d Directory) Source(name string) func(suffix string) []byte {
	return func(suffix string) []byte {
		f := d(name + suffix)
		if f == nil {
			return nil
		}
		start := make([]byte, min(f.Size, wholeHeader))
		n, _ := f.Bytes.ReadAt(start, 0)
		return start[:n]
	}
}

func mayHaveJournal(f *File) bool {
	if f.Size == 0 || f.Size%minPageSize != 0 {
		return false
	}
	start, _ := f.start()
	return isSQLite(start)
}
