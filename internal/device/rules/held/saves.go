package held

import "math"

// A save made on a held file is in no history, so the file goes to quarantine before anything destroys that save.

// A program that keeps saving onto a held file must not fill the disk with copies of it, so in the end it is refused.
const (
	maxCopied   = 256 << 20
	minCopyCost = 1 << 20
)

// Span is the bytes from its start up to its end.
type Span struct{ Start, End int64 }

func (s Span) overlaps(other Span) bool { return max(s.Start, other.Start) < min(s.End, other.End) }

// With returns the smallest span that has both.
func (s Span) With(other Span) Span {
	switch {
	case s.Start >= s.End:
		return other
	case other.Start >= other.End:
		return s
	}
	return Span{min(s.Start, other.Start), max(s.End, other.End)}
}

// HasSaves reports whether the draft may be the only place that holds a finished save.
func (r *Record) HasSaves() bool { return r.Held != "" && r.BuiltOn || r.Held == Derived.Reason }

// NoteFinished follows Hold for a draft that its program finished, or fsynced and closed, and that is so a save itself.
// Only one that was made from a held file is copied before an edit: any other may be waiting for just that.
func (r *Record) NoteFinished(size int64) {
	if !r.BuiltOn && r.Held == Derived.Reason {
		r.saves = Span{0, size}
	}
	r.BuiltOn = true
}

// NoteSave runs when a handle that wrote ends without being cut off.
func (r *Record) NoteSave(written Span) {
	if r.BuiltOn {
		r.saves = r.saves.With(written)
	}
}

// saved allows for the saves from before a restart, which may be anywhere.
func (r *Record) saved(next Edit) Span {
	if r.BuiltOn && !r.edited && r.copied == 0 {
		return Span{0, next.Size}
	}
	return r.saves
}

// Destroys reports whether the draft must be copied to quarantine before an edit.
func (r *Record) Destroys(e Edit) bool {
	changed := e.Span
	if e.Kind == Resize || e.Kind == Empty {
		changed.End = math.MaxInt64
	}
	return r.Held != "" && !r.recovers(e) && changed.overlaps(r.saved(e))
}

// NoteCopy runs once the draft is safely in quarantine as it stands.
func (r *Record) NoteCopy(size int64) { r.saves, r.copied = Span{}, r.copied+max(size, minCopyCost) }

// RefusesEdits reports whether the file may only be opened to read, append or replace it.
// Refusing the open spares a program a failure in the middle of its save.
func (r *Record) RefusesEdits() bool { return r.copied >= maxCopied }
