// Package desktop tells a person, through their desktop's notifications, of files that need them.
//
// There is at most one notice of each kind, however many files it is about. A button is a list
// of the commands that the person could have typed, so it can do nothing that those cannot.
package desktop

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device/rules/report"
)

const (
	namedFiles      = 3
	pathsPerCommand = 100 // Of 4 KiB each, they fit a command line.
)

// Notice is about some problems of one kind.
type Notice struct {
	Kind     report.Kind
	Problems []report.Problem // None withdraws it.
}

// Button settles a notice's problems.
type Button struct {
	Label   string
	command []string
}

const undo = "Undo the save"

var wording = map[report.Kind]struct {
	one, many string
	buttons   []Button
}{
	report.Braked: {"Vouch has stopped your changes to a folder", "Vouch has stopped your changes to %s folders",
		[]Button{{"Send them", []string{"approve"}}, {"Undo them", []string{"discard", "--undo"}}}},
	report.Held: {"A file is held on this device", "%s files are held on this device",
		[]Button{{"Publish", []string{"accept"}}, {"Discard", []string{"discard"}}}},
	report.Doubted: {"A save may be wrong", "%s saves may be wrong",
		[]Button{{"Keep", []string{"accept"}}, {undo, []string{"restore"}}}},
	report.InConflict: {"Your save became a conflict copy", "%s of your saves became conflict copies",
		[]Button{{"Keep mine", []string{"conflicts", "resolve", "--keep", "copy"}}, {"Keep theirs", []string{"conflicts", "resolve", "--keep", "original"}}}},
	report.Locked: {"Someone has locked a file that you are changing", "Someone has locked %s files that you are changing", nil},
	report.Unavailable: {"A file is not available offline", "%s files are not available offline",
		[]Button{{"Keep on this device", []string{"pin"}}}},
}

// Summary is its heading, which has no user's text.
func (n Notice) Summary() string {
	if len(n.Problems) == 1 {
		return wording[n.Kind].one
	}
	return fmt.Sprintf(wording[n.Kind].many, humanize.Comma(int64(len(n.Problems))))
}

// Body is plain text, for a desktop that shows buttons or for one that does not.
func (n Notice) Body(hasButtons bool) string {
	var lines []string
	for _, p := range n.Problems[:min(len(n.Problems), namedFiles)] {
		lines = append(lines, cliutil.Text(p.Path))
	}
	if more := len(n.Problems) - namedFiles; more > 0 {
		lines = append(lines, "and "+humanize.Comma(int64(more))+" more")
	} else if len(n.Problems) == 1 && !hasButtons {
		lines = append(lines, cliutil.Text(n.Problems[0].Message))
	} else if len(n.Problems) == 1 {
		lines = append(lines, cliutil.Text(withoutCommands(n.Problems[0].Message)))
	}
	return strings.Join(lines, "\n")
}

// withoutCommands cuts a message before the first sentence that has one, since the buttons stand for those.
func withoutCommands(message string) string {
	before, _, has := strings.Cut(message, "`vouch ")
	if end := strings.LastIndex(before, ". "); has && end >= 0 {
		return message[:end]
	}
	return message
}

// Buttons leaves out one that could settle none of its problems.
func (n Notice) Buttons() []Button {
	return slices.DeleteFunc(slices.Clone(wording[n.Kind].buttons), func(b Button) bool { return len(b.Commands("", n.Problems)) == 0 })
}

// Commands returns the arguments of each run of vouch that settles some problems.
func (b Button) Commands(mount string, problems []report.Problem) (commands [][]string) {
	if b.Label == undo {
		for _, p := range problems {
			if p.Before != "" {
				commands = append(commands, slices.Concat(b.command, []string{"--revision", p.Before}, naming(mount, p)))
			}
		}
		return commands
	}
	for some := range slices.Chunk(problems, pathsPerCommand) {
		commands = append(commands, slices.Concat(b.command, naming(mount, some...)))
	}
	return commands
}

// naming returns the arguments that name some problems' files, as they were shown.
func naming(mount string, problems ...report.Problem) (arguments []string) {
	var tags []string
	for _, p := range problems {
		if arguments = append(arguments, filepath.Join(mount, p.Path)); p.Tag != "" {
			tags = append(tags, p.Tag)
		}
	}
	if tags != nil {
		arguments = append(arguments, "--if="+strings.Join(tags, ","))
	}
	return arguments
}
