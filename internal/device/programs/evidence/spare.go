package evidence

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/store/sectors"
)

// A stash outlasts the index, and the servers know nothing of held files. So the traces and products are kept in a file too, one to a line.
const spareName = "traces"

type spare struct{ isBehind, isBeingWritten bool }

// renewSpare has it written after a pause, which grows with its size. All changes until then share that.
func (l *Ledger) renewSpare() {
	if l.spare.isBehind = true; l.spare.isBeingWritten {
		return
	}
	l.spare.isBeingWritten = true
	host, pause := l.cfg.Host, time.Second+time.Duration(len(l.traces))*5*time.Millisecond
	host.Spawn(func() {
		if !clock.Sleep(host.Context(), pause) {
			return
		}
		var lines []byte
		host.Locked(func() { lines = l.lines() })
		_ = l.writeSpare(lines) // The index has them, and the next change or start tries again.
		host.Locked(func() {
			if l.spare.isBeingWritten = false; l.spare.isBehind {
				l.renewSpare()
			}
		})
	})
}

// Close runs once the background work has ended.
func (l *Ledger) Close() {
	if l.spare.isBehind {
		_ = l.writeSpare(l.lines()) // As above.
	}
}

func (l *Ledger) lines() (lines []byte) {
	l.spare.isBehind = false
	for _, prefix := range [][]byte{l.cfg.Table.Key(traceRows), l.cfg.Table.Key(productRows)} {
		for _, row := range l.cfg.Index.From(prefix, prefix) {
			lines = append(append(lines, row...), '\n')
		}
	}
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
	file, err := sectors.Open(l.cfg.Disk, spareName)
	if err != nil {
		return
	}
	defer file.Close()
	lines, _ := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
	for line := range bytes.Lines(lines) {
		if p := new(product); json.Unmarshal(line, p) == nil && p.Product != 0 {
			l.put(productRows, p.Path, p)
		} else if t := new(held.Trace); json.Unmarshal(line, t) == nil && !t.IsUnjudged {
			t.Readers = slices.DeleteFunc(t.Readers, func(p held.Program) bool { return len(p.Line) == 0 })
			l.Add(t)
		}
	}
}
