// Package check judges a history against Vouch's seven promises. It knows only
// what applications wrote and read, what devices were told and saw, and the log
// that the servers gave out afterwards. It shares no logic with either side.
package check

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

// Time is nanoseconds since 1970 on the run's one reference clock. Zero is unset.
type Time int64

// Never is later than every other Time.
const Never Time = math.MaxInt64

// Sub returns the time since u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Add returns the Time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Digest stands for a file's whole content. Zero is no content.
type Digest uint64

// DigestOf digests a size and the hashes of its blocks.
func DigestOf(content *wire.Content) Digest {
	return Digest(xxh3.HashSeed(content.GetHashes(), content.GetSize()) | 1)
}

// Keeper stands for the devices that fill folders before a run and read them back after it.
const Keeper = -1

// TempSuffix ends the name of an application's temporary file.
const TempSuffix = ".tmp"

// History is all that was recorded in a run, or by one part of it.
type History struct {
	Folders map[int]*Folder
	Outages []Outage
	// Partitions are the times when updates may be delayed: servers of several zones were down or cut off.
	Partitions []Span
	// Slowed is, by device, when its link was. That excuses nothing. It comes from the plan, and is not merged.
	Slowed map[int32][]Span
	// Starved is, by device, when its machine was short of processor time. It comes from the plan and the machines, and is not merged.
	Starved     map[int32][]Span
	Confessions []Confession
	Kept        []Kept
	// MissingBlocks is how many retained blocks had no good copy at the end.
	MissingBlocks int
	Collected     bool // A collection ran.
	// ClockError bounds how far any Time is from the reference clock.
	ClockError time.Duration
}

// Folder is the part of a history that concerns one folder.
type Folder struct {
	Members   []int32
	Saves     []Save
	Sightings []Sighting // In order for each device.
	Reads     []Read
	Probes    []Probe
	Trees     []Tree
	Removals  []Removal
	Fetches   []Fetch
	Log       []Revision // As the servers told it after the run.
	// Unreadable lists the positions in Log whose content did not come back whole.
	Unreadable []uint32
}

// Save is one change that an application made.
type Save struct {
	Device  int32
	Kind    workload.Kind
	Name    string // Where the result is.
	From    string // The name that a rename freed.
	Size    int64
	Base    Digest // What the application had read from the file, if anything.
	Content Digest
	Mtime   int64 // What a touch, or a save with no bytes, set.
	Race    int32

	Due, Started Time
	Finished     Time // Fsynced and closed. Unset if it failed, or the power did.
	Failure      *Failure

	// Only a light device knows its op, and what it was told.
	Op     wire.ID // Or the revision that it was told the op became.
	Told   Time
	Result wire.Outcome_Result
	Seq    uint32
}

// Step is how far a device has come with a revision.
type Step uint8

// The steps.
const (
	Learned   Step = iota // It heard of the revision.
	Shown                 // An application would now get it, and all of it is here.
	Delivered             // Both at once.
	Skipped               // It took a snapshot in place of the log up to here.
	Synced                // All up to here is applied.
	Streaming             // An application would now get it, but some of its bytes have yet to come.
)

// PlayAfter is when an application tries a large file that is not yet whole, and then each second. A read
// hurries its bytes, so an earlier one would change the transfers that a run measures.
const PlayAfter = Deadline / 2

// Sighting is a device's step with one position in the log.
type Sighting struct {
	At     Time
	Device int32
	Seq    uint32
	Print  uint32 // Of the revision as the device got it; zero if unknown.
	Life   uint16 // Counts the device's restarts.
	Step   Step
}

// Read is content that a device was handed.
type Read struct {
	Device  int32
	Name    string
	Content Digest
	// Shown, if set, is a revision that the device had said it showed under this name before the read began.
	Shown uint32
}

// Probe is what an application on a connected device found under the name of
// one revision, the cause, once the device showed a later one by the same author.
type Probe struct {
	At            Time
	Device        int32
	Cause, Effect uint32
	Learned       uint32 // How far the device had read the log when it showed the effect.
	Absent        bool
	Size, Mtime   int64
}

// Tree is what a full device's applications saw in a folder at the end.
type Tree struct {
	Device int32
	Files  map[string]Digest
}

// Revision is what the checks need of a wire.Revision.
type Revision struct {
	Seq, Print       uint32
	ID, Parent       wire.ID
	File, ConflictOf uint64
	Device           int32
	Deleted          bool
	Name             string
	Content          Digest
	Size             int64
	Mtime            int64
}

// Note reduces a revision that the numbered device made.
func Note(r *wire.Revision, device int32) Revision {
	noted := Revision{
		Seq: uint32(r.Seq), Print: Print(r), File: r.File, ConflictOf: r.ConflictOf, Device: device,
		Deleted: r.Deleted, Name: string(r.GetPlace().GetName()), Mtime: r.GetAttributes().GetMtimeNs(),
	}
	copy(noted.ID[:], r.Id)
	copy(noted.Parent[:], r.Parent)
	if !r.Deleted {
		noted.Content, noted.Size = DigestOf(r.Content), int64(r.Content.GetSize())
	}
	return noted
}

// Print is a fingerprint that tells two versions of one position apart.
func Print(r *wire.Revision) uint32 {
	var buffer [128]byte
	fields := binary.LittleEndian.AppendUint64(append(append(buffer[:0], r.Id...), r.GetPlace().GetName()...), r.File)
	return uint32(xxh3.HashSeed(fields, uint64(DigestOf(r.Content))) | 1)
}

// Span is a stretch of time.
type Span struct{ From, To Time }

// Outage is a time when the workload kept a device away.
type Outage struct {
	Span
	Device    int32
	Event     int
	Recovered Time // When it was in sync again, or else was next harmed.
	// InSync is Recovered, except that a scattered fault does not cut it short. It excuses nothing.
	InSync Time
	// ForgotIndex, if set, is when it lost the record of its latest saves.
	ForgotIndex Time
}

// Kept is content that a device's quarantine held at the end, or that the workload damaged there.
type Kept struct {
	Device  int32
	Content Digest
	Damaged bool
}

// Folder returns a folder's part, adding it if it is new.
func (h *History) Folder(number int) *Folder {
	if h.Folders == nil {
		h.Folders = map[int]*Folder{}
	}
	if h.Folders[number] == nil {
		h.Folders[number] = &Folder{}
	}
	return h.Folders[number]
}

// Merge adds what another part of the run recorded.
func (h *History) Merge(other *History) {
	for number, from := range other.Folders {
		to := h.Folder(number)
		to.Members = append(to.Members, from.Members...)
		to.Saves = append(to.Saves, from.Saves...)
		to.Sightings = append(to.Sightings, from.Sightings...)
		to.Reads = append(to.Reads, from.Reads...)
		to.Probes = append(to.Probes, from.Probes...)
		to.Trees = append(to.Trees, from.Trees...)
		to.Removals = append(to.Removals, from.Removals...)
		to.Fetches = append(to.Fetches, from.Fetches...)
		to.Log = append(to.Log, from.Log...)
		to.Unreadable = append(to.Unreadable, from.Unreadable...)
	}
	h.Outages = append(h.Outages, other.Outages...)
	h.Partitions = append(h.Partitions, other.Partitions...)
	h.Confessions = append(h.Confessions, other.Confessions...)
	h.Kept = append(h.Kept, other.Kept...)
	h.Collected = h.Collected || other.Collected
	h.MissingBlocks += other.MissingBlocks
	h.ClockError = max(h.ClockError, other.ClockError)
}
