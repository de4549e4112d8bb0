package held

import (
	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/entry"
)

const (
	acceptOrDiscard = "Run `vouch accept` to publish it as it is, or `vouch discard` to go back to the last save"
	openOrDiscard   = "Open and close it with its program, or run `vouch discard` to go back to the last save"
)

// Advice tells a person why a draft is held, and what to do.
func (r *Record) Advice(journal database.Journal) string {
	because := "held, because " + r.Held + ". "
	switch {
	case r.RefusesEdits():
		return because + "Saves made on it since have used up their room in quarantine, so programs cannot open it to edit. " + acceptOrDiscard
	case r.Held == Secret.Reason:
		return because + "Move it out of the folder, or take that out of it. " + acceptOrDiscard
	case r.IsForItsBytes():
		return because + "It syncs by itself once it is whole. " + acceptOrDiscard
	case r.Recovery == entry.Recovery_UNRECOVERABLE:
		return because + acceptOrDiscard
	case journal == database.Stray, journal == database.None && r.Recovery == entry.Recovery_NEEDS_JOURNAL:
		return DatabaseAdvice(journal)
	}
	return because + openOrDiscard
}

// DatabaseAdvice is Advice for a file that is held only because of a journal.
func DatabaseAdvice(journal database.Journal) string {
	switch journal {
	case database.Stray:
		return "held, because the SQLite journal beside it was made for another database, and would corrupt it. " +
			"Run `vouch discard` before opening it, to move the journal to quarantine"
	case database.None:
		return "held, because it was parted from its SQLite journal and may be corrupt. Put the journal back beside it. " + acceptOrDiscard
	}
	return "held, because " + ForJournal + ". " + openOrDiscard
}
