// Package database decides how a database and its companions, the files that its
// program keeps beside it, may sync. They only make sense together, and only on the
// machine that has them all. So a companion never syncs, and a database neither
// leaves nor is replaced while a companion holds a part of it.
//
// Every answer follows from a file's name, its bytes and its neighbours at the time
// of asking, so it does not matter which calls put them there.
package database

import (
	"bytes"
	"io"
	"slices"
)

// File is a regular file as it stands now.
type File struct {
	Bytes    io.ReaderAt
	Size     int64
	Open     bool
	Writable bool // Somebody has it open for writing.
	// WriteOnly says that no writer can read it, so none is a database's program.
	WriteOnly bool

	Inode   uint64
	Foreign bool // Its bytes are another device's revision.
	Sent    bool // The servers have it, which they never do a companion.
	// JournalOf is the inode of the database for which SQLite began this journal. It is zero for one that was copied in.
	JournalOf uint64
}

// ReaderFunc makes an io.ReaderAt of a read that is short only at the end of the file.
type ReaderFunc func(p []byte, offset int64) (int, error)

// ReadAt implements io.ReaderAt.
func (read ReaderFunc) ReadAt(p []byte, offset int64) (int, error) {
	n, err := read(p, offset)
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

// Directory returns the regular file that has a name, or nil.
type Directory func(name string) *File

const (
	headerSize = 20
	// minPageSize divides the size of every SQLite database, encrypted or not.
	minPageSize = 512
)

// MayBeOne reports a size that only a file's header tells from a database's.
func MayBeOne(size uint64) bool { return size%minPageSize == 0 }

// start returns a file's first bytes.
func (f *File) start() (start []byte, readable bool) {
	start = make([]byte, min(f.Size, headerSize))
	n, _ := f.Bytes.ReadAt(start, 0)
	return start[:n], n == len(start)
}

func isSQLite(start []byte) bool { return bytes.HasPrefix(start, []byte("SQLite format 3\x00")) }

// usesLog reports whether a database's header puts it in WAL mode.
func usesLog(start []byte) bool { return isSQLite(start) && len(start) == headerSize && start[19] == 2 }

// isBlank is true of a companion that has yet to get its header, or whose transaction is over.
func isBlank(start []byte) bool { return len(bytes.Trim(start[:min(len(start), 8)], "\x00")) == 0 }

// IsCompanion reports whether a file belongs to a database. The name alone is not enough: "travel-journal" must sync.
func (d Directory) IsCompanion(name string) bool {
	owner, role := parse(name)
	if role == nil || role == lockTable {
		return false
	}
	f := d(name)
	if f == nil {
		return false
	}
	start, readable := f.start()
	if role == superJournal || role.begins(start) {
		return true
	}
	database := d(owner)
	if database == nil || !readable && (f.Foreign || f.Sent) {
		return false
	}
	header, _ := database.start()
	// An encrypted database has no header, and a new one is empty until its first journal is written.
	return isSQLite(header) || isBlank(start) && database.Size%minPageSize == 0 && (database.Size > 0 || database.Writable || f.Size > 0)
}

// IsLockTable reports whether a file is where LMDB's programs keep their locks. Even reading changes it.
func (d Directory) IsLockTable(name string) bool {
	owner, role := parse(name)
	if role != lockTable || d(name) == nil {
		return false
	}
	start, readable := d(name).start()
	if database := d(owner); database != nil && readable && isBlank(start) {
		header, _ := database.start()
		return slices.ContainsFunc(role.magics, func(magic string) bool { return bytes.Contains(header, []byte(magic)) })
	}
	return role.begins(start)
}

// IsDatabase reports whether a file is SQLite's or LMDB's.
func (d Directory) IsDatabase(name string) bool {
	f := d(name)
	if f == nil {
		return false
	}
	start, _ := f.start()
	return isSQLite(start) || slices.ContainsFunc(LockTables(name), d.IsLockTable)
}

// IsTiedToName reports whether a program that opens these bytes will look for companions by the name that it used.
// Once other bytes have that name, the two sets would share them.
func (f *File) IsTiedToName() bool {
	start, readable := f.start()
	mayBeSQLite := isSQLite(start) || !readable && !f.WriteOnly && MayBeOne(uint64(f.Size)) // Its header may have yet to be fetched.
	return f.Writable && mayBeSQLite || usesLog(start)
}

// InUse reports whether giving a file other bytes or another name would break a database.
// Connections in WAL mode and of LMDB share a file that describes one set of bytes,
// so even those that only read count.
func (d Directory) InUse(name string) bool {
	f := d(name)
	if f == nil {
		return false
	}
	if f.Open && (f.IsTiedToName() || d.isShared(name)) {
		return true
	}
	return slices.ContainsFunc(append(Companions(name), LockTables(name)...), d.isShared) || d.Journal(name).Hot()
}

// isShared reports whether a database's programs have a file open to work together.
func (d Directory) isShared(name string) bool {
	f := d(name)
	return f != nil && f.Open && (d.IsCompanion(name) || d.IsLockTable(name))
}

// IsDisposable reports whether a companion holds nothing that could be missed.
func (d Directory) IsDisposable(name string) bool {
	owner, role := parse(name)
	start, readable := d(name).start()
	if role == writeAheadLog && role.begins(start) {
		return isApplied(d(name), d(owner))
	}
	return readable && (isBlank(start) || role != rollbackJournal && role.begins(start))
}
