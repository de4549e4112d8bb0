package content

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

// chore is what Tidy owes a version, as of just before the disk was synced.
type chore struct {
	v              *Version
	settle, retire bool
	// spent means that its sides will never be read again.
	spent bool
}

// Tidy makes every Apply durable, then deletes what was retired, discarded or
// removed. It syncs the whole disk unless there is nothing to do: call it every
// second or so, and let nothing wait for it.
func (s *Store) Tidy() error {
	s.tidyMu.Lock()
	defer s.tidyMu.Unlock()
	s.keepUnexplained()
	_ = s.Redo() // What stays torn keeps its sides.
	failures := s.failures.Load()
	chores, doomed := s.chores()
	if len(chores)+len(doomed) > 0 {
		if err := s.settle(chores, failures); err != nil {
			return err
		}
		if err := s.forget(chores); err != nil {
			return err
		}
	}
	s.tidyFor.Store(failures)
	if err := errors.Join(s.sweep(doomed), s.journal.Compact()); err != nil {
		return err
	}
	if chores, doomed = s.chores(); len(chores)+len(doomed) > 0 {
		s.callForTidy() // What has just gone was the last to need them.
	}
	return nil
}

// FreeNow deletes the removed bodies that nothing needs, and their edits, without first making
// that durable. It is for a disk too full for Tidy. If a power cut then brings back a
// version or an index entry for one of them, its bytes have to be fetched again.
func (s *Store) FreeNow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for b := range s.swept {
		if !b.abandoned() {
			continue
		}
		_ = s.removeFile(Path(b.id)) // Tidy tries again.
		for v := range b.versions {
			for i, side := range v.sides {
				if v.hasSide[i] {
					_ = s.removeFile(side.name)
				}
			}
		}
	}
}

// Rewrite writes the journal afresh from memory, which cures any rot in it.
func (s *Store) Rewrite() error {
	s.tidyMu.Lock()
	defer s.tidyMu.Unlock()
	s.keepUnexplained()
	return s.journal.Rewrite()
}

func (s *Store) callForTidy() {
	if s.cfg.Untidy != nil {
		s.cfg.Untidy()
	}
}

// chores lists the work, oldest first, and the removed bodies that it may free.
func (s *Store) chores() (chores []chore, doomed map[*body]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	doomed = map[*body]bool{}
	for v := range s.untidy {
		_, torn := s.torn[v]
		if spent := v.flat || !v.needed() && (!torn || v.body.abandoned()); spent || !v.retireLogged {
			chores = append(chores, chore{v, v.unsettled, v.retired, spent})
			if v.body.doomed.Load() {
				doomed[v.body] = true
			}
		}
	}
	for b := range s.swept {
		if b.doomed.Load() && len(b.versions) == 0 {
			doomed[b] = true
		}
	}
	slices.SortFunc(chores, func(a, b chore) int { return cmp.Compare(a.v.state.Order, b.v.state.Order) })
	return chores, doomed
}

func (s *Store) settle(chores []chore, failures uint64) error {
	if s.tidyFor.Load() != failures {
		if err := s.applyAgain(chores); err != nil {
			return err
		}
	}
	if err := s.syncAllSince(failures); err != nil {
		return err
	}
	for _, c := range chores {
		if err := c.v.log(&record.Entry{Settle: c.settle, Retire: c.retire}); err != nil {
			return err
		}
	}
	return s.journal.Sync()
}

// applyAgain rewrites the pages that a failed sync may have dropped.
func (s *Store) applyAgain(chores []chore) error {
	done := map[*body]bool{}
	for _, c := range chores {
		if !c.settle || done[c.v.body] {
			continue
		}
		done[c.v.body] = true
		if err := s.redoBody(c.v.body); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) redoBody(b *body) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	s.mu.Lock()
	var applied []*Version
	for v := range b.versions {
		if v.unsettled {
			v.retain()
			defer v.Close()
			applied = append(applied, v)
		}
	}
	s.mu.Unlock()
	slices.SortFunc(applied, func(a, b *Version) int { return cmp.Compare(a.state.Order, b.state.Order) })
	for _, v := range applied {
		if err := v.copyPages(b, 0); err != nil {
			return err
		}
	}
	return nil
}

// forget deletes spent sides, and only then the entries that explain them.
func (s *Store) forget(chores []chore) error {
	s.mu.Lock()
	for _, c := range chores {
		c.v.unsettled = c.v.unsettled && !c.settle
		c.v.retireLogged = c.retire
	}
	s.mu.Unlock()
	for _, c := range chores {
		for i, side := range c.v.sides {
			if c.spent && c.v.hasSide[i] {
				side.close()
				if err := s.removeFile(side.name); err != nil {
					return err
				}
			}
		}
	}
	if err := s.cfg.Disk.SyncDir(draftsDir); err != nil {
		return err
	}
	for _, c := range chores {
		if c.spent && c.retire {
			s.journal.Forget(c.v.state.Id)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range chores {
		v := c.v
		if c.spent && c.retire == v.retired {
			delete(s.untidy, v)
		}
		if c.spent && c.retire {
			v.journaled = false
			delete(s.torn, v)
			v.dropIfDone()
		}
	}
	return nil
}

// sweepers overlap the waits for the disk that freeing a file costs.
const sweepers = 8

// sweep deletes the kept blocks that no version needs, and those doomed bodies that have none.
func (s *Store) sweep(doomed map[*body]bool) error {
	s.mu.Lock()
	bodies := slices.SortedFunc(maps.Keys(s.swept), func(a, b *body) int { return cmp.Compare(a.id, b.id) })
	s.mu.Unlock()
	var group errgroup.Group
	group.SetLimit(sweepers)
	for _, b := range bodies {
		group.Go(func() error { return s.sweepBody(b, doomed[b]) })
	}
	err := group.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.bodies) < len(bodies) { // A map never gets smaller by itself.
		s.bodies, s.swept = maps.Collect(maps.All(s.bodies)), maps.Collect(maps.All(s.swept))
	}
	return err
}

func (s *Store) sweepBody(b *body, doomed bool) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	unneeded, unused := s.unneeded(b)
	for hash := range unneeded {
		if err := s.removeFile(b.keptPath(hash)); err != nil {
			return err
		}
		delete(b.kept, hash)
	}
	removed := doomed && unused
	if removed {
		if err := errors.Join(s.removeFile(Path(b.id)), s.removeFile(recordPath(b.id))); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(b.kept) == 0 && (removed || !b.doomed.Load()) {
		delete(s.swept, b)
		if len(b.versions) == 0 {
			delete(s.bodies, b.id)
		}
	}
	return nil
}

func (s *Store) unneeded(b *body) (kept map[wire.Hash]struct{}, unused bool) {
	kept = maps.Clone(b.kept)
	s.mu.Lock()
	defer s.mu.Unlock()
	for v := range b.versions {
		for block := 0; v.flat && len(kept) > 0 && block < blockCount(v.content); block++ {
			if hash := v.content.BlockHash(block); !hasBlock(b.current, block, hash) {
				delete(kept, hash)
			}
		}
	}
	return kept, len(b.versions) == 0
}
