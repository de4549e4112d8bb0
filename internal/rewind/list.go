package rewind

import (
	"errors"
	"fmt"
	"iter"
	"os"

	"vouch/internal/wire"
)

// heldBytes is how much of a list stays in memory.
const heldBytes = 4 << 20

// List is a whole plan, of any length. What is shown from it is exactly what is then made, whichever servers fail in between.
// The zero value is empty. Once it is filled it is safe for concurrent use.
type List struct {
	Left    Plan // The steps whose files will not be wholly as they were, without their ops.
	Changes int

	pages []listPage
	size  int64
	file  *os.File // It has no name, so it goes with the list or the process.
}

// listPage has only changes.
type listPage struct {
	held          []byte
	sum           wire.Hash // Of what is in the file, since its ops carry no sum of their own.
	offset        int64
	length, steps int
}

// Add is a Sink.
func (l *List) Add(page Plan, anew bool) error {
	if anew {
		*l = List{file: l.file}
	}
	for _, s := range page.Left() {
		l.Left = append(l.Left, (&wire.RewindStep{Path: s.Path, Summary: s.Summary, Left: s.Left, Tainted: s.Tainted, Spared: s.Spared}).CloneVT())
	}
	if page = page.Changes(); len(page) == 0 {
		return nil
	}
	encoded, _ := (&wire.RewindReply{Steps: page}).MarshalVT() // Cannot fail.
	kept := listPage{sum: wire.Sum(encoded), offset: l.size, length: len(encoded), steps: len(page)}
	if l.size += int64(len(encoded)); l.size <= heldBytes {
		kept.held = encoded
	} else if err := l.write(encoded, kept.offset); err != nil {
		return fmt.Errorf("cannot keep the list of changes, for which TMPDIR can name another place: %w", err)
	}
	l.pages, l.Changes = append(l.pages, kept), l.Changes+len(page)
	return nil
}

func (l *List) write(encoded []byte, offset int64) (err error) {
	if l.file == nil {
		if l.file, err = os.CreateTemp("", "vouch-rewind-"); err != nil {
			return err
		} else if err := os.Remove(l.file.Name()); err != nil {
			return err
		}
	}
	_, err = l.file.WriteAt(encoded, offset)
	return err
}

// IsEmpty reports a plan that neither changes nor leaves anything.
func (l *List) IsEmpty() bool { return l.Changes == 0 && len(l.Left) == 0 }

// From yields the changes a page at a time, but for so many of the first.
func (l *List) From(first int) iter.Seq2[Plan, error] {
	return func(yield func(Plan, error) bool) {
		skip := first
		for _, page := range l.pages {
			if skip >= page.steps {
				skip -= page.steps
				continue
			}
			steps, err := l.read(page)
			if err != nil {
				yield(nil, fmt.Errorf("cannot read the list of changes back: %w", err))
				return
			} else if !yield(steps[skip:], nil) {
				return
			}
			skip = 0
		}
	}
}

func (l *List) read(page listPage) (Plan, error) {
	encoded := page.held
	if encoded == nil {
		encoded = make([]byte, page.length)
		if _, err := l.file.ReadAt(encoded, page.offset); err != nil {
			return nil, err
		} else if wire.Sum(encoded) != page.sum {
			return nil, errors.New("its file is damaged")
		}
	}
	var reply wire.RewindReply
	err := reply.UnmarshalVT(encoded)
	return reply.Steps, err
}

// Apply makes the changes a page at a time. last marks the final one, and progress may be nil.
func (l *List) Apply(apply func(page Plan, last bool) (Report, error), progress func(done, total int64)) (Report, error) {
	whole, done := Report{Planned: l.Changes}, 0
	for page, err := range l.From(0) {
		var report Report
		if done += len(page); err == nil {
			report, err = apply(page, done == l.Changes)
		}
		whole.Made, whole.Already, whole.Setbacks = whole.Made+report.Made, whole.Already+report.Already, append(whole.Setbacks, report.Setbacks...)
		if err != nil { // A commit that was not answered may have been made.
			return whole, fmt.Errorf("stopped with %d of %d changes known to be made: %w", whole.Made, whole.Planned, err)
		} else if progress != nil {
			progress(int64(done), int64(l.Changes))
		}
	}
	return whole, nil
}
