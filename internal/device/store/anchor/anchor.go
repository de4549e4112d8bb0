// Package anchor keeps a symbolic link among a device's stored files, which shares their fate.
//
// It goes missing when they all do. And its target says how far the index had got at the last round or
// synced save, which exposes an index that was restored from a backup together with its witness. After
// a dot it says the same of the journal of drafts. Under 60 bytes, it needs no block on ext4.
//
// A link can only be replaced, which takes a new inode and its directory's lock. So between two rounds,
// saves overwrite a note beside it instead, which has the same text and its hash.
package anchor

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/store/index"
	"vouch/internal/device/store/sectors"
	"vouch/internal/disk"
)

// Name is the link's, in the state directory.
const Name = "store/anchor"

const (
	noteName  = Name + ".ahead"
	noteBytes = 128
)

const noTestimony index.Testimony = "-"

// Position is the link's target, or empty if there is none.
type Position string

// Testimony says how far the index had got.
func (p Position) Testimony() index.Testimony {
	told, _, _ := strings.Cut(string(p), ".")
	return index.Testimony(told)
}

// Order says how far the journal had got. It is zero if the first release made the link.
func (p Position) Order() uint64 {
	_, digits, _ := strings.Cut(string(p), ".")
	order, _ := strconv.ParseUint(digits, 10, 64)
	return order
}

// Reached tells how far the index and the journal are durable.
type Reached func() (index.Testimony, uint64)

// Anchor is the link, and the note.
type Anchor struct {
	Found Position // By Open.

	disk        disk.FS
	mu          sync.Mutex
	position    Position
	note        disk.File
	mayHaveNote bool
}

// Open fails only if the disk cannot be read for now.
func Open(fsys disk.FS) (*Anchor, error) {
	var found Position
	err := sectors.Try(fsys, func() error {
		target, err := fsys.Readlink(Name)
		if found = Position(target); disk.IsAbsence(err) || errors.Is(err, syscall.EINVAL) {
			return nil
		}
		return err
	})
	if err != nil && !errors.Is(err, sectors.ErrBad) {
		return nil, err
	}
	noted, hasNote, err := readNote(fsys)
	if found != "" && noted.Order() > found.Order() {
		found = noted
	}
	return &Anchor{Found: found, disk: fsys, position: found, mayHaveNote: hasNote}, err
}

func readNote(fsys disk.FS) (_ Position, exists bool, _ error) {
	file, err := sectors.Open(fsys, noteName)
	if disk.IsAbsence(err) {
		return "", false, nil
	} else if err != nil {
		return "", true, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.NewSectionReader(file, 0, min(file.Size(), noteBytes)))
	if text, _, _ := strings.Cut(string(data), " "); bytes.Equal(data, encodeNote(Position(text))) {
		return Position(text), true, nil
	}
	return "", true, err
}

func encodeNote(p Position) []byte {
	return fmt.Appendf(nil, "%-*s%016x", noteBytes-16, p, xxh3.HashString(string(p)))
}

func (a *Anchor) target(reached Reached) Position {
	testimony, order := reached()
	return Position(fmt.Sprintf("%s.%d", cmp.Or(testimony, a.position.Testimony(), noTestimony), max(order, a.position.Order())))
}

// Advance moves the link. It may fail: a start without one merely looks at every stored file.
func (a *Anchor) Advance(mayCreate bool, reached Reached) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if target := a.target(reached); (target != a.position || a.mayHaveNote) && (a.position != "" || mayCreate) {
		a.moveTo(target)
	}
}

// Note is Advance for a save that waits.
func (a *Anchor) Note(reached Reached) {
	a.mu.Lock()
	defer a.mu.Unlock()
	target := a.target(reached)
	if a.position == "" || target.Order() == a.position.Order() {
		return
	}
	if a.writeNote(target) == nil {
		a.position = target
	} else {
		a.moveTo(target)
	}
}

func (a *Anchor) writeNote(target Position) error {
	if a.mayHaveNote = true; a.note == nil {
		note, err := a.disk.OpenFile(noteName, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		a.note = note
	}
	_, err := a.note.WriteAt(encodeNote(target), 0)
	return err
}

func (a *Anchor) moveTo(target Position) {
	const next = Name + ".new"
	err := a.disk.Symlink(string(target), next)
	if errors.Is(err, fs.ErrExist) && a.disk.Remove(next) == nil {
		err = a.disk.Symlink(string(target), next)
	}
	if a.closeNote(); err != nil || a.disk.Rename(next, Name) != nil {
		return
	}
	if a.position = target; a.mayHaveNote {
		err = a.disk.Remove(noteName)
		a.mayHaveNote = err != nil && !disk.IsAbsence(err)
	}
}

func (a *Anchor) closeNote() {
	if a.note != nil {
		_ = a.note.Close() // Nothing is buffered.
		a.note = nil
	}
}
