package settle

import (
	"bytes"
	"path"
	"regexp"
	"slices"
	"strings"

	"vouch/internal/wire"
)

var (
	temporary = regexp.MustCompile(`(?i)^[.~#]|(^|[^a-z])(tmp|temp[^a-z])|[.](temp|new|lock|part|partial|crdownload)$|[~@]$|^sed[a-z0-9]{6}$`)
	former    = regexp.MustCompile(`(?i)(^|[^a-z])(bak|backup|old|orig|prev|previous)([^a-z]|$)|[.]bak`)
	extension = regexp.MustCompile(`(?i).[.][a-z]+$`)
)

// IsTemporary guesses whether a new file is about to be renamed. A wrong guess
// costs either a short delay or a needless revision, never a wrong result.
func IsTemporary(name string) bool {
	lower := strings.ToLower(name)
	return slices.ContainsFunc(temporarySigns, func(sign string) bool { return strings.Contains(lower, sign) }) && temporary.MatchString(name) ||
		strings.HasPrefix(name, ".")
}

// temporarySigns spare most names the regular expression.
var temporarySigns = []string{"mp", "~", "#", "@", ".new", ".lock", ".part", ".crdownload", "sed"}

// IsBackup guesses whether a move puts a file out of the way of a save.
func IsBackup(from, to *wire.Place) bool {
	return IsTemporary(string(to.Name)) || to.Directory == from.Directory && bytes.HasPrefix(to.Name, from.Name)
}

// NamesBackupOf wants a sign of a backup after the original's name, since a wrong guess here lets a file be replaced unread.
// A number is one only after an extension. Anywhere else it makes another file's name, as in take2.
func NamesBackupOf(original, name string) bool {
	sign, ok := strings.CutPrefix(name, original)
	return ok && (sign == "~" || former.MatchString(sign) || sign != "" && strings.Trim(sign, "0123456789") == "" && extension.MatchString(original))
}

// IsPlainMove reports one whose new name gives no sign of being made for the midst of a save.
func IsPlainMove(from, to *wire.Place) bool {
	return !IsTemporary(string(to.Name)) && OfMove(from, to) == Move
}

// OfMove takes more names for backups than IsBackup does, since a wrong guess here only costs time.
func OfMove(from, to *wire.Place) Step {
	stem := bytes.TrimSuffix(from.Name, []byte(path.Ext(string(from.Name))))
	switch {
	case !IsTemporary(string(from.Name)) && bytes.Contains(to.Name, stem) && (IsTemporary(string(to.Name)) || former.Match(to.Name)):
		return Backup
	case IsBackup(from, to) || path.Ext(string(from.Name)) != path.Ext(string(to.Name)) || former.Match(to.Name):
		return Aside
	}
	return Move
}
