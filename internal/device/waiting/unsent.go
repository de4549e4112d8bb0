package waiting

import (
	"cmp"
	"encoding/json"
	"maps"
	"os"
	"slices"
	"sync"

	"vouch/internal/disk"
)

const (
	unsentName = "unsent"
	slackLines = 1024
	maxNotes   = 8192 // Others need that memory too.
)

// Note says how one file differs from the servers' through changes made here. Without a Sum, it no longer does.
type Note struct {
	Op
	FolderName string
	File       uint64
	Serial     uint64 // Grows with each note, across restarts and rollbacks.
	Sum        uint64 // Tells this difference from any other.
	OnlyHeld   bool   // It is of a held draft, and the content that it names is no unsent save.
}

type fileID struct{ folder, file uint64 }

// Unsent keeps each file's last Note in memory beyond the state directory, where no loss or rollback of that
// reaches it. It needs no sync, so it knows of a change at once. It is best effort: a failed write loses notes.
type Unsent struct {
	memory disk.FS

	mu        sync.Mutex
	live      map[fileID]*Note
	unwritten []*Note
	log       disk.File // Nil until the first write, and after one that failed.
	size      int64
	lines     int
	rest      int // How many notes are still to go by after a failure, since the next try writes them all.
}

// OpenUnsent returns the notes that the last run left, oldest first. None is live until it is added again.
func OpenUnsent(memory disk.FS) (*Unsent, []*Note) {
	last := &Unsent{live: map[fileID]*Note{}}
	lines, _ := readLines(memory, unsentName)
	for _, line := range lines {
		if note := new(Note); json.Unmarshal(line, note) == nil && note.Version == version {
			last.Add(note)
		}
	}
	return &Unsent{memory: memory, live: map[fileID]*Note{}}, last.all()
}

// SaveUnsent returns the notes that a run has left in memory, or nil.
func SaveUnsent(memory disk.FS) (saved []byte) {
	_, notes := OpenUnsent(memory)
	return encodeNotes(notes)
}

// RestoreUnsent puts saved notes back, if the memory has been emptied.
func RestoreUnsent(memory disk.FS, saved []byte) error {
	if _, err := memory.Lstat(unsentName); len(saved) == 0 || !disk.IsAbsence(err) {
		return nil
	}
	return appendLines(memory, unsentName, [][]byte{saved})
}

func encodeNotes(notes []*Note) (data []byte) {
	for _, note := range notes {
		line, _ := json.Marshal(note) // It has no way to fail.
		data = append(append(data, line...), '\n')
	}
	return data
}

func (u *Unsent) all() []*Note {
	return slices.SortedFunc(maps.Values(u.live), func(a, b *Note) int { return cmp.Compare(a.Serial, b.Serial) })
}

// Add reports whether a note says anything new.
func (u *Unsent) Add(note *Note) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	id := fileID{note.Folder, note.File}
	switch last := u.live[id]; {
	case last == nil && note.Sum == 0, last != nil && last.Sum == note.Sum && slices.Equal(last.ID, note.ID):
		return false
	case last == nil && len(u.live) >= maxNotes:
		return false
	case note.Sum == 0:
		delete(u.live, id)
	default:
		u.live[id] = note
	}
	note.Version, u.unwritten = version, append(u.unwritten, note)
	return true
}

// Write stores the notes up to a serial, which the index must have by then: a note that it lacks counts as lost.
func (u *Unsent) Write(serial uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	due := 0
	for due < len(u.unwritten) && u.unwritten[due].Serial <= serial {
		due++
	}
	notes := u.unwritten[:due]
	u.unwritten = u.unwritten[due:]
	if u.rest -= len(notes); u.rest > 0 {
		return
	}
	if u.log == nil || u.lines > 2*len(u.live)+slackLines {
		u.close()
		log, err := u.memory.OpenFile(unsentName, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return
		}
		u.log, u.size, u.lines = log, 0, 0
		notes = slices.DeleteFunc(u.all(), func(note *Note) bool { return note.Serial > serial })
	}
	data := encodeNotes(notes)
	if _, err := u.log.WriteAt(data, u.size); err != nil {
		u.close()
		u.rest = len(u.live)
		_ = u.memory.Remove(unsentName) // It would go on naming what has been sent since.
	}
	u.size, u.lines = u.size+int64(len(data)), u.lines+len(notes)
}

// Close leaves the notes for the next run.
func (u *Unsent) Close() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.close()
}

func (u *Unsent) close() {
	if u.log != nil {
		_ = u.log.Close()
		u.log = nil
	}
}
