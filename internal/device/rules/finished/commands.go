package finished

import (
	"path"
	"regexp"
	"strings"
	"time"

	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/timings"
)

// Command is what a program runs. It is zero if that is hidden.
type Command struct {
	Name          string // As a person knows it: a script's, and not its interpreter's.
	Executable    string // The last part of the path.
	Verb          string // Which of its commands it runs, if it is git.
	ShowsProgress bool   // It is dd, and was told to.
	Follows       bool   // It is tail or the like, and was told to.
	IsOwn         bool   // It is a script that lies where no tool is installed.
}

// IsShell reports a program whose exit code is that of its last command, and says nothing of a redirection that it has closed.
func (c Command) IsShell() bool { return habits.IsShell.Of(c.Executable) }

// RunsSteps reports a program whose output and exit code are those of the commands that it runs.
func (c Command) RunsSteps() bool { return c.IsShell() || habits.RunsSteps.Of(c.Name) }

// IsScript reports a program whose children are steps of one job, unlike those of a desktop.
func (c Command) IsScript() bool {
	return c.RunsSteps() || c.builds() || habits.Interprets.Of(c.Executable)
}

var inlineCode = regexp.MustCompile(`^-[a-zA-Z]*[ceEr]$`)

// ScriptOf names what an interpreter or a shell was told to run, or returns nothing for code that is among its arguments.
func ScriptOf(arguments []string) (name string, isOwn bool) {
	for i, word := range arguments {
		switch {
		case i == 0:
		case word == "-m" && i+1 < len(arguments):
			return arguments[i+1], false
		case inlineCode.MatchString(word):
			return "", false
		case word == "" || strings.HasPrefix(word, "-"):
		case strings.Contains(word, "node_modules/"): // Only there is an installed tool run by a name with an extension.
			return strings.TrimSuffix(path.Base(word), path.Ext(word)), false
		default:
			return path.Base(word), !installed.MatchString(word)
		}
	}
	return "", false
}

// installed has the places that packages put their commands in. Gradle's script belongs in each project.
var installed = regexp.MustCompile(`^/usr/|(^|/)(s?bin|libexec|exe|shims)/|(^|/)gradlew$`)

// tool is its name, unless it is only a namesake.
func (c Command) tool() string {
	if c.IsOwn || habits.IsCompiled.Of(c.Name) && (habits.Interprets.Of(c.Executable) || c.IsShell()) {
		return ""
	}
	return c.Name
}

func (c Command) answers(code int) bool {
	return habits.Answers(c.tool(), c.Verb, code)
}

// Copies reports a program that makes no bytes afresh.
func (c Command) Copies() bool { return habits.CopiesWhole.Of(c.tool()) }

// answersInWords reports a program that has the same code for not having run at all, and then writes nothing.
func (c Command) answersInWords() bool {
	return habits.AnswersInWords.Of(c.tool())
}

// builds reports a program whose output is the log of the commands that it runs.
func (c Command) builds() bool {
	return habits.Builds.Of(c.tool())
}

// relays reports a program whose failure may be that of any command which it ran, and whose output it passed on.
func (c Command) relays() bool { return c.answersInWords() && !habits.IsGit.Of(c.tool()) }

// ControlSuffix names the file that aria2c keeps beside one which it has not finished.
const ControlSuffix = ".aria2"

// lingers is how long a program that has failed may seem to rest before it ends, since it sleeps or works on other threads.
func (c Command) lingers() time.Duration {
	switch {
	case c.has(habits.KeepsStumps):
		return timings.Fate / 2
	case c.has(habits.KeepsControlFile), habits.Lingers.Of(c.Executable):
		return timings.Grace
	}
	return 0
}

func (c Command) has(habit habits.Habit) bool { return habit.Of(c.Name) }
