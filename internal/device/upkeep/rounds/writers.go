package rounds

import (
	"vouch/internal/device/store/content"
	"vouch/internal/gather"
)

// A program's sync of a directory need not wait for the rest of the index, which a busy device changes all the time.

// NoteNaming hears that the change in hand is a program's, to a name or to attributes.
func (r *Rounds) NoteNaming() { r.namedAt.Store(r.cfg.Index.Position()) }

// NoteFinished hears that the change in hand makes a draft a save. That is nothing new to the disk if its mark stands.
func (r *Rounds) NoteFinished(draft *content.Draft, wasUnmarked bool) {
	if draft == nil || wasUnmarked || !draft.IsMarked() {
		r.NoteNaming()
	}
}

// SyncNames makes all those durable. The core is not locked.
func (r *Rounds) SyncNames() error { return r.cfg.Index.SyncUpTo(r.namedAt.Load()) }

// Mark durably makes a synced draft a finished save. The core is not locked.
func (r *Rounds) Mark(draft *content.Draft) error {
	return gather.Together(func() error {
		r.cfg.Anchor.Note(r.durablyReached) // As far as the draft's sync will do: a journal with that has all the bytes.
		return r.cfg.Index.Sync()
	}, draft.Mark)
}
