package collect

import (
	"encoding/json"
	"os"
	"sync"
	"time"

	"vouch/internal/disk"
)

const (
	// A job that is shorter than keepEvery keeps nothing.
	keepEvery = 30 * time.Second
	// bookmarkLife is how long after a job was cut short the next goes on from there.
	bookmarkLife = 24 * time.Hour
)

// Bookmark is how far a job has got, in a file. Losing it only costs the work again. Its methods do nothing if it is nil.
type Bookmark struct {
	// Began is when the job that is being continued did, or zero.
	Began time.Time

	path   string
	mu     sync.Mutex
	stored bookmarkFile
}

type bookmarkFile struct {
	Job         string
	Began, Kept time.Time
	Places      map[string]place // By server or shard.
}

type place struct {
	After  []byte
	Blocks uint64
}

// OpenBookmark goes on from a file only if that is of the same job.
func OpenBookmark(path, job string) *Bookmark {
	b := &Bookmark{path: path}
	encoded, _ := os.ReadFile(path)
	if json.Unmarshal(encoded, &b.stored) == nil && b.stored.Job == job && b.stored.Places != nil && time.Since(b.stored.Kept).Abs() < bookmarkLife {
		b.Began = b.stored.Began
	} else {
		b.stored = bookmarkFile{Job: job, Began: time.Now(), Places: map[string]place{}}
	}
	b.stored.Kept = time.Now()
	return b
}

// End follows a job that has got to its end.
func (b *Bookmark) End() { _ = os.Remove(b.path) } // There may be none.

func (b *Bookmark) at(name string) place {
	if b == nil {
		return place{}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.stored.Places[name]
}

func (b *Bookmark) move(name string, to place) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.stored.Places[name] = to; time.Since(b.stored.Kept).Abs() >= keepEvery {
		b.stored.Kept = time.Now()
		encoded, _ := json.Marshal(b.stored) // Cannot fail.
		_ = disk.WritePrivateFile(b.path, encoded)
	}
}
