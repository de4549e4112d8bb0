package decisions

import (
	"slices"

	"vouch/internal/wire"
)

// A repeated order destroys only what it destroyed the first time, and what the servers have lost may have been
// the reason why that was safe. So wherever the folder is not as the order found it, the history stays.

// Unsettles reports an order that has been left out, or a rewind that has left more files than at first, since a later order was given.
// What was to be rescued is then only in history, where that order did not find it.
func (o *Order) Unsettles(later *Order) bool {
	return o.Folder.Id == later.Folder.Id && slices.ContainsFunc(o.Records, func(d *wire.Decision) bool {
		return d.TimeNs > later.TimeNs && (d.Order.Waived || o.Rewind != nil && len(d.Order.Spared) > len(o.Spared))
	})
}

// HasLaterWork reports whether a file's revisions, oldest first, have content that a purge never saw.
// The two histories share no more than a position.
func (o *Order) HasLaterWork(chain []*wire.Revision, shared uint64) bool {
	seen, endNs := map[string]bool{"": true}, o.End.GetTimeNs()
	for _, r := range chain {
		if hashes := string(r.Content.GetHashes()); r.Seq <= shared && r.TimeNs <= endNs || r.Lost != nil && r.Lost.TimeNs <= endNs || r.IsOfRepeatedOrder() {
			seen[hashes] = true
		} else if !seen[hashes] {
			return true
		}
	}
	return false
}

// Replacement is a revision past a drop's reach, with the one that dropping through it would end.
type Replacement struct{ Old, New *wire.Revision }

// Beyond gathers the replacements past a drop's reach. What they replaced was current when the histories parted,
// and may be all that is left of a copy that a member made before the order.
type Beyond struct {
	Through uint64
	// SinceNs, if set, is when the backup began. A copy made after that may be in a shard that was backed up earlier.
	SinceNs      int64
	Replacements []Replacement
	current      map[uint64]*wire.Revision
}

// Add takes each retained revision in turn.
func (b *Beyond) Add(r *wire.Revision) {
	if b.current == nil {
		b.current = map[uint64]*wire.Revision{}
	}
	if b.SinceNs != 0 && r.TimeNs >= b.SinceNs {
		b.Through = min(b.Through, r.Seq-1)
	}
	if old := b.current[r.File]; old != nil && r.Seq > b.Through {
		b.Replacements = append(b.Replacements, Replacement{old, r})
	}
	b.current[r.File] = r
}

// Reach returns how far the drop goes without freeing a block that anyStored finds, and whether that is all that
// first dropped. It goes on where it can, since after a recovery the blocks are gone and their revisions are no use.
func (b *Beyond) Reach(first *wire.Undoing, anyStored func([]wire.Hash) bool) (through uint64, whole bool) {
	settled := map[wire.Hash]bool{} // In current use, or found to be gone.
	for _, r := range b.current {
		for _, hash := range wire.SplitHashes(r.Content.GetHashes()) {
			settled[hash] = true
		}
	}
	through = b.Through
	isRepeated := func(c Replacement) bool { return c.New.Within(max(b.Through, first.GetThrough()), first) }
	for i, c := range b.Replacements {
		var freed []wire.Hash
		for _, hash := range wire.SplitHashes(c.Old.Content.GetHashes()) {
			if !settled[hash] {
				freed, settled[hash] = append(freed, hash), true
			}
		}
		if !c.Old.Within(b.Through, first) || len(freed) > 0 && anyStored(freed) {
			return through, !slices.ContainsFunc(b.Replacements[i:], isRepeated)
		} else if isRepeated(c) || len(freed) > 0 {
			through = c.New.Seq
		}
	}
	return through, true
}
