package held

import (
	"slices"
	"time"
)

// ReadEarlier is the reason to mark what a program writes once it has idled.
const ReadEarlier = "its program had read an unfinished file that was held, and may have made it from that"

// ReadProduct is the reason to mark what is made from an ignored file that came of a held one. That may be only a cache, so it holds nothing.
const ReadProduct = "its program had read an ignored file that was made from an unfinished one"

// Intake says that a program has read a held file, and may have closed it before it writes what it makes of it.
// That lasts until the program has written and turns to its next input, as in a batch.
type Intake struct {
	Look
	Only     uint64   // The inode that it has read, unless it has read several.
	IsHeld   bool     // One of those is known to be unfinished.
	Unjudged []uint64 `json:"-"` // The drafts that may yet be.
	// HasProduct says that it has read an ignored file which came of a held one.
	HasProduct bool `json:",omitempty"`

	hasOutput bool
}

// Look is a program at one moment.
type Look struct {
	Stamp  uint64        // Tells it from another with its id. Zero if that is not known.
	IsGone bool          `json:"-"`
	Time   time.Time     `json:"-"`
	CPU    time.Duration `json:"-"`
}

// A program has idled if this long has passed, and it has worked for less than one part in busyShare.
const (
	idleAfter = 5 * time.Second
	busyShare = 20
)

// With returns the intake, which may be nil, once its program has opened a held file, or else a draft that is yet to be judged.
func (in *Intake) With(inode, unjudged uint64, now Look) *Intake {
	next := &Intake{Look: now, Only: inode}
	if in != nil && in.At(now) != Over {
		if next.IsHeld, next.Unjudged, next.HasProduct = in.IsHeld, in.Unjudged, in.HasProduct; in.Only != inode {
			next.Only = 0
		}
		if unjudged != 0 && in.IsHeld {
			next.Look = in.Look
		}
	}
	if next.IsHeld = next.IsHeld || unjudged == 0; unjudged != 0 && !slices.Contains(next.Unjudged, unjudged) {
		next.Unjudged = append(next.Unjudged, unjudged)
	}
	return next
}

// WithProduct is With for an ignored file that came of a held one.
func (in *Intake) WithProduct(now Look) *Intake {
	if in == nil || in.At(now) == Over {
		in = &Intake{Look: now}
	}
	next := *in
	next.HasProduct = true
	return &next
}

// NoteOutput runs as its program opens or writes an output. It takes nil, as does HasOutput.
func (in *Intake) NoteOutput() {
	if in != nil {
		in.hasOutput = true
	}
}

// HasOutput reports whether the program's next input ends it.
func (in *Intake) HasOutput() bool { return in != nil && in.hasOutput }

// Stage is how far a program is from its intake.
type Stage uint8

const (
	// Working has what it writes held.
	Working Stage = iota
	// Idled may have waited for a person, who knows what they have opened. What it writes is marked.
	Idled
	// Over has ended, and what it piped has had the time to be written.
	Over
)

// At takes a later look at the program.
func (in *Intake) At(now Look) Stage {
	switch passed := now.Time.Sub(in.Time); {
	case now.Stamp != in.Stamp && now.Stamp != 0 && in.Stamp != 0, now.IsGone && passed > idleAfter:
		return Over
	case passed > idleAfter && now.Stamp != 0 && now.CPU-in.CPU < passed/busyShare:
		return Idled
	}
	return Working
}
