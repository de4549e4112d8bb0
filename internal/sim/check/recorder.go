package check

import (
	"sync"
	"time"
)

// chunkRecords bounds the slices that grow during a run, since copying a long
// one would stall every device in the process and show up as latency.
const chunkRecords = 1 << 16

// Recorder collects one process's part of a history. It is safe for concurrent use.
type Recorder struct {
	// Offset is the reference clock minus this machine's.
	Offset time.Duration

	mu      sync.Mutex
	chunks  []*History
	records int
}

// Now reads the reference clock.
func (r *Recorder) Now() Time { return Time(time.Now().UnixNano()).Add(r.Offset) }

// Record lets add append to the history.
func (r *Recorder) Record(add func(*History)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.records%chunkRecords == 0 {
		r.chunks = append(r.chunks, &History{})
	}
	r.records++
	add(r.chunks[len(r.chunks)-1])
}

// Saw records a sighting made just now.
func (r *Recorder) Saw(folder int, sighting Sighting) {
	sighting.At = r.Now()
	r.Record(func(h *History) { f := h.Folder(folder); f.Sightings = append(f.Sightings, sighting) })
}

// Saved records a save.
func (r *Recorder) Saved(folder int, save Save) {
	r.Record(func(h *History) { f := h.Folder(folder); f.Saves = append(f.Saves, save) })
}

// Read records content that a device was handed.
func (r *Recorder) Read(folder int, read Read) {
	r.Record(func(h *History) { f := h.Folder(folder); f.Reads = append(f.Reads, read) })
}

// Take returns what was recorded since the last call.
func (r *Recorder) Take() *History {
	r.mu.Lock()
	chunks := r.chunks
	r.chunks, r.records = nil, 0
	r.mu.Unlock()
	taken := &History{}
	for _, chunk := range chunks {
		taken.Merge(chunk)
	}
	return taken
}
