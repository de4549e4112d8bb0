package report

import "slices"

// Kind says what a person has to see to. Most problems have none.
type Kind int

// The kinds, the gravest first.
const (
	Braked Kind = iota + 1
	Held
	Doubted
	InConflict
	Locked
	Unavailable
)

// AddOf lists a problem that lasts, with its kind.
func (s *Status) AddOf(problem Problem) {
	s.Troubled, s.Problems = true, append(s.Problems, problem)
}

// Mark gives the last problem a kind.
func (s *Status) Mark(kind Kind) { s.Problems[len(s.Problems)-1].Kind = kind }

// NoteUnavailable adds to some notices a file that could not be read offline, unless it is there or they are full.
func NoteUnavailable(notices []Problem, path string) []Problem {
	problem := Problem{Kind: Unavailable, Path: path, Message: "a program could not read it, because it is on demand and this device is offline. Run `vouch pin` to keep it here"}
	if len(notices) >= MaxProblems || slices.Contains(notices, problem) {
		return notices
	}
	return append(notices, problem)
}
