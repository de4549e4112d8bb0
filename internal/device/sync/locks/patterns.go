package locks

import (
	"strings"

	"github.com/git-pkgs/gitignore"

	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/rules/plan"
)

// Patterns list the names that take a lock when opened for writing. They are gitignore
// patterns that disregard case, as people do in an extension. Nil lists nothing.
type Patterns struct{ matcher *gitignore.Matcher }

// Parse reads a file of patterns, saved in any way that an ignore file may be.
func Parse(data []byte) (*Patterns, error) {
	text, err := ignore.Decode(ignore.LocksFileName, data)
	if err != nil {
		return nil, err
	}
	matcher := gitignore.New("")
	for line := range strings.FieldsFuncSeq(plan.Fold(text), func(r rune) bool { return r == '\n' || r == '\r' }) {
		matcher.AddPatterns([]byte(strings.TrimSpace(line)), "")
	}
	return &Patterns{matcher}, nil
}

// Match reports whether a file is listed, by its slash-separated path within the folder.
func (p *Patterns) Match(path string) bool {
	return p != nil && p.matcher.MatchPath(plan.Fold(path), false)
}
