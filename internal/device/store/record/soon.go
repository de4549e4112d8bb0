package record

import "sync"

// soon is the entries of callers who hold a lock that many wait for. They must not wait for the disk, or for a writer that has lost its processor.
// Whoever next uses the journal writes those entries first.
type soon struct {
	mu      sync.Mutex
	entries []*Entry
}

// BeginSoon is Begin that leaves the writing to Flush, unless the disk has lately refused some. It may then fail as Insist does.
func (j *Journal) BeginSoon(draft *Draft) error {
	if j.unsound.Load() || j.refused.Load() {
		return j.Begin(draft)
	}
	draft.Order = j.order.Add(1)
	draft.sumAfresh()
	j.InsistSoon(&Entry{Id: draft.Id, Whole: draft})
	return nil
}

// InsistSoon is Insist that leaves the writing to Flush.
func (j *Journal) InsistSoon(entry *Entry) {
	j.soon.mu.Lock()
	defer j.soon.mu.Unlock()
	j.soon.entries = append(j.soon.entries, entry)
}

// Flush returns once such entries would survive a crash of the program, if the disk takes them.
func (j *Journal) Flush() {
	j.lock()
	j.mu.Unlock()
}

func (j *Journal) lock() {
	j.mu.Lock()
	j.soon.mu.Lock()
	entries := j.soon.entries
	j.soon.entries = nil
	j.soon.mu.Unlock()
	for _, entry := range entries {
		if entry.Whole != nil {
			j.adopt(entry.Whole)
		} else {
			_ = j.append(entry, true)
		}
	}
}
