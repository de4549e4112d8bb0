// Package spelling gives every name, or path, a spelling that a share can carry. It sees text only.
//
// SMB's names are Unicode, less a few reserved characters. Each byte that is not UTF-8, or is part of one of those,
// is shown as the private character U+EF00 plus that byte.
// No two names share a spelling, and whatever a client makes is listed as it was spelled.
package spelling

import (
	"strings"
	"unicode/utf8"
)

const escapeBase = 0xEF00

func isEscape(r rune) bool { return escapeBase+utf8.RuneSelf <= r && r <= escapeBase+0xFF }

// isReserved includes the one character that lies past Samba's table of stand-ins, and crashes it.
func isReserved(r rune) bool { return isStandIn(r) || r == 0xFFFF }

// Shown returns a name as clients see it. One that reads as another's spelling is escaped in its turn.
func Shown(stored string) string {
	if utf8.ValidString(stored) && !strings.ContainsFunc(stored, isReserved) && !strings.ContainsFunc(stored, isEscape) {
		return stored
	}
	return eachName(stored, func(name string) string {
		if !needsEscaping(name) {
			return name
		}
		return escape(name)
	})
}

// Stored is the reverse.
func Stored(shown string) string {
	if !strings.ContainsFunc(shown, isEscape) {
		return shown
	}
	return eachName(shown, func(name string) string {
		if !isSpelling(name) {
			return name
		}
		return unescape(name)
	})
}

func eachName(path string, respell func(string) string) string {
	names := strings.Split(path, "/")
	for i, name := range names {
		names[i] = respell(name)
	}
	return strings.Join(names, "/")
}

func needsEscaping(name string) bool {
	return !utf8.ValidString(name) || strings.ContainsFunc(name, isReserved) || isSpelling(name)
}

// isSpelling reports what Shown makes of another, shorter name.
func isSpelling(name string) bool {
	other := unescape(name)
	return other != name && escape(other) == name && needsEscaping(other)
}

func escape(name string) string {
	var escaped []rune
	for name != "" {
		r, size := utf8.DecodeRuneInString(name)
		if r == utf8.RuneError && size == 1 || isReserved(r) || isEscape(r) {
			r, size = escapeBase+rune(name[0]), 1 // The character's other bytes are then no UTF-8.
		}
		escaped, name = append(escaped, r), name[size:]
	}
	return string(escaped)
}

func unescape(name string) string {
	var bytes []byte
	for _, r := range name {
		if isEscape(r) {
			bytes = append(bytes, byte(r-escapeBase))
		} else {
			bytes = utf8.AppendRune(bytes, r)
		}
	}
	return string(bytes)
}
