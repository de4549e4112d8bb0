package catalog

import (
	"bytes"
	"cmp"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// Tick begins each command. The clock orders points and retirements exactly, whatever the time does.
func (c Catalog) Tick(timeNs int64) {
	if c.State.Attached() {
		c.State.ClockNs = max(c.State.ClockNs+1, timeNs)
	}
}

// Changed notes a command that a restore point should have.
func (c Catalog) Changed() {
	if s := c.State; s.Attached() {
		s.Changes, s.ChangedNs = s.Changes+1, cmp.Or(s.ChangedNs, s.ClockNs)
	}
}

func (c Catalog) notePoint(point *wire.PointRef) {
	switch s := c.State; {
	case point == nil:
	case point.Name == "":
		s.Point = nil
		c.Changed()
	default:
		if s.Point, s.UnlistedNs, s.ChangedNs = point.CloneVT(), cmp.Or(s.UnlistedNs, s.ChangedNs, point.TimeNs), 0; point.Changes < s.Changes {
			s.ChangedNs = point.TimeNs
		}
	}
}

// listed may hear of a point from a history that the shard has lost. The notes and objects of its own may then be gone.
func (c Catalog) listed(ref *wire.PointRef) {
	switch s := c.State; {
	case s.Point == nil:
	case s.Point.Precedes(ref):
		s.Point, s.ClockNs = nil, max(s.ClockNs, ref.TimeNs+1)
		c.Changed()
		c.askAudit()
	case ref.TimeNs == s.Point.TimeNs:
		s.UnlistedNs = 0
	case s.UnlistedNs != 0:
		s.UnlistedNs = max(s.UnlistedNs, ref.TimeNs)
	}
}

func (c Catalog) points() *wire.VaultPoints {
	if c.State.Points == nil {
		c.State.Points = &wire.VaultPoints{}
	}
	return c.State.Points
}

func (c Catalog) askPoints(asked *wire.VaultPoints) {
	if p := c.points(); asked.DropNs == 0 {
		p.Asked++
	} else {
		p.DropNs = max(p.DropNs, min(asked.DropNs, p.NewestNs)) // Never one that has yet to be made.
	}
}

func (c Catalog) notePoints(told *wire.VaultPoints) {
	if told == nil {
		return
	}
	p := c.points()
	if told.NewestNs != 0 {
		p.NewestNs, p.Lacks, p.Answered = told.NewestNs, told.Lacks, told.Answered
	}
	p.OldestNs, p.DroppedNs = cmp.Or(told.OldestNs, p.OldestNs, p.NewestNs), max(p.DroppedNs, told.DroppedNs)
}

// Restored returns the state of a shard that begins from one of its points. No term begins until it
// has adopted that point's uploads, which an audit would take for strays.
func Restored(s *wire.VaultState) *wire.VaultState {
	s = s.CloneVT()
	s.Term, s.Adopting = &wire.VaultTerm{Number: s.Term.GetNumber()}, true
	s.Point, s.Points, s.ChangedNs, s.UnlistedNs = nil, nil, 0, 0
	s.ColdObjects, s.ColdBytes, s.Moved = s.Objects, s.Bytes, ""
	return s
}

// RestoredValue goes with Restored, for each of the catalog's keys. The new servers have no block, so every object is cold.
func RestoredValue(key, value []byte) []byte {
	if !bytes.HasPrefix(key, table('o')) {
		return value
	}
	o := kv.Decode[wire.VaultObject](key, value)
	o.Cold = o.LiveBytes > 0
	value, _ = o.MarshalVT() // It cannot fail.
	return value
}

func (c Catalog) adopt(uploads []*wire.VaultUpload, place *string) {
	for _, upload := range uploads {
		c.shelve(upload, true)
	}
	if s := c.State; place != nil {
		s.Adopting, s.Place, s.Hurried, s.ChangedNs = false, *place, s.Queued, 0
		c.Changed()
		c.askAudit() // Objects have come and gone since the point.
	}
}
