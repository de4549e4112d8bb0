// Package verdict tells an edit from damage. It never looks at a timestamp or a
// size on the disk: those can be wrong in either direction.
package verdict

// Verdict is what happened to a file, and so what is done about it.
type Verdict string

const (
	// Edit is a finished save. Upload it.
	Edit Verdict = "edit"
	// Touch left the bytes as they were. Send attributes at most.
	Touch Verdict = "touch"
	// Rot is a change that no application made. Quarantine it and repair.
	Rot Verdict = "rot"
	// Missing is a stored file that no application removed. Put it back.
	Missing Verdict = "missing"
	// StaleIndex is good content that the index forgot. Adopt it.
	StaleIndex Verdict = "stale index"
	// Torn is an unfinished save that is of no use in place. Quarantine it, and
	// show the last finished save again.
	Torn Verdict = "torn"
	// Held is an unfinished save that may be of use. Keep it here, and send nothing.
	Held Verdict = "held"
	// Flip is a change in the client's own memory. Do the step again.
	Flip Verdict = "bad memory"
	// Lost is work with no good copy anywhere. Keep the remains and tell the person.
	Lost Verdict = "lost"
)

// Write is the evidence about a draft whose writers are all gone.
type Write struct {
	Finished  bool // Its writers ended it on purpose, and no write failed.
	Doubtful  bool // That is not known, and neither is the opposite. Or it was held already.
	Vouched   bool // The record vouches for its bytes.
	Unchanged bool // They equal the last save.
	Truncated bool // It cut saved content to nothing.
	InPlace   bool // It changed saved bytes.
	Synced    bool // Its application called fsync at some point.
	// Journaled is a database with a hot journal: only the pair makes sense.
	Journaled bool
	// Database is a file whose program counts on what it has committed, synced or not, to outlive it.
	Database bool
	// Shared is a file that another program has open for writing. Taking it back would leave that one with a file of its own.
	Shared bool
}

// OfWrite judges a draft.
func OfWrite(w Write) Verdict {
	switch {
	case !w.Vouched && w.Finished:
		return Lost
	case !w.Vouched:
		return Torn
	case w.Journaled:
		return Held
	case w.Finished && w.Unchanged:
		return Touch
	case w.Finished:
		return Edit
	case w.Doubtful, w.Shared:
		return Held
	case w.Truncated, w.InPlace && !w.Synced && !w.Database:
		return Torn
	}
	return Held
}

// Found is the evidence about bytes on the disk that the index does not expect.
type Found struct {
	KnownRevision bool // They match a revision of the file.
	Unsaved       bool // They should have been a save that the servers do not have.
	RecordGone    bool // The index lost changes, so a write may have gone unrecorded.
}

// OfFound judges bytes that no recorded write explains. It never says Edit.
func OfFound(f Found) Verdict {
	switch {
	case f.KnownRevision:
		return StaleIndex
	case f.Unsaved, f.RecordGone:
		return Lost
	}
	return Rot
}
