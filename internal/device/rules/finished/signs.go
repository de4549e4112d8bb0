package finished

import (
	"strings"
	"unicode"
)

// Signs are those that a program may have opened a file to tell of a failure.
type Signs uint8

const (
	appendedTo Signs = 1 << iota
	namedLog
	namedForFailure
)

// SignsOf goes by the words of a file's name.
func SignsOf(name string, appends bool) (signs Signs) {
	if appends {
		signs = appendedTo
	}
	for word := range strings.FieldsFuncSeq(strings.ToLower(name), func(c rune) bool { return !unicode.IsLetter(c) }) {
		switch word {
		case "log", "logs":
			signs |= namedLog
		case "err", "stderr", "error", "errors", "crash", "traceback", "failed", "failure", "failures":
			signs |= namedForFailure
		}
	}
	return signs
}

// MayTellOf reports a sign that an earlier file lacked. With no such sign, its program has gone on, as in a batch.
func (s Signs) MayTellOf(earlier Signs) bool { return s&^earlier != 0 }
