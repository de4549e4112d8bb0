package record

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"
)

// Writer appends one node's events to a file that several processes share.
type Writer struct {
	node string
	file *os.File
}

// Open opens a record for appending.
func Open(name, node string) (*Writer, error) {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	return &Writer{node, file}, err
}

// Add writes e at once, because the process may be killed at any moment.
// It panics on failure: a record with gaps would be judged wrongly.
func (w *Writer) Add(e Event) {
	e.Node = w.node
	if err := json.NewEncoder(w.file).Encode(e); err != nil {
		panic(err)
	}
}

// Finish adds e as having ended now, with err.
func (w *Writer) Finish(e Event, err error) {
	e.End = time.Now()
	if err != nil {
		e.Err = err.Error()
	}
	w.Add(e)
}

// Load reads records in order of starting time, keeping only the later line
// of each save and fault.
func Load(names ...string) ([]Event, error) {
	type key struct {
		node  string
		start int64
	}
	var events []Event
	begun := map[key]int{}
	for _, name := range names {
		data, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		for line := range bytes.Lines(data) {
			var e Event
			if err := json.Unmarshal(line, &e); err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			if e.Save != nil || e.Fault != nil {
				k := key{e.Node, e.Start.UnixNano()}
				if i, ok := begun[k]; ok {
					events[i] = e
					continue
				}
				begun[k] = len(events)
			}
			events = append(events, e)
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return a.Start.Compare(b.Start) })
	return events, nil
}
