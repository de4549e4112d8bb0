package rounds

import (
	"errors"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
)

func (r *Rounds) tidy(garbage []uint64) error {
	var spent []*Tracked
	r.core.Locked(func() {
		for t := range r.spent {
			spent = append(spent, t)
		}
	})
	err := errors.Join(r.cfg.Index.Sync(), r.cfg.Index.Check())
	if r.AdvanceAnchor(true); err == nil && r.cfg.Mirror.NeedsSync() {
		err = r.cfg.Store.SyncAll()
	}
	if err != nil {
		return err
	}
	tree.InChunks(r.core, spent, func(t *Tracked) {
		if !t.retired && t.users > 0 {
			delete(r.spent, t) // A rename has queued it again.
		} else if !t.retired {
			t.retired = true
			t.Version.Retire()
		}
	})
	r.removeGarbage(garbage)
	if err := r.cfg.Store.Tidy(); err != nil {
		return err
	}
	tree.InChunks(r.core, spent, func(t *Tracked) {
		if t.retired {
			r.editHolders(t, func(stored *entry.Stored) { stored.Version = 0 })
			delete(r.spent, t)
			delete(r.tracked, uint64(t.Version.ID()))
		}
	})
	tree.InChunks(r.core, garbage, r.cfg.Bodies.Forget)
	r.cfg.Mirror.Synced()
	var calm bool
	r.core.Locked(func() {
		r.core.FreeMaps()
		tree.Renew(&r.tracked)
		tree.Renew(&r.spent)
		calm = len(r.tracked) == 0
	})
	if calm {
		r.cfg.Index.Pack()
	}
	return nil
}

// freeInHaste makes room on a disk too full to record that files were deleted,
// which would otherwise stay full for good.
func (r *Rounds) freeInHaste(garbage []uint64) {
	r.core.Locked(func() {
		for _, t := range r.tracked { // Applied or not: that too may be waiting for room.
			if !t.retired && t.users == 0 && len(t.Holders) == 0 {
				t.retired, r.spent[t] = true, struct{}{}
				t.Version.Retire()
			}
		}
	})
	r.removeGarbage(garbage)
	_ = r.cfg.Store.SyncAll() // A link that outlived its body would look like a stray. This needs no room.
	r.cfg.Store.FreeNow()
}

func (r *Rounds) removeGarbage(garbage []uint64) {
	tree.InChunks(r.core, garbage, func(body uint64) {
		if r.cfg.Bodies.IsGarbage(body) && r.cfg.Errands.Promised(body) == nil {
			r.cfg.Store.Remove(content.ID(body))
		}
	})
}
