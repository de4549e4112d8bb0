package process

import (
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"vouch/internal/device/files"
	"vouch/internal/device/finished"
	"vouch/internal/device/seen"
)

// copiers take only files as operands, and write the last, or the one that -t names.
var copiers = regexp.MustCompile(`^(cp|mv|install|rsync|convert|magick|ffmpeg)$`)

// operandsOf returns the words of a command line that may be its input files, and those that surely are its output.
func operandsOf(words []string) (from, to []string) {
	name := path.Base(words[0])
	script, _ := finished.ScriptOf(words)
	copies, hasScript := copiers.MatchString(name), finished.IsInterpreter(name) && script != "" && !slices.Contains(words, "-m")
	last := len(words) - 1
	if i := slices.Index(words, "-t"); i > 0 && (name == "cp" || name == "mv" || name == "install") {
		last = i + 1
	}
	for i, word := range words[1:] {
		option, value, _ := strings.Cut(word, "=")
		switch {
		case option == "of" || option == "--output":
			to = append(to, value)
		case words[i] == "-o" && path.IsAbs(word):
			to = append(to, word)
		case option == "if" || path.IsAbs(value):
			from = append(from, value)
		case word == "" || word[0] == '-':
		case hasScript:
			hasScript = false
		case copies && i+1 == last:
			to = append(to, word)
		case copies || path.IsAbs(word):
			from = append(from, word)
		}
	}
	if copies && len(from) == 1 && len(to) == 1 { // If that is a link, the copy's name is not the file's.
		to = append(to, path.Join(to[0], path.Base(from[0])))
	}
	return from, to
}

// outsideOf only reads links, which asks no file system anything. What a process has from its
// parent, such as a script's log, is not its own. Nor is anything a shell's but a redirection.
func (t *Table) outsideOf(p, parent files.Process) (outside seen.Outside) {
	const output, errors = 1, 2
	words := strings.Split(strings.TrimSuffix(argumentsOf(p), "\x00"), "\x00")
	isShell := finished.Command{Executable: nameOf(words[0])}.IsShell()
	if !isShell {
		outside.From, outside.To = operandsOf(words)
	}
	directory, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", p))
	held := descriptorsOf(p)
	for number, open := range held {
		if !t.isOutside(open) || number == errors || isShell && number > errors {
			continue
		}
		switch inherited, _ := os.Readlink(descriptorPath(parent, number)); {
		case open == inherited && number == output:
			outside.Shared = []string{open}
		case open == inherited:
		case number == output:
			outside.To = append(outside.To, open)
		default:
			outside.From = append(outside.From, open)
		}
	}
	if strings.HasPrefix(held[output], "pipe:") {
		outside.Shared = t.outputsOfJob(p, parent)
	}
	resolve := func(names []string) (resolved []string) {
		for _, name := range names {
			if !path.IsAbs(name) {
				name = path.Join(directory, name)
			}
			if name = path.Clean(name); t.isOutside(name) {
				resolved = append(resolved, name)
			}
		}
		return resolved
	}
	return seen.Outside{From: resolve(outside.From), To: resolve(outside.To), Shared: outside.Shared, IsHidden: len(held) == 0}
}

// outputsOfJob returns where the commands of a typed pipeline are redirected to outside, as far as they have got. A script's have no job of their own.
func (t *Table) outputsOfJob(p, shell files.Process) (outputs []string) {
	const output = 1
	job, _ := unix.Getpgid(int(p))
	if own, _ := unix.Getpgid(int(shell)); shell == 0 || own == job {
		return nil
	}
	inherited, _ := os.Readlink(descriptorPath(shell, output))
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", shell))
	words := strings.Fields(string(children))
	for _, word := range words[max(0, len(words)-maxPipeline):] {
		child, _ := strconv.Atoi(word)
		if group, _ := unix.Getpgid(child); group == job {
			if open, _ := os.Readlink(descriptorPath(files.Process(child), output)); open != inherited && t.isOutside(open) {
				outputs = append(outputs, open)
			}
		}
	}
	return outputs
}

// maxPipeline is how many of a shell's newest children are looked at.
const maxPipeline = 16

// isOutside reports a path beyond the mount that may hold a copy.
func (t *Table) isOutside(name string) bool {
	within := func(directory string) bool { return strings.HasPrefix(name+"/", directory+"/") }
	return path.IsAbs(name) && !slices.ContainsFunc(t.mount, within) && (within("/dev/shm") || !within("/dev") && !within("/proc") && !within("/sys"))
}
