package plan

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Fold returns the same string for names that Windows or macOS would take for one, and for a few more. Indexes are sorted by it.
func Fold(name string) string { return strings.ToLower(norm.NFC.String(name)) }

// Alike reports names that a share takes for one. Windows and Samba compare capitals, which keeps İ from i, and ẞ from ß.
func Alike(a, b string) bool {
	capitals := func(name string) string { return strings.ToUpper(norm.NFC.String(name)) }
	return Fold(a) == Fold(b) && capitals(a) == capitals(b)
}

var reservedOnWindows = regexp.MustCompile(`(?i)^(con|prn|aux|nul|com[1-9]|lpt[1-9])([.]|$)`)

// Unportable says why Windows or macOS could not store a name, or returns "".
func Unportable(name string) string {
	switch {
	case !utf8.ValidString(name):
		return "the name is not UTF-8, which Windows and macOS cannot store"
	case strings.ContainsFunc(name, func(r rune) bool { return r < ' ' }) || strings.ContainsAny(name, `<>:"\|?*`):
		return "the name has a character that Windows does not allow"
	case strings.HasSuffix(name, ".") || strings.HasSuffix(name, " "):
		return "the name ends in a dot or a space, which Windows drops"
	case reservedOnWindows.MatchString(name):
		return "Windows reserves this name for a device"
	}
	return ""
}
