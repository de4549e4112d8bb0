package process

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/vfs"
)

// maxOperands bounds the work for each file of a command that is given thousands.
const maxOperands = 16

// directoryOf returns a process's working directory, or nothing if that is hidden.
func directoryOf(p vfs.Process) string {
	directory, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", p))
	return directory
}

// operandsOf leaves a hidden program's paths relative.
func (t *Table) operandsOf(p vfs.Process) (operands seen.Operands) {
	words := strings.Split(strings.TrimSuffix(argumentsOf(p), "\x00"), "\x00")
	output := len(words) - 1
	for output > 0 && strings.HasPrefix(words[output], "-") {
		output--
	}
	if i := slices.Index(words, "-t"); i > 0 && habits.TakesTarget.Of(nameOf(words[0])) {
		output = i + 1
	}
	if !habits.WritesLastOperand.Of(nameOf(words[0])) {
		output = 0
	}
	directory := directoryOf(p)
	for i, word := range words {
		if _, value, isSetting := strings.Cut(word, "="); isSetting && output == 0 { // As in dd's if=old.
			word = value
		}
		if i == 0 || word == "" || strings.HasPrefix(word, "-") {
			continue
		} else if !path.IsAbs(word) {
			word = path.Join(directory, word)
		}
		if word = strings.Clone(path.Clean(word)); i == output {
			operands.To = word
		} else if len(operands.From) < maxOperands {
			operands.From = append(operands.From, word)
		}
	}
	if habits.Compares.Of(nameOf(words[0])) {
		operands.Mirrors = t.mirrorsOf(p, operands)
	}
	return operands
}
