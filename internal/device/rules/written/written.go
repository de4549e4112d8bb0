// Package written decides whether a Mac or PC has finished a file. It sees values only.
//
//	A write is finished only if its client closed it, and left no part of it out.
//
// A share does not say how a program ended, and a client sends its writes in any order, and again after it has reconnected.
// So the evidence is which bytes have come.
package written

import (
	"io"
	"slices"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/held"
)

// The verdicts.
var (
	Lost     = finished.Verdict{Outcome: finished.Doubtful, Reason: "the computer writing it lost its connection to the share"}
	Stopped  = finished.Verdict{Outcome: finished.Doubtful, Reason: "the share stopped while it was being written"}
	Headless = finished.Verdict{Outcome: finished.Doubtful, Reason: "it may be the rest of a save whose beginning was discarded"}
	Unfilled = finished.Verdict{Outcome: finished.Doubtful, Reason: "the program writing it declared its length, and closed it before it had written that much"}
)

// Shorter is the reason to mark what may be a killed program's half.
const Shorter = "it is shorter than before, and a share cannot tell whether the program writing it had finished"

// Save follows the edits of one draft.
type Save struct {
	gaps     []held.Span // In order. No write has filled them.
	unsure   []held.Span // Likewise. They are from before a crash, which may have taken some writes.
	size     int64
	hasData  bool
	declared bool // It was given a length before any data.
	wentOn   bool // It has had new bytes since it was last held.
}

// Begin takes a draft's size before its first edit in this run of the device.
func Begin(size int64, isHeld bool) *Save {
	s := &Save{size: size, hasData: size > 0}
	if isHeld && size > 0 {
		s.unsure = []held.Span{{End: size}}
	}
	return s
}

// Edit takes each change.
func (s *Save) Edit(kind held.Kind, span held.Span) {
	switch {
	case kind == held.Empty:
		*s = Save{}
	case kind == held.Resize && span.End < s.size:
		s.fill(held.Span{Start: span.End, End: s.size})
		s.size = span.End
	case span.Start >= span.End:
		s.declared = s.declared || !s.hasData && span.End > 0
		s.grow(span.End)
	default:
		s.grow(span.End)
		s.hasData, s.wentOn = true, s.fill(span) || s.wentOn
	}
}

func (s *Save) grow(size int64) {
	if size > s.size {
		s.gaps, s.size = append(s.gaps, held.Span{Start: s.size, End: size}), size
	}
}

// fill reports whether any of the bytes may be new.
func (s *Save) fill(span held.Span) bool {
	wasGap := cut(&s.gaps, span)
	return cut(&s.unsure, span) || wasGap
}

func cut(spans *[]held.Span, out held.Span) (overlaps bool) {
	from, _ := slices.BinarySearchFunc(*spans, out.Start, func(s held.Span, at int64) int { return ifTrue(s.End > at) })
	to, _ := slices.BinarySearchFunc(*spans, out.End, func(s held.Span, at int64) int { return ifTrue(s.Start >= at) })
	if from >= to {
		return false
	}
	rest := []held.Span{{Start: (*spans)[from].Start, End: out.Start}, {Start: out.End, End: (*spans)[to-1].End}}
	*spans = slices.Replace(*spans, from, to, slices.DeleteFunc(rest, func(s held.Span) bool { return s.Start >= s.End })...)
	return true
}

func ifTrue(isPast bool) int {
	if isPast {
		return 1
	}
	return -1
}

// Unsure returns the parts that must be read before the save can be judged. Found must follow.
func (s *Save) Unsure() []held.Span { return slices.Clone(s.unsure) }

// Found takes what HasBlanks says of those parts.
func (s *Save) Found(hasBlanks bool) {
	if !hasBlanks {
		s.unsure = nil
	}
}

// HasBlanks reports a sector of zeros, as a write that never came leaves, or one that cannot be read.
func HasBlanks(r io.ReaderAt, parts []held.Span) bool {
	const sector = 512
	buffer := make([]byte, 1<<20)
	for _, part := range parts {
		for at := part.Start; at < part.End; at += int64(len(buffer)) {
			piece := buffer[:min(int64(len(buffer)), part.End-at)]
			if n, _ := r.ReadAt(piece, at); n < len(piece) {
				return true
			}
			for bytes := range slices.Chunk(piece, sector) {
				if len(bytes) == sector && [sector]byte(bytes) == [sector]byte{} {
					return true
				}
			}
		}
	}
	return false
}

// Close is the client's own, of the last open file that has changed the draft.
type Close struct {
	Held       string // Why the draft is, if it is.
	InPlace    bool   // It has changed bytes of the last save.
	SizeBefore int64
	// IsVouched was fsynced after the last write, which a killed program does not do. Or it has a journal.
	IsVouched bool
}

// Ending is what becomes of the draft.
type Ending struct {
	finished.Verdict
	Resumes   bool // Its hold ends.
	WasCut    bool // That hold was for an interruption, so the save is marked as resumed.
	Misgiving string
}

// End resumes no edit in place: nothing says how many patches were to come.
func (s *Save) End(c Close) (e Ending) {
	isWhole := len(s.gaps)+len(s.unsure) == 0
	e.WasCut = c.Held == Lost.Reason || c.Held == Stopped.Reason || c.Held == held.Spanned.Reason
	e.Resumes = (e.WasCut && s.wentOn || c.Held == Unfilled.Reason) && isWhole && !c.InPlace
	if s.declared && !isWhole && c.Held == "" && !c.IsVouched {
		e.Verdict = Unfilled
	}
	if s.size < c.SizeBefore && !c.IsVouched && !s.declared {
		e.Misgiving = Shorter
	}
	return e
}

// Interrupt runs when a file that has changed the draft loses its connection.
func (s *Save) Interrupt() finished.Verdict {
	s.wentOn = false
	return Lost
}
