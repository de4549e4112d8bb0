// Package shellword writes users' text into commands that people may paste.
package shellword

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

var plain = regexp.MustCompile(`^[\w./@:+-]+$`)

// Quote returns text as one word of a POSIX shell. All of it is printable, so nothing that shows it has to escape it again.
func Quote(text string) string {
	if plain.MatchString(text) {
		return text
	}
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsGraphic(r) }) {
		return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
	}
	word := []byte("$'")
	for i := range len(text) {
		if plain.MatchString(text[i : i+1]) {
			word = append(word, text[i])
		} else {
			word = fmt.Appendf(word, `\%03o`, text[i])
		}
	}
	return string(word) + "'"
}
