package losthistory

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"vouch/internal/device/rules/report"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Only its author may send a deletion or a move again, and may never return. So each device that saw
// one names the file, until that next changes.

// revertedMemory is how long it does so at most.
const revertedMemory = 14 * 24 * time.Hour

// revertedKey holds the time, and then the path that the file had been moved to, if any.
func (k *Keeper) revertedKey(f *tree.Folder, file ...uint64) []byte {
	return k.cfg.Tables.Restore.In(f, append([]uint64{1}, file...)...)
}

// noteReverted runs before an entry takes a revision.
func (k *Keeper) noteReverted(e tree.File, r *wire.Revision) {
	f := e.Folder
	if !f.RolledBack && k.cfg.Index.Get(k.revertedKey(f)) == nil {
		return
	}
	var row []byte
	if f.RolledBack && !r.Deleted && r.Seq < k.partings[f] && !k.core.IsQueued(e.Key) {
		now := binary.BigEndian.AppendUint64(nil, uint64(k.cfg.Clock().UnixNano()))
		if !e.Alive() && !k.rewindsOf(e.Key).Deleted && r.Kind != wire.Kind_DIRECTORY && !k.isUnasked(f, r) {
			row = now
		} else if e.Alive() && !e.Remote.Place.EqualVT(r.Place) {
			row = slices.Concat(now, []byte(k.core.PathWithin(f, e.Remote.Place)))
		}
	}
	if tree.SetRow(k.cfg.Index, k.revertedKey(f, e.ID), row); row != nil {
		tree.SetRow(k.cfg.Index, k.revertedKey(f), tree.Present)
	}
}

// Report names those files.
func (k *Keeper) Report(s *report.Status, f *tree.Folder) {
	left := report.MaxProblems
	for row, value := range k.cfg.Index.From(k.revertedKey(f), k.revertedKey(f, 0)) {
		deed, at := "deleted", time.Unix(0, int64(binary.BigEndian.Uint64(value)))
		if moved := value[8:]; len(moved) > 0 {
			deed = fmt.Sprintf("moved to %q", moved)
		}
		if e := k.core.Get(f.Key(tree.LastPart(row))); e.Exists() && k.cfg.Clock().Sub(at) < revertedMemory {
			s.Add(k.core.Path(e), "it had been %s, and the servers went back to before that. It stays here unless the device that did so connects", deed)
			if left--; left == 0 {
				return
			}
		}
	}
}
