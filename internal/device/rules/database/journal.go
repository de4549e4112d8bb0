package database

// Journal is what SQLite would find beside a database if it opened it now.
type Journal int

const (
	// None: it would take the database as it is. It ends a transaction by deleting
	// the journal, emptying it or zeroing its header.
	None Journal = iota
	// Applied is a log whose commits the database has already. Some programs keep it after a clean close.
	Applied
	// Own is a hot journal that SQLite wrote for this database here.
	Own
	// Copied is a hot journal that was brought in, like the database.
	Copied
	// Stray is a hot journal that was not made for these bytes. SQLite cannot tell, and would corrupt them with it.
	Stray
)

// Hot reports whether SQLite would change the database by it.
func (j Journal) Hot() bool { return j >= Own }

// Needed reports whether the database is incomplete without it.
func (j Journal) Needed() bool { return j == Own || j == Copied }

// Journal judges a database's journals. It may read the whole of a log.
func (d Directory) Journal(name string) Journal { return d.journal(name, isApplied) }

// LiveJournal is Journal from the headers alone, for a database that is open. It never says Applied.
func (d Directory) LiveJournal(name string) Journal {
	return d.journal(name, func(_, _ *File) bool { return false })
}

func (d Directory) journal(name string, applied func(log, database *File) bool) (worst Journal) {
	for _, role := range journalRoles {
		journal := d(name + role.suffix)
		if journal == nil {
			continue
		}
		// What cannot be read now may well be hot.
		if start, readable := journal.start(); !role.begins(start) && (readable || !d.IsCompanion(name+role.suffix)) {
			continue
		}
		switch database := d(name); {
		case database == nil:
			return Stray
		case role == writeAheadLog && applied(journal, database):
			worst = max(worst, Applied)
		case journal.JournalOf == database.Inode:
			worst = max(worst, Own)
		case journal.JournalOf == 0 && !database.Foreign:
			worst = max(worst, Copied)
		default:
			return Stray
		}
	}
	return worst
}

// InTransaction reports whether a journal that is open protects what SQLite writes to a database now.
func (d Directory) InTransaction(name string) bool {
	for _, role := range journalRoles {
		if journal := d(name + role.suffix); journal != nil && journal.Open {
			if start, _ := journal.start(); role.begins(start) {
				return true
			}
		}
	}
	return false
}

// Awaits reports whether a finished save must stay here for want of a journal, given whether it had to until now.
// The need outlasts the journal's presence: taking that away makes nothing whole.
func (d Directory) Awaits(name string, awaited bool) bool {
	journal := d.Journal(name)
	return journal == Copied || awaited && (journal != Applied || d.InTransaction(name))
}
