// Package sharing decides whether a file that the servers have never had may leave
// this device. One that was ever ignored leaves only on evidence that the person here
// meant it to, since rules can vanish by accident or by another's hand.
//
// It sees values only: no disk, clock or network.
package sharing

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Verdict says what becomes of a new file, directory or link.
type Verdict int

const (
	// Share it.
	Share Verdict = iota
	// Ignore it, as the rules say.
	Ignore
	// Unshared keeps it here, and tells the person, although no rule now says so.
	Unshared
	// Postpone the decision. That does not count as having been ignored.
	Postpone
)

// Facts is what is known about it.
type Facts struct {
	Match Match
	// Continues says that it is the losing save of a file that syncs.
	Continues bool
	Accepted  bool // The person has asked for it to be published.
	// OnceIgnored is true of the file itself, of an earlier one at its name,
	// of its directory, or of the file that it is a backup or working copy of.
	OnceIgnored bool
	// RulesUnread says that there may be rules which this device has yet to read.
	RulesUnread bool
}

// Judge returns the verdict.
func Judge(f Facts) Verdict {
	switch {
	case f.Continues:
		return Share
	case f.Match == Current:
		return Ignore
	case f.Accepted:
		return Share
	case f.OnceIgnored, f.Match == Missing:
		return Unshared
	case f.RulesUnread, f.Match == Replaced:
		return Postpone
	}
	return Share
}

// Rename is a program on this device renaming something that was once ignored.
type Rename struct {
	From, To string // Last names.
	IsDir    bool
	IsUnique bool // Its old name was drawn at random, as by mkstemp.
	Matched  bool // Rules match its old path, so the person could know that it was ignored.
	MovedOut bool // It leaves a directory that was once ignored.
	// SingledOut says that a subdirectory's rules match it for its name, and not merely for where it is.
	SingledOut bool
}

// OnItsWay reports whether its old name was only meant for the midst of a save. No save ends by adding to that name.
func (r Rename) OnItsWay() bool {
	rest, kept := strings.CutPrefix(r.To, r.From)
	return r.IsUnique || IsWorkingName(r.From, r.IsDir) && (!kept || !suffix.MatchString(rest))
}

// PutsAside reports whether its new name is that of a backup of its old one.
func (r Rename) PutsAside() bool {
	return Original(r.To) == r.From || !r.OnItsWay() && r.To != r.From && strings.HasPrefix(r.To, r.From)
}

// becomesTemporary does not count a word that its old name had too, or one as vague.
func (r Rename) becomesTemporary() bool {
	return !strings.HasPrefix(r.From, r.To) && (IsWorkingName(r.To, r.IsDir) || Temporary(r.To) && !Temporary(r.From))
}

// Returns reports whether a tree that was moved to an ignored place has an ordinary one again.
func (r Rename) Returns() bool { return r.Matched && !r.PutsAside() && !Temporary(r.To) }

// Frees reports whether it is judged afresh at its new name, as if never ignored.
func (r Rename) Frees() bool {
	switch {
	case r.Matched && !r.IsDir && r.From == r.To+".lock": // It is how git saves, whatever a branch's name looks like.
		return true
	case r.PutsAside(), r.IsDir && Temporary(r.To), !r.OnItsWay() && (r.becomesTemporary() || Original(r.To) != ""):
		return false
	case r.MovedOut:
		return true
	case r.To == r.From && (r.SingledOut || !r.Matched): // Whoever moves a project's files is not thinking of each, and its rules may follow at any time.
		return false
	case r.OnItsWay():
		return true
	}
	// Whoever renames a directory is not thinking of each thing in it.
	return r.Matched && !r.IsDir
}

var (
	temporary = regexp.MustCompile(`(?i)(^|[^a-z])(tmp|(temp|staging|partial|incomplete)([^a-z]|$))|[.](new|part|crdownload|download)$|~$`)
	working   = regexp.MustCompile(`(?i)(^|[^a-z])(tmp|(temp|partial|incomplete)[^a-z]*([.][a-z0-9]+)?$)|[.](new|part|crdownload|download)$|~$`)
	suffix    = regexp.MustCompile(`^[^A-Za-z]`)
	scratch   = regexp.MustCompile(`(?i)(^|[^a-z])tmp([^a-z]|$)|^[.]?tmp[a-z0-9_]{6,8}$|^[.]?temp([._-]?[0-9]*|[.][a-z]+)$|[.](temp|new|part)$`)
	numbered  = regexp.MustCompile(`^(.+)[.][0-9]+$`)
	backup    = regexp.MustCompile(`(?i)^(.+?)([~@]|[.]~[0-9]+~|[.](vsctmp|crswap)|[._-](bak|backup|old|orig|rej|save|tmp|temp|new)|___jb_(tmp|old)___)$`)
	drawn     = regexp.MustCompile(`^(.+?)(?:[.](?i:tmp|temp)|[.][0-9]+)?[.]([0-9A-Za-z]{6,})$`)
	word      = regexp.MustCompile(`^([A-Z]?[a-z]+|[A-Z]+|sha[0-9]+(sum)?|base64)$`)
)

// Temporary reports whether a name may say that its file is on the way to another. That is enough to keep a file here.
func Temporary(name string) bool { return temporary.MatchString(name) }

// IsWorkingName reports whether it says so plainly enough to let one go. Files at rest are named .env.staging and temp-keys.json.
func IsWorkingName(name string, isDir bool) bool {
	return working.MatchString(name) || isDir && Temporary(name)
}

// Original returns the name that this one is an editor's backup or working copy of, or "".
func Original(name string) string {
	if !mayBeBackup(name) {
		return ""
	}
	if parts := backup.FindStringSubmatch(name); parts != nil {
		return parts[1]
	}
	return ""
}

var backupEndings = []string{"vsctmp", "crswap", "bak", "backup", "old", "orig", "rej", "save", "tmp", "temp", "new"}

// mayBeBackup spares most names the regular expression, which each new file meets several times.
func mayBeBackup(name string) bool {
	lastWord := name[len(strings.TrimRightFunc(name, unicode.IsLetter)):]
	if lastWord == "" {
		return strings.HasSuffix(name, "~") || strings.HasSuffix(name, "@") || strings.HasSuffix(name, "_")
	}
	return slices.ContainsFunc(backupEndings, func(ending string) bool { return strings.EqualFold(lastWord, ending) })
}

const shortestDrawn = 6

// Stem returns the name to which this one adds an ending that looks drawn at random, as patch and many libraries do to save, or "".
func Stem(name string) string {
	if len(path.Ext(name)) <= shortestDrawn {
		return ""
	}
	if parts := drawn.FindStringSubmatch(name); parts != nil && !word.MatchString(parts[2]) {
		return parts[1]
	}
	return ""
}
