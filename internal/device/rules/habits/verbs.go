package habits

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

// Verb returns which of its commands a command line of git or Mercurial runs, or nothing. Mercurial's begins with its interpreter.
func Verb(words []string) string {
	if verb, isNamed := strings.CutPrefix(path.Base(words[0]), "git-"); isNamed {
		return verb
	}
	first, takeValues := 1, "-c -C --git-dir --work-tree --namespace"
	if path.Base(words[0]) != "git" {
		first = slices.IndexFunc(words, func(word string) bool { return IsMercurial.Of(path.Base(word)) }) + 1
		takeValues = "-R --repo --repository --cwd --config --color --encoding --pager"
	}
	for i := first; 0 < i && i < len(words); i++ {
		switch word := words[i]; {
		case isAmong(word, takeValues):
			i++
		case !strings.HasPrefix(word, "-"):
			return word
		}
	}
	return ""
}

func isAmong(word, words string) bool { return slices.Contains(strings.Fields(words), word) }

// OnlyLooks reports a verb that changes nothing in a working copy but its record of inodes and times.
func OnlyLooks(name, verb string) bool {
	if IsMercurial.Of(name) {
		return isAmong(verb, "st sta stat status di diff sum summary id identify log files parents annotate blame grep")
	}
	return isAmong(verb, "status diff describe diff-index diff-files ls-files")
}

// ServesFetch reports one that reads a repository for a fetch or a clone.
func ServesFetch(verb string) bool { return verb == "upload-pack" }

// UnknownVerb is that of a command line which could not be read.
const UnknownVerb = "?"

// Unstashes reports one that may bring back what an earlier run took away.
func Unstashes(verb string) bool { return verb == "stash" || verb == UnknownVerb }

// ChecksOut reports one of git's that deletes each working file just before it writes that anew.
func ChecksOut(verb string) bool {
	return isAmong(verb, "checkout switch restore reset merge rebase cherry-pick revert stash am apply checkout-index read-tree bisect")
}

// Cleans reports a command line of version control that deletes what no repository holds.
func Cleans(words []string) bool {
	return slices.Contains(words, "clean") || slices.Contains(words, "cleanup")
}

// AsksToFollow reports a command line that does so with no end, of a program that Follows.
func AsksToFollow(words []string) bool {
	return slices.ContainsFunc(words, followOption.MatchString) && !slices.ContainsFunc(words, endOption.MatchString)
}

var (
	followOption = regexp.MustCompile(`^(-[0-9qvxe]*[fF][a-z0-9+]*|--follow(=.*)?)$`)
	endOption    = regexp.MustCompile(`^(--pi|--unt|-U)`)
)

// IsStage reports a directory in which a copier keeps the next versions of the files beside it. These are rsync's.
func IsStage(name string) bool { return name == ".~tmp~" || name == ".rsync-partial" }

// IsSamba goes by a thread's name. A server that has a client adds that one's address to its own.
func IsSamba(thread string) bool {
	rest, found := strings.CutPrefix(thread, "smbd")
	return found && (rest == "" || strings.ContainsAny(rest[:1], "[: "))
}
