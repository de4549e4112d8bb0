package decisions

import (
	"maps"
	"slices"

	"vouch/internal/wire"
)

// MovesOut gathers the files that have left a folder for another since a time.
type MovesOut struct {
	SinceNs int64
	current map[uint64]*wire.Revision
	moves   map[uint64]moveOut
}

type moveOut struct {
	Replacement
	path []byte
}

// Add takes each retained revision in turn.
func (m *MovesOut) Add(r *wire.Revision, path []byte) {
	if m.current == nil {
		m.current, m.moves = map[uint64]*wire.Revision{}, map[uint64]moveOut{}
	}
	delete(m.moves, r.File)
	if old := m.current[r.File]; r.Moved && r.Deleted && r.TimeNs >= m.SinceNs && old != nil {
		m.moves[r.File] = moveOut{Replacement{old, r}, path}
	}
	m.current[r.File] = r
}

// Contents returns what they had.
func (m *MovesOut) Contents() *Contents {
	var c Contents
	for _, move := range m.moves {
		c.Add(move.Old)
	}
	return &c
}

// Undo puts back those whose mover made none of some copies. What has no blocks cannot be sought,
// so it stays away only if that device moved other files, and they all arrived.
func (m *MovesOut) Undo(copies []*wire.Revision, newID func() []byte) (steps []*wire.RewindStep) {
	type save struct{ device, hashes string }
	arrived, some, missed := map[save]bool{}, map[string]bool{}, map[string]bool{}
	for _, r := range copies {
		arrived[save{r.Device, string(r.Content.GetHashes())}] = true
	}
	saveOf := func(move moveOut) save { return save{move.New.Device, string(move.Old.Content.GetHashes())} }
	for _, move := range m.moves {
		if s := saveOf(move); s.hashes != "" {
			some[s.device], missed[s.device] = true, missed[s.device] || !arrived[s]
		}
	}
	for _, file := range slices.Sorted(maps.Keys(m.moves)) {
		move := m.moves[file]
		if s := saveOf(move); arrived[s] || s.hashes == "" && some[s.device] && !missed[s.device] {
			continue
		}
		old := move.Old
		steps = append(steps, &wire.RewindStep{Path: move.path, Ops: []*wire.Op{{
			Id: newID(), Verb: wire.Op_CREATE, File: file, Kind: old.Kind, Place: old.Place, Attributes: old.Attributes, Content: old.Content,
			Origin: &wire.Origin{Content: old.Seq, Place: old.Seq, Mode: old.Seq, Mtime: old.Seq, Xattrs: old.Seq},
		}}})
	}
	return steps
}
