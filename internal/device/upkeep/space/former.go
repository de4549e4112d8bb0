package space

import (
	"errors"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
)

// The servers give nothing back of a folder that this device has lost. So its files count against no budget, and only a full disk or a person frees them.

// measureFormer runs with the core unlocked.
func (s *Keeper) measureFormer() {
	for _, f := range tree.AllFolders(s.core) {
		var isDue bool
		s.core.Locked(func() {
			if _, isMeasured := s.former[f]; f.Member {
				delete(s.former, f)
				delete(s.keptOfFormer, f)
			} else {
				isDue = !isMeasured
			}
		})
		if bytes := int64(0); isDue {
			s.core.Each(f, func(e tree.File) { bytes += entry.StoredBytes(e.Entry) })
			s.core.Locked(func() { s.former[f] = bytes })
		}
	}
}

func (s *Keeper) formerBytes() (sum int64) {
	for f, bytes := range s.former {
		if !f.Member {
			sum += bytes
		}
	}
	return sum
}

// evictFormer is Evict in such a folder. After a restore its files may be the last copies.
func (s *Keeper) evictFormer(top tree.Key) (freed int64, err error) {
	s.core.Locked(func() {
		if top.Folder.Rebuilding || !s.core.IsOfPresentHistory(top.Folder) {
			err = errors.New("this device no longer has that folder, and the servers may not either: `vouch forget` removes it")
		}
	})
	if err != nil {
		return 0, err
	}
	s.core.EachBeneath(top, func(e tree.File) {
		if s.isOnlyCached(e) {
			freed += s.evict(e)
		}
	})
	return freed, s.core.Settle(true)
}

// freeFormer runs when the disk lacks room for live files, and reports whether it made any. The core is not locked.
// This device's own saves stay: should the servers have gone back unnoticed, nobody else could send them again.
func (s *Keeper) freeFormer() bool {
	var lost []*tree.Folder
	var live *tree.Folder
	s.core.Locked(func() {
		for _, f := range s.core.Folders() {
			if f.Member {
				live = f
			} else if s.former[f] > s.keptOfFormer[f] && !f.Rebuilding {
				lost = append(lost, f)
			}
		}
	})
	if lost == nil || live == nil || s.core.ConfirmHistory(live) != nil { // So any rollback that this shows has been noted.
		return false
	}
	var freed int64
	for _, f := range lost {
		var mayGo bool
		if s.core.Locked(func() { mayGo = s.core.IsOfPresentHistory(f) }); !mayGo {
			continue
		}
		s.core.Each(f, func(e tree.File) {
			if !f.Member && s.isOnlyCached(e) && e.Saved.Foreign {
				freed += s.evict(e)
			}
		})
		s.core.Locked(func() { s.keptOfFormer[f] = s.former[f] })
	}
	for i := 0; i < 2 && freed > 0; i++ { // The first round may free the last thing that needs a body.
		_ = s.core.Settle(true) // Status reports a failure.
	}
	return freed > 0
}

// wantsDisk reports that some live file is on demand only for lack of room on the disk.
func (s *Keeper) wantsDisk() (wants bool) {
	s.core.Locked(func() { wants = s.starved() && s.DiskRoom() < s.budgetRoom() && s.core.Connected() })
	return wants
}
