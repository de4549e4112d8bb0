package report

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// A person decides on what they were shown. So a button, or a command that status gives, names that by a tag, and acts on nothing else.

// ErrChanged is the answer of such a command once its tag no longer fits.
var ErrChanged = errors.New("it has changed, or was settled, since you were told of it, so nothing was done: see `vouch status`")

// TagOf sums up a matter, its file's id, and all about that file which a decision rests on.
func TagOf(kind Kind, file uint64, state ...any) string {
	return fmt.Sprintf("%012x", xxh3.HashString(fmt.Sprintln(kind, file, state))>>16)
}

// Named is a path, and the tags of which it must still have one.
type Named struct {
	Path string
	If   []string
}

// Check takes the tag that it has now, if any.
func (n Named) Check(tag string) error {
	if tag == "" || !slices.Contains(n.If, tag) {
		return fmt.Errorf("%s: %w", n.Path, ErrChanged)
	}
	return nil
}
