package process

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

// gitCommand returns which of git's commands a command line runs, or nothing.
func gitCommand(arguments string) string {
	words := strings.Split(arguments, "\x00")
	if command, isNamed := strings.CutPrefix(path.Base(words[0]), "git-"); isNamed {
		return command
	}
	for i := 1; i < len(words) && path.Base(words[0]) == "git"; i++ {
		switch word := words[i]; {
		case slices.Contains([]string{"-c", "-C", "--git-dir", "--work-tree", "--namespace"}, word):
			i++
		case !strings.HasPrefix(word, "-"):
			return word
		}
	}
	return ""
}

// onlyLooks reports a command of git that changes nothing in the index but its record of inodes and times.
func onlyLooks(command string) bool {
	return slices.Contains([]string{"status", "diff", "describe", "diff-index", "diff-files", "ls-files"}, command)
}

var hgReports = regexp.MustCompile(`^(st|sta|stat|status|di|diff|sum|summary|id|identify|log|files|parents|annotate|blame|grep)$`)

// hgOnlyLooks is onlyLooks for a command line of Mercurial, which begins with its interpreter.
func hgOnlyLooks(arguments string) bool {
	words := strings.Split(arguments, "\x00")
	for i := slices.IndexFunc(words, func(word string) bool { return path.Base(word) == "hg" }) + 1; i < len(words); i++ {
		switch word := words[i]; {
		case slices.Contains([]string{"-R", "--repo", "--repository", "--cwd", "--config", "--color", "--encoding", "--pager"}, word):
			i++
		case !strings.HasPrefix(word, "-"):
			return hgReports.MatchString(word)
		}
	}
	return false
}

var editorsThatBackUp = regexp.MustCompile(`^([gn]?vim?|nano)([.]\w+)?$`)

// backsUp reports an editor that may copy a file just before it saves that.
func backsUp(executable string) bool { return editorsThatBackUp.MatchString(path.Base(executable)) }

var copiers = regexp.MustCompile(`^(cp|mv|install|rsync|scp|dd|sort|(bsd)?tar|zip|7z[az]?|convert|magick|ffmpeg)$`)

// copies reports a program that writes what it reads to a file that it names.
func copies(executable string) bool { return copiers.MatchString(nameOf(executable)) }

var wrappers = regexp.MustCompile(`^(timeout|xargs|find|time|flock|sudo|doas)$`)

// isWrapper reports a program that stays while the command that it was given runs, and hands that its own input and output.
func isWrapper(executable string) bool { return wrappers.MatchString(nameOf(executable)) }

var viewers = regexp.MustCompile(`^(cat|less|more|bat|batcat|nl)$`)

// isViewer reports a program whose output is the text that it reads.
func isViewer(executable string) bool { return viewers.MatchString(path.Base(executable)) }

var textTools = regexp.MustCompile(`^(emacs.*|vi|view|vimdiff|micro|hx|kak|joe|mcedit|s?diff|colordiff|meld)$`)

// showsText reports a program that a person starts in order to see a file's text.
func showsText(executable string) bool {
	return isViewer(executable) || backsUp(executable) || textTools.MatchString(nameOf(executable))
}
