package held

import (
	"io"
	"strings"
	"sync"
	"sync/atomic"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/format"
)

// Endless is the verdict on a cut file that would replace a whole one. That hold lasts only until the next edit, after which the file is judged afresh.
var Endless = finished.Verdict{Outcome: finished.Doubtful, Reason: "it lacks the end that its format has, and would replace a whole file"}

// WithoutInput is the verdict on what a program saves after this device has failed one of its reads.
var WithoutInput = finished.Verdict{Outcome: finished.Doubtful, Reason: finished.LacksInput}

// Shape is what some content's bytes say of it.
type Shape struct {
	format.Finding
	size int64
	head string
	// isBlank has zeros at both ends, as room that was reserved and never filled does.
	isBlank bool
	// beginsBlank has them where a format would show.
	beginsBlank bool
	isList      bool // It is text, and could be a manifest.
}

// ShapeOf finds no format in what cannot be read.
func ShapeOf(r io.ReaderAt, size int64) Shape {
	return shapeBy(format.Check, r, size)
}

// ThoroughShapeOf puts nothing off.
func ThoroughShapeOf(r io.ReaderAt, size int64) Shape {
	return shapeBy(format.CheckThoroughly, r, size)
}

func shapeBy(check func(io.ReaderAt, int64) (format.Finding, error), r io.ReaderAt, size int64) Shape {
	found, err := check(r, size)
	var head []byte
	if err == nil && (found.Format != "" || size < format.Telling) {
		head, _ = io.ReadAll(io.NewSectionReader(r, 0, min(size, format.Telling)))
	}
	beginsBlank := found.Format == "" && size > 0 && hasZerosAt(r, 0, size)
	return Shape{found, size, string(head), beginsBlank && hasZerosAt(r, max(0, size-blankSpan), size), beginsBlank, isList(r, size)}
}

const (
	blankSpan = 512
	emptyTar  = 10240 // An archive of no members is so many zeros.
)

func hasZerosAt(r io.ReaderAt, at, size int64) bool {
	var span [blankSpan]byte
	want := min(size-at, blankSpan)
	got, _ := r.ReadAt(span[:want], at)
	return int64(got) == want && span == [blankSpan]byte{}
}

// Survey finds the shape of a draft once, for whoever asks first.
type Survey struct {
	Shape  func() Shape
	isDone atomic.Bool
}

// NewSurvey reads nothing yet.
func NewSurvey(r io.ReaderAt, size int64) *Survey {
	s := &Survey{}
	s.Shape = sync.OnceValue(func() Shape {
		defer s.isDone.Store(true)
		return ShapeOf(r, size)
	})
	return s
}

// Found never waits. It returns Unseen for a survey that is nil or has yet to end.
func (s *Survey) Found() Shape {
	if s == nil || s.IsUnderWay() {
		return Unseen
	}
	return s.Shape()
}

// Check is what is stored with the save. One that was accepted has a nil survey.
func (s *Survey) Check() entry.Check {
	switch {
	case s == nil:
		return entry.Check_WAIVED
	case s.Found().IsPutOff:
		return entry.Check_PUT_OFF
	}
	return entry.Check_USUAL
}

// IsUnderWay is false for nil.
func (s *Survey) IsUnderWay() bool { return s != nil && !s.isDone.Load() }

// MayBeCut allows for content that is too short or too blank to show its format.
func (s Shape) MayBeCut() bool {
	return s.End == format.Cut || s.isBlank || s.size < format.Telling && s.size == int64(len(s.head))
}

// MaySpoil reports whether Spoils needs the bytes of a file of some size.
func (s Shape) MaySpoil(size int64) bool {
	return s.MayBeCut() && size > 0 && (s.End == format.Cut || s.isBlank || s.size < size)
}

// Spoils reports a cut file in the place of one that may be whole.
func (s Shape) Spoils(old Shape) bool {
	if s.End == format.Cut {
		return old.size > 0 && old.End != format.Cut
	} else if s.isBlank && s.size == emptyTar && old.Format == "tar" {
		return false
	}
	return s.MayBeCut() && old.Format != "" && old.End != format.Cut && (s.isBlank || strings.HasPrefix(old.head, s.head))
}

// FillsIn reports room that was reserved, and whose first piece has only now come.
func (s Shape) FillsIn(old Shape) bool {
	return s.End == format.Cut && old.beginsBlank && old.size == s.size
}

// Unseen stands for content that is not at hand.
var Unseen = Shape{size: format.Telling}

// Misgiving is the reason to mark a file that spoils nothing, if there is one.
func (s Shape) Misgiving(name string) string {
	if s.End != format.Cut || format.NamesPiece(name) {
		return ""
	}
	return "it lacks the end that every " + s.Format + " file has"
}
