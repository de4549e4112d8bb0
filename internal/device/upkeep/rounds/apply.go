package rounds

import (
	"errors"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/mirror"
	"vouch/internal/gather"
)

func (r *Rounds) apply() error {
	var batch []*Tracked
	var versions []*content.Version
	var isEcho bool // Only the last round's own rows have asked for this one. They can wait for the tidying.
	r.core.Locked(func() {
		batch, r.unapplied = r.unapplied, nil
		isEcho, r.hasApplied = r.hasApplied && len(batch) == 0 && r.failure == nil && !r.cfg.Index.IsPressing(), len(batch) > 0
		for _, t := range batch {
			if !t.Synced {
				versions = append(versions, t.Version)
			}
		}
	})
	if isEcho {
		return nil
	}
	var syncErr error
	if err := gather.Together(func() error {
		if len(versions) > 0 {
			syncErr = r.cfg.Store.Sync(versions...)
		}
		return nil
	}, r.core.SyncIndex); err != nil {
		r.core.Locked(func() { r.unapplied = append(batch, r.unapplied...) })
		return err
	}
	r.AdvanceAnchor(false) // Before any body is changed in place.

	var failed []*Tracked
	var failure error
	for part := range slices.Chunk(batch, tree.Chunk) {
		named, shares, waits := make([]bool, len(part)), make([]bool, len(part)), make([]bool, len(part))
		r.core.Locked(func() {
			for i, t := range part {
				named[i], shares[i], waits[i] = len(t.Holders) > 0, r.sharesBody(t), r.awaitsQuarantine(t)
			}
		})
		var done []*Tracked
		for i, t := range part {
			var err error
			if syncErr != nil { // One bad version must not hold up the rest.
				err = r.cfg.Store.Sync(t.Version)
			}
			if err == nil && waits[i] {
				err = content.ErrUnhashed
			}
			if err == nil && shares[i] {
				err = t.Version.Fork()
			}
			if err == nil && named[i] {
				_, err = t.Version.Apply()
			}
			switch {
			case errors.Is(err, content.ErrUnhashed):
				failed = append(failed, t)
			case err != nil:
				failed, failure = append(failed, t), err
			default:
				done = append(done, t)
			}
		}
		tree.InChunks(r.core, done, func(t *Tracked) {
			if len(done) == 1 && len(t.Holders) == 1 && mirror.IsFirstArrival(r.core.Get(t.Holders[0]).Entry) && !r.core.IsQueued(t.Holders[0]) {
				r.cfg.Index.MarkSlight()
			}
			r.noteApplied(t)
		})
	}
	r.core.Locked(func() { r.unapplied = append(failed, r.unapplied...) })
	return failure
}

// awaitsQuarantine reports a save that lacks a block for good, while its file has ops. Until it is applied,
// the journal says which of its pages were written, and so how to complete it once it has been set aside.
func (r *Rounds) awaitsQuarantine(t *Tracked) bool {
	return t.overlay && content.Incomplete(t.Version.Manifest().Content) && slices.ContainsFunc(t.Holders, r.core.IsQueued)
}

// sharesBody reports whether applying a version in place could change bytes that
// another entry, or a queued op, still stands on.
func (r *Rounds) sharesBody(t *Tracked) bool {
	return len(t.Holders) == 0 || slices.ContainsFunc(entry.BodiesOf(r.core.Get(t.Holders[0]).Entry), func(body uint64) bool {
		return r.cfg.Bodies.Sharers(body) > uint64(len(t.Holders))
	})
}

func (r *Rounds) noteApplied(t *Tracked) {
	t.applied, t.next = true, nil
	manifest := t.Version.Manifest()
	if t.overlay && manifest.Body == t.Version.ID() {
		r.cfg.Bodies.Use([]uint64{uint64(manifest.Body)}, nil) // So that its new body is garbage if no entry keeps it.
	}
	r.editHolders(t, func(stored *entry.Stored) {
		stored.Fresh, stored.Content, stored.Body, stored.Record = false, manifest.Content, uint64(manifest.Body), manifest.Record
	})
	r.review(t)
}
