package seen

// A note is a small fact about this device's files that is kept as programs' records are. To forget one may cost a mark or a conflict copy, and never work.

// maxNotes is how many are remembered.
const maxNotes = 1 << 15

// Note says whether a fact holds. Its caller hashes it.
func (t *Table) Note(fact uint64, holds bool) {
	if holds == t.notes.Contains(fact) {
		t.notes.Get(fact)
		return
	}
	e := noteEntry(fact, holds)
	t.loadNote(e)
	t.log(e)
}

// IsNoted reports whether it does, as far as is remembered.
func (t *Table) IsNoted(fact uint64) bool { return t.notes.Contains(fact) }

func noteEntry(fact uint64, holds bool) Entry {
	e := Entry{Kind: ofNote, Record: Record{Path: fact}}
	if holds {
		e.File = 1
	}
	return e
}

func (t *Table) loadNote(e Entry) {
	if e.File != 0 {
		t.notes.Add(e.Path, struct{}{})
	} else {
		t.notes.Remove(e.Path)
	}
}
