package unsentlog

import (
	"fmt"
	"strconv"
	"strings"

	"vouch/internal/disk"
	"vouch/internal/wire"
)

// UndoneName lists, until the person deletes it, the changes that a lost index or a failed write undid and that
// left no bytes for the quarantine. Each line is a quoted path, a colon and what was done.
const UndoneName = "undone.txt"

// Undone is a line of that file.
type Undone struct {
	Path, Deed string
	Unsure     bool // As in Op.
	Failed     bool // No index was lost, and Deed says what happened.
}

const unsureEnding, failedEnding = ", and may not have been sent", ". Save it again"

// NoteUndone adds those of a folder's ops that the file lacks.
func NoteUndone(fsys disk.FS, folder string, ops []Op) error {
	all := make([]Undone, len(ops))
	for i, op := range ops {
		all[i] = Undone{Path: folder + "/" + string(op.Path), Deed: op.deed(folder), Unsure: op.Unsure}
	}
	return AddUndone(fsys, all...)
}

// AddUndone adds the lines that the file lacks.
func AddUndone(fsys disk.FS, all ...Undone) error {
	told, err := readLines(fsys, UndoneName)
	if err != nil {
		return err
	}
	known := map[string]bool{}
	for _, line := range told {
		known[string(line)] = true
	}
	var lines [][]byte
	for _, u := range all {
		line := fmt.Sprintf("%q: %s", u.Path, strings.ReplaceAll(u.Deed, "\n", "; "))
		if u.Unsure {
			line += unsureEnding
		} else if u.Failed {
			line += failedEnding
		}
		if !known[line] {
			lines, known[line] = append(lines, []byte(line)), true
		}
	}
	return appendLines(fsys, UndoneName, lines)
}

// ReadUndone returns nothing if the disk cannot be read.
func ReadUndone(fsys disk.FS) (all []Undone) {
	lines, _ := readLines(fsys, UndoneName)
	for _, line := range lines {
		quoted, _ := strconv.QuotedPrefix(string(line))
		name, _ := strconv.Unquote(quoted)
		deed, unsure := strings.CutSuffix(strings.TrimPrefix(string(line[len(quoted):]), ": "), unsureEnding)
		deed, failed := strings.CutSuffix(deed, failedEnding)
		all = append(all, Undone{name, deed, unsure, failed})
	}
	return all
}

func (op Op) deed(folder string) string {
	switch {
	case op.Verb == wire.Op_DELETE:
		return "it was deleted"
	case op.Verb == wire.Op_MOVE:
		return fmt.Sprintf("it was moved here from %q", folder+"/"+string(op.From))
	case op.Verb == wire.Op_SET_ATTRIBUTES:
		return "its permissions, time or attributes were changed"
	case op.Kind == wire.Kind_SYMLINK:
		return fmt.Sprintf("it was made a link to %q", op.Target)
	case op.Kind == wire.Kind_FILE:
		return "it was saved"
	default:
		return "this directory was made"
	}
}
