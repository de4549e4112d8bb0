package index

import "encoding/base64"

// Testimony is a copy of the witness, as short text, for a caller to keep
// where a backup of the index is unlikely to reach. Any other text says nothing.
type Testimony string

// Testimony says how far the index is durable, or is empty until it has been synced. It never waits for the disk.
func (x *Index) Testimony() Testimony { return x.testimonyOf(x.testified.Load()) }

// Flushed says how far the index's file has been written, durably or not.
func (x *Index) Flushed() Testimony { return x.testimonyOf(x.flushed.Load()) }

func (x *Index) testimonyOf(position uint64) Testimony {
	if position == 0 {
		return ""
	}
	return Testimony(base64.RawURLEncoding.EncodeToString(encodeWitness(stamp{lineage: x.stamp.lineage, position: position})))
}

// isAheadOf says nothing of another lineage, since the caller's copy may be the older.
func (t Testimony) isAheadOf(at stamp) bool {
	told := t.stamp()
	return told != nil && told.lineage == at.lineage && told.position > at.position
}

// WasStrangerTo reports whether Open found a stale index, and that of another lineage than t's.
func (x *Index) WasStrangerTo(t Testimony) bool {
	told := t.stamp()
	return x.stale != 0 && told != nil && told.lineage != x.stale
}

func (t Testimony) stamp() *stamp {
	frame, _ := base64.RawURLEncoding.DecodeString(string(t))
	return readStamp(framesIn(frame))
}
