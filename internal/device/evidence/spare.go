package evidence

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"

	"vouch/internal/device/held"
	"vouch/internal/device/patient"
)

// A stash outlasts the index, and the servers know nothing of held files. So the traces are kept in a file too, one to a line.
const spareName = "traces"

type spare struct{ isBehind, isBeingWritten bool }

// renewSpare has it written once the transaction has ended. Changes that come meanwhile share the next writing.
func (l *Ledger) renewSpare() {
	if l.spare.isBehind = true; l.spare.isBeingWritten {
		return
	}
	l.spare.isBeingWritten = true
	l.cfg.Host.Review(func() {
		for isBehind := true; isBehind; {
			_ = l.writeSpare(l.lines()) // The index has them, and the next change or start tries again.
			l.cfg.Host.Locked(func() { isBehind, l.spare.isBeingWritten = l.spare.isBehind, l.spare.isBehind })
		}
	})
}

// lines runs with the core unlocked.
func (l *Ledger) lines() (lines []byte) {
	l.cfg.Host.Locked(func() {
		l.spare.isBehind = false
		for _, row := range l.cfg.Index.From(l.cfg.Table.Key(traceRows), l.cfg.Table.Key(traceRows)) {
			lines = append(append(lines, row...), '\n')
		}
	})
	return lines
}

func (l *Ledger) writeSpare(lines []byte) error {
	const temporary = spareName + ".new"
	file, err := l.cfg.Disk.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(lines, 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, l.cfg.Disk.Remove(temporary))
	}
	return errors.Join(l.cfg.Disk.Rename(temporary, spareName), l.cfg.Disk.SyncDir("."))
}

// importSpare takes every line that can still be read.
func (l *Ledger) importSpare() {
	file, err := patient.Open(l.cfg.Disk, spareName)
	if err != nil {
		return
	}
	defer file.Close()
	lines, _ := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
	for line := range bytes.Lines(lines) {
		if t := new(held.Trace); json.Unmarshal(line, t) == nil {
			t.Readers = slices.DeleteFunc(t.Readers, func(p held.Program) bool { return len(p.Line) == 0 })
			l.Add(t)
		}
	}
}
