package hosted

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"sync"
	"time"

	"vouch/internal/device/vfs"
)

// Were a power cut to take the whole draft of an older file, a client that reconnects would write the rest into the last
// save. So the first edit waits for the disk. In a run of overwrites, one durable note of their directory stands for them
// all. If a crash leaves such a note, an edit in place of any file that was there by then is held, as it may be such a rest.

const (
	// runLength overwrites in a directory make a run. All runs end once none has begun for runPause.
	runLength = 4
	runPause  = 2 * time.Second
	anywhere  = 0
)

// Notes keeps some bytes durably. Load gives none, or fs.ErrNotExist, before the first Store.
type Notes struct {
	Load  func() ([]byte, error)
	Store func([]byte) error
}

// noted is stored as JSON. Directories are named by their inodes.
type noted struct {
	Version int
	Running map[uint64]int64 // When each run began.
	Cut     map[uint64]int64 // When a crash was found to have ended one.
}

type overwrites struct {
	notes Notes
	mu    sync.Mutex
	noted
	counts  map[uint64]int
	covered map[vfs.Handle]bool // Open files that rely on a note.
	pause   *time.Timer
}

// loadOverwrites takes notes that cannot be read for a cut in every directory.
func loadOverwrites(notes Notes) *overwrites {
	o := &overwrites{notes: notes, counts: map[uint64]int{}, covered: map[vfs.Handle]bool{}}
	var left noted
	if data, err := notes.Load(); !errors.Is(err, fs.ErrNotExist) && (err != nil || len(data) > 0 && (json.Unmarshal(data, &left) != nil || left.Version != 1)) {
		left = noted{Running: map[uint64]int64{anywhere: 0}}
	}
	o.noted = noted{Version: 1, Running: map[uint64]int64{}, Cut: map[uint64]int64{}}
	maps.Copy(o.Cut, left.Cut)
	for directory, began := range left.Running {
		o.Cut[directory] = max(began, time.Now().UnixNano(), o.Cut[directory])
	}
	if len(left.Running) > 0 {
		_ = o.store() // Otherwise the next start finds the same.
	}
	return o
}

func (o *overwrites) store() error {
	data, _ := json.Marshal(o.noted) // It has no way to fail.
	return o.notes.Store(data)
}

// directoryOf returns zero for a file with no name, or with several.
func (f *FileSystem) directoryOf(node vfs.Node) (inode uint64, file vfs.Attr) {
	directory, _ := f.NameOf(node)
	if file, _ = f.Core.GetAttr(node); file.Links == 1 && directory != 0 {
		above, _ := f.Core.GetAttr(directory)
		inode = above.Inode
	}
	return inode, file
}

// mayLackItsBeginning reports a file whose draft a crash may have taken.
func (f *FileSystem) mayLackItsBeginning(node vfs.Node) bool {
	if cut := f.overwrites.Cut; len(cut) > 0 { // It never changes after the start.
		directory, file := f.directoryOf(node)
		return file.Size > 0 && file.Ctime.UnixNano() <= max(cut[directory], cut[anywhere])
	}
	return false
}

// beginOverwrite follows the first edit through a handle.
func (f *FileSystem) beginOverwrite(h vfs.Handle, node vfs.Node) error {
	if directory, _ := f.directoryOf(node); directory != 0 && f.cover(h, directory) {
		return nil
	}
	return f.Core.Sync(h)
}

func (f *FileSystem) cover(h vfs.Handle, directory uint64) bool {
	o := f.overwrites
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.pause == nil {
		o.pause = time.AfterFunc(runPause, f.endRuns)
	}
	o.pause.Reset(runPause)
	if o.counts[directory]++; o.counts[directory] == runLength {
		if o.Running[directory] = time.Now().UnixNano(); o.store() != nil {
			delete(o.Running, directory)
		}
	}
	if o.Running[directory] != 0 {
		o.covered[h] = true
	}
	return o.covered[h]
}

// uncover has a file no longer rely on a note. A save that its client has finished needs none.
func (f *FileSystem) uncover(h vfs.Handle, isFinished bool) {
	o := f.overwrites
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.covered[h] && !isFinished {
		_ = f.Core.Sync(h) // A failure holds the draft.
	}
	delete(o.covered, h)
}

// uncoverAll needs the lock.
func (f *FileSystem) uncoverAll() {
	for h := range f.overwrites.covered {
		_ = f.Core.Sync(h) // As above.
	}
	clear(f.overwrites.covered)
}

// beforeMove runs before a file may leave the directory whose note it relies on.
func (f *FileSystem) beforeMove() {
	f.overwrites.mu.Lock()
	defer f.overwrites.mu.Unlock()
	f.uncoverAll()
}

func (f *FileSystem) endRuns() {
	o := f.overwrites
	o.mu.Lock()
	defer o.mu.Unlock()
	f.uncoverAll()
	if clear(o.counts); len(o.Running) > 0 {
		clear(o.Running)
		_ = o.store() // A note that stays costs only some needless holds.
	}
}
