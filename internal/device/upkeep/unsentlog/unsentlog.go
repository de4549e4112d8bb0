// Package unsentlog lists, outside the index, the ops that do not leave at once.
//
// A rename, a deletion or a return to earlier content leaves nothing on the disk that a rebuild could
// tell from being out of date. The list is never sent: it only says what a lost index undid. Each op is a line of JSON.
package unsentlog

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"

	"vouch/internal/device/store/sectors"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

const (
	listName = "waiting"
	version  = 1
)

// Op is a line of the list.
type Op struct {
	Version    int // Absent from the first lists, which are of version 1.
	Folder     uint64
	ID         []byte       `json:",omitempty"` // Zeros for a change that had no op yet.
	Verb       wire.Op_Verb `json:",omitempty"`
	Kind       wire.Kind    `json:",omitempty"`
	Path, From []byte       `json:",omitempty"` // In the folder.
	Of, In     uint64       `json:",omitempty"` // The ids of its file, and of the directory that Path led to then.
	Size       uint64       `json:",omitempty"`
	Hashes     []byte       `json:",omitempty"` // One hash for the whole content.
	Target     []byte       `json:",omitempty"`
	Unsure     bool         `json:",omitempty"` // The machine stopped with no word of what became of it.
}

// Append is durable on return.
func Append(fsys disk.FS, ops []Op) error {
	lines := make([][]byte, len(ops))
	for i, op := range ops {
		op.Version = version
		lines[i], _ = json.Marshal(op) // It has no way to fail.
	}
	return appendLines(fsys, listName, lines)
}

// Read returns a folder's ops, but for the lines that a crash or rot has spoilt, and those of a later version.
func Read(fsys disk.FS, folder uint64) (ops []Op, _ error) {
	lines, err := readLines(fsys, listName)
	listed := map[wire.ID]bool{}
	for _, line := range lines {
		op := Op{}
		if json.Unmarshal(line, &op) != nil || op.Version > version || op.Folder != folder || len(op.ID) != wire.IDSize || len(op.Hashes) != wire.HashSize {
			continue
		}
		if id := wire.ID(op.ID); !listed[id] {
			ops, listed[id] = append(ops, op), id != wire.ID{}
		}
	}
	return ops, err
}

// Clear empties the list.
func Clear(fsys disk.FS) error {
	if err := fsys.Remove(listName); !disk.IsAbsence(err) {
		return err
	}
	return nil
}

// readLines returns none for a file that is not there.
func readLines(fsys disk.FS, name string) ([][]byte, error) {
	file, err := sectors.Open(fsys, name)
	if disk.IsAbsence(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
	return bytes.FieldsFunc(data, func(r rune) bool { return r == '\n' }), err
}

// appendLines starts a line of its own, in case the last was cut short.
func appendLines(fsys disk.FS, name string, lines [][]byte) error {
	if len(lines) == 0 {
		return nil
	}
	file, err := fsys.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	_, err = file.WriteAt(slices.Concat([]byte("\n"), bytes.Join(lines, []byte("\n")), []byte("\n")), info.Size())
	if err = errors.Join(err, file.Sync()); err == nil && info.Size() == 0 {
		err = fsys.SyncDir(".")
	}
	return err
}
