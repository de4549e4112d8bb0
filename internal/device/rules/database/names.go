package database

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// role is a kind of file that is kept beside a database.
type role struct {
	suffix string
	magics []string // It begins with one of these while it has content.
}

var (
	rollbackJournal = &role{"-journal", []string{"\xd9\xd5\x05\xf9\x20\xa1\x63\xd7"}}
	writeAheadLog   = &role{"-wal", []string{"\x37\x7f\x06\x82", "\x37\x7f\x06\x83"}}
	logIndex        = &role{"-shm", []string{"\x18\xe2\x2d\x00", "\x00\x2d\xe2\x18"}}
	lockTable       = &role{"-lock", []string{"\xde\xc0\xef\xbe", "\xbe\xef\xc0\xde"}} // LMDB's.
	superJournal    = &role{}                                                          // It ties a transaction over several databases.

	journalRoles = []*role{rollbackJournal, writeAheadLog}
	suffixRoles  = []*role{rollbackJournal, writeAheadLog, logIndex, lockTable}

	superJournalName = regexp.MustCompile(`^(.+)-mj[0-9A-F]{6}9[0-9A-F]{2}$`)
)

// LMDB uses these names when it has a directory to itself.
const (
	lockTableName = "lock.mdb"
	dataName      = "data.mdb"
)

func (r *role) begins(start []byte) bool {
	return slices.ContainsFunc(r.magics, func(magic string) bool { return bytes.HasPrefix(start, []byte(magic)) })
}

// parse returns a nil role unless a companion could have the name.
func parse(name string) (owner string, _ *role) {
	if name == lockTableName {
		return dataName, lockTable
	}
	for _, role := range suffixRoles {
		if owner, ok := strings.CutSuffix(name, role.suffix); ok && owner != "" {
			return owner, role
		}
	}
	if strings.Contains(name, "-mj") {
		if match := superJournalName.FindStringSubmatch(name); match != nil {
			return match[1], superJournal
		}
	}
	return "", nil
}

// Owner returns the name of the database, if a companion could have this one.
func Owner(name string) (string, bool) {
	owner, role := parse(name)
	return owner, role != nil
}

// Log returns the name of a database's write-ahead log.
func Log(name string) string { return name + writeAheadLog.suffix }

// Journals returns the names from which SQLite would recover a database.
func Journals(name string) []string {
	return []string{name + rollbackJournal.suffix, name + writeAheadLog.suffix}
}

// Companions returns the names at which a database's programs look for them.
func Companions(name string) []string { return append(Journals(name), name+logIndex.suffix) }

// LockTables returns the names at which LMDB looks for a database's locks.
func LockTables(name string) []string {
	if name == dataName {
		return []string{name + lockTable.suffix, lockTableName}
	}
	return []string{name + lockTable.suffix}
}

// BeginsJournal reports whether data is the header of a journal.
func BeginsJournal(data []byte) bool {
	return rollbackJournal.begins(data) || writeAheadLog.begins(data)
}

// MayBecomeJournal reports whether a name is that of a database's journal, or a copying tool's temporary name for it.
func MayBecomeJournal(name, database string) bool {
	return slices.ContainsFunc(Journals(database), func(journal string) bool { return strings.Contains(name, journal) })
}
