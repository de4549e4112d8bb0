// Package held decides what releases an unfinished draft, and what must be kept of the saves
// that programs make on it meanwhile.
//
// Only two things release one without a person: the same program finishes it by appending,
// as a resumed download does, or SQLite recovers it from the journal that covers it.
package held

import (
	"cmp"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/entry"
)

// Why a database is held, when no program is to blame.
const (
	ForJournal = "its SQLite journal has changes that it lacks"
	ForStray   = "it was opened beside a SQLite journal that was made for another database, and may be corrupt"
)

// Record is a draft's description, with what the index need not keep of it.
type Record struct {
	*entry.Draft // Nothing else shares it.

	edited  bool // In this run of the client.
	resumed bool // Held, and since then only appended to, or opened whole by SQLite.
	saves   Span // Where finished saves have written since the last copy.
	copied  int64
}

// Kind is what an edit does.
type Kind int

const (
	// Write changes the bytes in its span.
	Write Kind = iota
	// Resize cuts the file at the start of its span, or extends it to there.
	Resize
	// Empty is a Resize to nothing.
	Empty
	// Allocate zeroes the bytes in its span.
	Allocate
)

// Edit is a change that a handle is about to make.
type Edit struct {
	Kind Kind
	Span
	Writer    string // The program's name, if it has one.
	Size      int64  // Of the draft until now.
	ReadWrite bool   // The handle can read too, as SQLite's can.
	AddsOnly  bool   // It was opened to append.
	Continues bool   // It has changed this draft before.
	Alone     bool   // No open handle has.
	// InTransaction is whether an open journal protects the edit. It matters only if MayBeJournaled.
	InTransaction bool
	// CopiesOnWrite is whether it is LMDB's, whose file is whole after each write. Mapped pages come in no order, so they are not.
	CopiesOnWrite bool
}

// Journals reports whether SQLite could undo or finish an edit. It shrinks a file after it commits.
func (r *Record) Journals(e Edit) bool {
	committed := e.Continues && r.Recovery == entry.Recovery_JOURNALED
	return e.CopiesOnWrite || e.ReadWrite && (e.InTransaction || committed && (e.Kind == Resize || e.Kind == Allocate))
}

// MayBeJournaled reports whether a journal has covered each edit so far.
func (r *Record) MayBeJournaled() bool {
	return r.Recovery == entry.Recovery_JOURNALED || !r.edited && r.Held == ""
}

// NoteEdit reports whether the index must learn of the edit.
func (r *Record) NoteEdit(e Edit) bool {
	recovery, builtOn, appended := r.Recovery, r.BuiltOn, r.Appended
	reopens := r.IsForItsBytes()
	if reopens {
		r.Held = ""
	}
	if r.Held != "" {
		appends := e.Kind == Write && e.Start >= e.Size && !r.InPlace
		forJournal := recovery != entry.Recovery_UNRECOVERABLE || r.Held == ForStray || r.Held == ForJournal
		recovers := r.recovers(e)
		r.Appended = appends && !forJournal && !recovers && (r.resumed || e.Alone && r.mayFinish(e))
		r.resumed = recovers || r.Appended
	}
	if r.MayBeJournaled() && r.Journals(e) {
		r.Recovery = entry.Recovery_JOURNALED
	} else {
		r.Recovery = entry.Recovery_UNRECOVERABLE
	}
	r.saves = r.saved(e)
	r.BuiltOn = r.BuiltOn || r.Held != "" || !e.Continues && r.edited
	r.edited = true
	// While it is held, only the program that left it so may finish it.
	renamed := e.Writer != string(r.Writer) && (r.Held == "" || r.resumed)
	if renamed {
		r.Writer = []byte(e.Writer)
	}
	return reopens || renamed || recovery != r.Recovery || builtOn != r.BuiltOn || appended != r.Appended
}

// mayFinish reports an append by the program that left the draft. Nobody is known to have
// left an empty one, which takes a program that writes it from the start.
func (r *Record) mayFinish(e Edit) bool {
	if e.Size == 0 {
		return !e.AddsOnly
	}
	return e.Writer == string(r.Writer)
}

// recovers reports whether an edit to a held draft is SQLite's, which has found it whole or with its journal.
func (r *Record) recovers(e Edit) bool {
	return r.Recovery == entry.Recovery_JOURNALED && (e.ReadWrite || e.CopiesOnWrite) || r.resumed && !r.Appended
}

// Opening is a file's first open for writing. SQLite plays back whatever journal it then finds.
type Opening struct {
	Journal      database.Journal
	NeedsJournal bool // The draft, or the save if there is none, is only a part of a database.
}

// Matters reports whether the file must have a draft, to note the opening in.
func (o Opening) Matters() bool { return o.NeedsJournal || o.Journal == database.Stray }

// NoteOpening takes an opening that matters.
func (r *Record) NoteOpening(o Opening) {
	r.Held = cmp.Or(r.Held, ForJournal)
	switch o.Journal {
	case database.Stray:
		r.Held, r.Recovery, r.resumed = ForStray, entry.Recovery_UNRECOVERABLE, false
	case database.None:
		r.Recovery = entry.Recovery_NEEDS_JOURNAL
	default:
		r.Recovery = entry.Recovery_JOURNALED
	}
}

// NoteCheckpoint runs before the client writes a log's commits into the draft, in SQLite's stead.
func (r *Record) NoteCheckpoint() {
	r.Recovery, r.InPlace, r.edited = entry.Recovery_JOURNALED, true, true
}

// NoteLeft runs when a draft that SQLite wrote has lost its last writer. From then on the journal could be taken away.
func (r *Record) NoteLeft(journal database.Journal) {
	if r.Recovery == entry.Recovery_JOURNALED && journal.Hot() {
		r.Recovery = entry.Recovery_NEEDS_JOURNAL
	}
}

// NoteInterrupted is NoteLeft for the end of the client. A power cut may have taken a journal that nobody synced.
func (r *Record) NoteInterrupted(journal database.Journal, synced bool) {
	switch r.NoteLeft(journal); {
	case r.Recovery != entry.Recovery_JOURNALED || synced:
	case journal == database.Applied: // It is still there, and covers the checkpoint as it did a page earlier.
		r.Recovery = entry.Recovery_NEEDS_JOURNAL
	default:
		r.Recovery = entry.Recovery_UNRECOVERABLE
	}
}

// Hold runs when a draft's writers have gone and left it unfinished.
func (r *Record) Hold(reason string) { r.Held, r.resumed, r.Unmarked = reason, false, true }

// IsForItsBytes reports a draft that is held only for what it has just now, and not for how it was written.
func (r *Record) IsForItsBytes() bool { return r.Held == Endless.Reason || r.Held == Secret.Reason }

// StaysHeld reports whether the draft was held, and nothing since has made it whole.
func (r *Record) StaysHeld() bool {
	return r.Held != "" && !r.resumed && r.Recovery != entry.Recovery_JOURNALED
}

// Lacks reports whether the draft is incomplete without a journal. A copy is a finished save whatever is beside it.
func (r *Record) Lacks(journal database.Journal) bool {
	return r.Recovery == entry.Recovery_NEEDS_JOURNAL || journal == database.Own ||
		journal.Hot() && r.Recovery == entry.Recovery_JOURNALED
}
