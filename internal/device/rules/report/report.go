// Package report has what a device tells a person about its files. The JSON keys are part of the commands' output.
package report

import (
	"fmt"
	"time"

	"vouch/internal/wire"
)

// MaxProblems of each kind are listed. The counts cover them all.
const MaxProblems = 1000

// Status is the state of every folder. Paths start with the folder's name.
type Status struct {
	Pending     int       `json:"pending"`
	Held        int       `json:"held"`
	Braked      int       `json:"braked"`
	Doubted     int       `json:"doubted"`
	Conflicts   int       `json:"conflicts"`
	Quarantined int       `json:"quarantined"`
	Repaired    int       `json:"repaired"`
	Open        int       `json:"open"`
	Problems    []Problem `json:"problems"`

	Unsynced []Problem `json:"unsynced,omitempty"` // The problems that Wait does not wait for.
	Holdups  []Holdup  `json:"holdups,omitempty"`  // At most one for each folder.
	Troubled bool      `json:"-"`                  // Some problem lasts, unlike one that says what has happened.

	Unshared      int   `json:"unshared"` // Once ignored, and still only here. A directory counts as one.
	Incoming      int   `json:"incoming"` // Files whose newest revision is not applied yet.
	UploadBytes   int64 `json:"upload_bytes"`
	DownloadBytes int64 `json:"download_bytes"`
	StoredBytes   int64 `json:"stored_bytes"`
}

// Holdup is a change that later ones in its folder wait behind.
type Holdup struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
	Bytes  int64  `json:"bytes"` // That it uploads.
	Behind int    `json:"behind"`
}

// Problem says what happened to a file and what to do next.
type Problem struct {
	Path    string `json:"path"`
	Message string `json:"message"`
	Aside   bool   `json:"-"` // It is about bytes in quarantine, which hold nothing up.
	Kind    Kind   `json:"-"`
	Before  string `json:"-"` // The revision that a doubted one replaced, if any.
	Tag     string `json:"-"` // See TagOf.
}

// FileInfo ties a path to its history.
type FileInfo struct {
	Folder   uint64
	File     uint64         // Zero for a name that the servers have never heard of.
	Shown    *wire.Revision // The revision that the mount shows, or the last queued op.
	Coming   *wire.Revision // A newer one that is not applied yet, if any.
	Held     bool
	Pinned   bool
	Complete bool // All of its bytes are on this disk.
}

// Occupant is what a save at a path would replace.
type Occupant struct {
	OnlyHere bool      // No history would keep it.
	Author   string    // Set if it is another device's revision.
	Time     time.Time // When its content was committed. Offline, its time of modification.
}

// Conflict is a conflict copy.
type Conflict struct {
	Path        string `json:"path"`
	Original    string `json:"original"` // Empty if the file that it lost to is gone.
	Own         bool   `json:"-"`        // It was saved on this device.
	IsOvertaken bool   `json:"-"`        // A colleague has saved the original again since.
	Tag         string `json:"-"`        // See TagOf.
}

// Progress hears how many of the total bytes are done. It may be nil.
type Progress func(done, total int64)

// Scrub is the result of checking every stored file.
type Scrub struct {
	Files    int       `json:"files"`
	Bytes    int64     `json:"bytes"`
	Repaired int       `json:"repaired"`
	Strays   int       `json:"strays"`
	Damaged  []Problem `json:"damaged"` // What could not be repaired.
}

// Add lists a problem that lasts.
func (s *Status) Add(path, format string, args ...any) {
	s.Troubled = true
	s.Problems = append(s.Problems, Problem{Path: path, Message: fmt.Sprintf(format, args...)})
}

// AddHeld lists a held file, and counts it.
func (s *Status) AddHeld(path, format string, args ...any) {
	s.Held++
	s.AddUnsynced(path, format, args...)
	s.Mark(Held)
}

// AddUnsynced lists a problem that keeps a file from syncing.
func (s *Status) AddUnsynced(path, format string, args ...any) {
	s.Add(path, format, args...)
	s.Unsynced = append(s.Unsynced, s.Problems[len(s.Problems)-1])
}
