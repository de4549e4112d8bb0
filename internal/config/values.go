package config

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"regexp"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
)

// A value that a person may have meant in another way is refused, and the error says how to write each.

// Duration is a setting written like "90s".
type Duration struct{ time.Duration }

var days = regexp.MustCompile(`^([0-9.]+)d([0-9].*)?$`)

// ParseDuration is time.ParseDuration with days of 24 hours, as in "7d" or "1d12h".
func ParseDuration(text string) (time.Duration, error) {
	inDays, rest := "0", text
	if parts := days.FindStringSubmatch(text); parts != nil {
		inDays, rest = parts[1], cmp.Or(parts[2], "0")
	}
	hours, wrongDays := time.ParseDuration(inDays + "h")
	d, wrongRest := time.ParseDuration(rest)
	if wrongDays != nil || wrongRest != nil || hours > (math.MaxInt64-d.Abs())/24 {
		return 0, fmt.Errorf("%q is not a duration such as 90s, 15m, 12h or 7d", text)
	}
	return 24*hours + d, nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = ParseDuration(string(text))
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// Size is a setting written like "20 GiB".
type Size struct{ Bytes uint64 }

// leastBare is the smallest number but zero that is taken as bytes without a unit.
const leastBare = 100_000

var bitsOrBytes = regexp.MustCompile(`[KMGT]i?b\s*$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(raw []byte) error {
	text := string(raw)
	number, inBits := strings.CutSuffix(text, "bit")
	size, err := humanize.ParseBytes(number)
	switch {
	case strings.Contains(text, ","):
		return fmt.Errorf("the comma in the size %q is ambiguous: write 1.5 GiB or 1500 MiB", text)
	case err != nil:
		return fmt.Errorf("%q is not a size such as \"20 GiB\"", text)
	case bitsOrBytes.MatchString(text):
		return fmt.Errorf("the size %q is ambiguous: write MB for megabytes, or Mbit for megabits", text)
	case size < leastBare && strings.ContainsAny(text, "123456789") && !strings.ContainsFunc(text, unicode.IsLetter):
		return fmt.Errorf("the size %q is ambiguous: give a unit, as in \"%[1]s MiB\"", text)
	case inBits:
		size = size/8 + min(size%8, 1)
	}
	s.Bytes = size
	return nil
}

// MarshalText implements encoding.TextMarshaler. It never rounds.
func (s Size) MarshalText() ([]byte, error) {
	short := humanize.IBytes(s.Bytes)
	if exact, _ := humanize.ParseBytes(short); exact == s.Bytes {
		return []byte(short), nil
	}
	return fmt.Appendf(nil, "%d B", s.Bytes), nil
}

// CheckAddress reports why the setting called key is not a host and a port.
func CheckAddress(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err != nil || port == "" {
		return fmt.Errorf("%s = %q is not an address such as \"host:7400\"", key, address)
	}
	return nil
}

// elsewhere matches a URL, and host:/path or user@host:path as scp takes them.
var elsewhere = regexp.MustCompile(`^([^/]+:/|[^/]+@[^/]+:)`)

// CheckDirectory refuses a path that would quietly name another directory than was meant.
func CheckDirectory(key, path string) error {
	var fault string
	switch {
	case strings.TrimSpace(path) != path:
		fault = "begins or ends with a space"
	case strings.HasPrefix(path, "~"), strings.HasPrefix(path, "$"):
		fault = "begins with what only a shell expands"
	case elsewhere.MatchString(path):
		fault = "is not a directory on this machine"
	default:
		return nil
	}
	literal := path + "/"
	if path[0] != '/' {
		literal = "./" + literal
	}
	return fmt.Errorf("%s %q %s: give a full local path, or %q if that really is its name", key, path, fault, literal)
}
