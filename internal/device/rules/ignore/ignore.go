// Package ignore decides which files stay on one device.
package ignore

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/git-pkgs/gitignore"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// FileName is the file that holds the rules for its directory and all beneath it.
const FileName = ".vouchignore"

// LocksFileName is the file, at the root of a folder, that lists the names which take locks. No rule ignores these.
const LocksFileName = ".vouchlocks"

// OutputsFileName is the file that lists the outputs in its directory and all beneath it.
const OutputsFileName = ".vouchoutputs"

// IsSettings reports any of those names.
func IsSettings(name string) bool {
	return name == FileName || name == LocksFileName || name == OutputsFileName
}

// MaxBytes is the size of the largest rules file.
const MaxBytes = 256 << 10

// defaultRules name files that only mean something to a program running on
// this device. They come first, so a folder's "!" rule can bring one back.
// Temporary files that are later renamed into place do not belong here.
const defaultRules = `
.*.sw[a-p]
.*.swx
.sw[a-p]
.#*
\#*#
.*.kate-swp
.~lock.*#
~$*
.DS_Store
Thumbs.db
`

var defaults = compile(defaultRules, "")

// Rules are gitignore rules on top of the defaults. Nil means the defaults alone.
type Rules struct {
	matcher *gitignore.Matcher
	text    string
}

// Parse reads a rules file saved as UTF-8, or as UTF-16 with a byte order mark.
func Parse(data []byte) (*Rules, error) { return parse(defaultRules, data) }

// ParseNested is Parse for a subdirectory's file, which adds to the rules above it and so has no defaults.
func ParseNested(data []byte) (*Rules, error) { return parse("", data) }

// ParseOutputs is ParseNested for a list of outputs.
func ParseOutputs(data []byte) (*Rules, error) {
	text, err := Decode(OutputsFileName, data)
	if err != nil {
		return nil, err
	}
	return compile("", text), nil
}

func parse(first string, data []byte) (*Rules, error) {
	text, err := Decode(FileName, data)
	if err != nil {
		return nil, err
	}
	return compile(first, text), nil
}

// Decode returns the text of a file of patterns. The name is for errors.
func Decode(name string, data []byte) (string, error) {
	if len(data) > MaxBytes {
		return "", fmt.Errorf("%s is over the limit of %d KiB", name, MaxBytes>>10)
	}
	data, appended := cutAppended(widenInserted(data))
	if isUTF16(data) && len(data)%2 != 0 {
		return "", errors.New(name + " begins as UTF-16 and goes on as something else: save it as UTF-8")
	}
	// Without a mark the bytes stay as they are: names need not be UTF-8.
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(data))
	if err != nil {
		return "", fmt.Errorf("decode %s: %w", name, err)
	}
	if strings.ContainsRune(text, 0) {
		return "", errors.New(name + " holds zero bytes, as UTF-16 without a byte order mark does: save it as UTF-8")
	}
	if strings.ContainsRune(text, '\uFFFE') {
		return "", errors.New(name + " joins UTF-16 of both byte orders: save it as UTF-8")
	}
	if appended != "" && !strings.HasSuffix(text, "\n") {
		text += "\n"
	}
	// A later mark is where another file was joined on, whose first rule begins there.
	return strings.ReplaceAll(text+appended, "\uFEFF", "\n"), nil
}

var littleEndian, bigEndian = []byte{0xff, 0xfe}, []byte{0xfe, 0xff}

func isUTF16(data []byte) bool {
	return bytes.HasPrefix(data, littleEndian) || bytes.HasPrefix(data, bigEndian)
}

// cutAppended parts UTF-16 from the lines of UTF-8 that a shell has appended to it, which follow its last Latin character.
func cutAppended(data []byte) (_ []byte, appended string) {
	if !isUTF16(data) {
		return data, ""
	}
	end := bytes.LastIndexByte(data, 0) + 1
	end = min(len(data), max(end+end%2, len(littleEndian)))
	tail := data[end:]
	if !utf8.Valid(tail) || len(tail)%2 == 0 && !bytes.HasSuffix(tail, []byte("\n")) && !plainPattern.Match(tail) {
		return data, ""
	}
	return data[:end], string(tail)
}

var plainLines = regexp.MustCompile(`^(\r?\n)*[^\x00-\x1f]{2,}\r?\n([^\x00-\x1f]*\r?\n)*`)

// widenInserted makes UTF-16 of the lines of UTF-8 that lie between two of its Latin characters or marks.
func widenInserted(data []byte) (wide []byte) {
	if !isUTF16(data) {
		return data
	}
	order, high := unicode.LittleEndian, 1
	if bytes.HasPrefix(data, bigEndian) {
		order, high = unicode.BigEndian, 0
	}
	mark := data[:2]
	isLatin := func(at []byte) bool {
		return len(at) >= 2 && at[high] == 0 && at[1-high] != 0 || bytes.HasPrefix(at, mark)
	}
	for len(data) >= 2 {
		unit := data[:2]
		if wide, data = append(wide, unit...), data[2:]; !isLatin(unit) {
			continue
		}
		stretch, _, _ := bytes.Cut(data, []byte{0})
		stretch, _, _ = bytes.Cut(stretch, mark)
		if lines := plainLines.Find(stretch); lines != nil && utf8.Valid(lines) && isLatin(data[len(lines):]) &&
			(order == unicode.LittleEndian || len(lines)%2 != 0 || len(lines) > 8) { // A few ideographs can pass for a line.
			encoded, _ := unicode.UTF16(order, unicode.IgnoreBOM).NewEncoder().Bytes(lines) // They are valid.
			wide, data = append(wide, encoded...), data[len(lines):]
		}
	}
	return append(wide, data...)
}

// plainPattern is too long to be ideographs by chance.
var plainPattern = regexp.MustCompile(`^[\w*./ -]{8,}$`)

// compile skips a malformed pattern, as git does.
func compile(first, text string) *Rules {
	matcher, text := gitignore.New(""), strings.ReplaceAll(text, "\r", "\n")
	matcher.AddPatterns([]byte(first+text), "")
	return &Rules{matcher, text}
}

// Text returns the rules in a form that Parse reads, which has no zero byte.
func (r *Rules) Text() string {
	if r == nil {
		return ""
	}
	return r.text
}

var innerSlash = regexp.MustCompile(`/.`)

// NamePaths reports whether a rule may depend on the names of the directories above what it matches.
func (r *Rules) NamePaths() bool { return innerSlash.MatchString(r.Text()) }

// Match reports whether a slash-separated path within the folder is ignored.
// As in git, nothing can be brought back from inside an ignored directory.
func (r *Rules) Match(path string, isDir bool) bool {
	if r == nil {
		r = defaults
	}
	return !IsSettings(path) && r.matcher.MatchPath(path, isDir)
}
