package process

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

// onlyLooks reports whether a command line is git's, and of a command that works without the lock on the index.
func onlyLooks(arguments string) bool {
	words := strings.Split(arguments, "\x00")
	for i := 1; i < len(words) && path.Base(words[0]) == "git"; i++ {
		switch word := words[i]; {
		case slices.Contains([]string{"-c", "-C", "--git-dir", "--work-tree", "--namespace"}, word):
			i++
		case !strings.HasPrefix(word, "-"):
			return slices.Contains([]string{"status", "diff", "describe"}, word)
		}
	}
	return false
}

var editorsThatBackUp = regexp.MustCompile(`^([gn]?vim?|nano)([.]\w+)?$`)

// backsUp reports an editor that may copy a file just before it saves that.
func backsUp(executable string) bool { return editorsThatBackUp.MatchString(path.Base(executable)) }

var viewers = regexp.MustCompile(`^(cat|less|more|bat|batcat|nl)$`)

// isViewer reports a program whose output is the text that it reads.
func isViewer(executable string) bool { return viewers.MatchString(path.Base(executable)) }
