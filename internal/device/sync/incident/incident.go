// Package incident keeps reports of damage in the index until the servers have them: a sick device is often offline, and crashes.
package incident

import (
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// maxWaiting is far more than it takes to call a device sick.
const maxWaiting = 1000

// Log is the incidents that wait. The core's lock guards it.
type Log struct {
	Index *index.Index
	Table tree.Table

	isFull bool // Spares each file of a lost disk a count.
}

func (l *Log) key(incident *wire.Incident) []byte {
	return append(l.Table.Key(uint64(incident.TimeNs)), incident.Id...)
}

// Add drops an incident if too many wait already.
func (l *Log) Add(incident *wire.Incident) {
	if l.isFull {
		return
	}
	count := 0
	for range l.Index.From(l.Table.Key(), l.Table.Key()) {
		count++
	}
	if l.isFull = count >= maxWaiting; !l.isFull {
		value, _ := incident.MarshalVT()
		l.Index.Put(l.key(incident), value)
	}
}

// All returns the oldest first.
func (l *Log) All() (incidents []*wire.Incident) {
	for _, value := range l.Index.From(l.Table.Key(), l.Table.Key()) {
		incident := new(wire.Incident)
		_ = incident.UnmarshalVT(value) // It passed the index's checksum.
		incidents = append(incidents, incident)
	}
	return incidents
}

// Forget follows an incident's report.
func (l *Log) Forget(incident *wire.Incident) {
	l.Index.Delete(l.key(incident))
	l.isFull = false
}
