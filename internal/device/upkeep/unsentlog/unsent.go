package unsentlog

import (
	"cmp"
	"crypto/cipher"
	"encoding/json"
	"maps"
	"os"
	"slices"
	"sync"

	"vouch/internal/disk"
)

const (
	// UnsentName is the file of notes.
	UnsentName = "unsent"
	slackLines = 1024
	maxNotes   = 8192 // Others need that room too.
)

// Note says how one file differs from the servers' through changes made here. Without a Sum, it no longer does.
type Note struct {
	Op
	FolderName string `json:",omitempty"`
	File       uint64
	Serial     uint64 // Grows with each note, across restarts and rollbacks.
	Sum        uint64 // Tells this difference from any other.
	OnlyHeld   bool   `json:",omitempty"` // It is of a held draft, and the content that it names is no unsent save.
	Unrecorded bool   `json:",omitempty"` // The index could not be written, so its lacking this is no sign of a rollback.
	Sealed     []byte `json:",omitempty"` // On disk only, in place of its names.
	Run        *Run   `json:",omitempty"` // If set, it is of no file.
}

// Run is the client's that wrote some notes.
type Run struct {
	Boot    uint64 // Differs after each start of the machine.
	Stopped bool   // It wrote and synced all of them.
	Serial  uint64 `json:"-"` // Of its last, though that may have been taken back.
}

type fileID struct{ folder, file uint64 }

// Unsent keeps each file's last Note beyond the state directory, where no loss or rollback of that reaches it.
// It syncs only as it closes, so it knows of a change at once. It is best effort: a failed write loses notes.
type Unsent struct {
	home disk.FS
	box  cipher.AEAD

	mu        sync.Mutex
	live      map[fileID]*Note
	unwritten []*Note

	writing sync.Mutex // Taken before mu, so that Add never waits for the disk.
	run     Run
	log     disk.File // Nil until the first write, and after one that failed.
	size    int64
	lines   int
	buffer  []byte
	rest    int // How many notes are still to go by after a failure, since the next try writes them all.
}

// OpenUnsent returns the last run and the notes that it left, oldest first. None is live until it is added again.
func OpenUnsent(home disk.FS, key Key, boot uint64) (_ *Unsent, run Run, _ []*Note) {
	last, box := &Unsent{live: map[fileID]*Note{}}, key.box()
	lines, _ := readLines(home, UnsentName)
	for _, line := range lines {
		if note := new(Note); json.Unmarshal(line, note) == nil && note.Version == version {
			if !note.Unrecorded {
				run.Serial = max(run.Serial, note.Serial)
			}
			if note.Run != nil {
				run.Boot, run.Stopped = note.Run.Boot, note.Run.Stopped
			} else {
				note.unseal(box)
				last.Add(note)
			}
		}
	}
	return &Unsent{home: home, box: box, live: map[fileID]*Note{}, run: Run{Boot: boot}}, run, last.all()
}

// encode returns lines that last until the next call.
func (u *Unsent) encode(notes []*Note) []byte {
	const keptBytes = 64 << 10
	data := u.buffer[:0]
	for _, note := range notes {
		data = append(note.appendSealed(data, u.box), '\n')
	}
	if cap(data) <= keptBytes {
		u.buffer = data
	}
	return data
}

// Has reports whether a file has a live note.
func (u *Unsent) Has(folder, file uint64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.live[fileID{folder, file}] != nil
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
	u.writing.Lock()
	defer u.writing.Unlock()
	u.run.Serial = max(u.run.Serial, serial)
	u.write(u.log == nil)
}

func (u *Unsent) write(afresh bool) {
	notes, live := u.takeDue()
	if u.rest -= len(notes); u.rest > 0 {
		return
	}
	if afresh || u.lines > 2*live+slackLines {
		u.close()
		_ = u.home.Remove(UnsentName) // Some file systems would flush one that is truncated.
		log, err := u.home.OpenFile(UnsentName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return
		}
		u.log, u.size, u.lines = log, 0, 0
		u.mu.Lock()
		notes = slices.DeleteFunc(u.all(), func(note *Note) bool { return note.Serial > u.run.Serial && !note.Unrecorded })
		u.mu.Unlock()
		notes = append(notes, &Note{Op: Op{Version: version}, Serial: u.run.Serial, Run: &u.run})
	}
	u.append(notes, live)
}

// WriteUnrecorded stores a note that the index cannot take just now, in case it never does.
func (u *Unsent) WriteUnrecorded(note *Note) {
	u.writing.Lock()
	defer u.writing.Unlock()
	if note.Serial > u.run.Serial && u.log != nil {
		note.Unrecorded = true
		u.append([]*Note{note}, 0)
	}
}

func (u *Unsent) append(notes []*Note, live int) {
	if len(notes) == 0 {
		return
	}
	data := u.encode(notes)
	if _, err := u.log.WriteAt(data, u.size); err != nil {
		u.close()
		u.rest = live
		_ = u.home.Remove(UnsentName) // It would go on naming what has been sent since.
	}
	u.size, u.lines = u.size+int64(len(data)), u.lines+len(notes)
}

func (u *Unsent) takeDue() (notes []*Note, live int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	due := 0
	for due < len(u.unwritten) && u.unwritten[due].Serial <= u.run.Serial {
		u.unwritten[due].Unrecorded = false
		due++
	}
	notes, u.unwritten = u.unwritten[:due], u.unwritten[due:]
	return notes, len(u.live)
}

// Close leaves the live notes for the next run, and no name of a file that has been sent.
func (u *Unsent) Close() {
	u.writing.Lock()
	defer u.writing.Unlock()
	u.run.Stopped = true
	if u.write(true); u.log != nil {
		_ = u.log.Sync()
	}
	u.close()
}

func (u *Unsent) close() {
	if u.log != nil {
		_ = u.log.Close()
		u.log = nil
	}
}
