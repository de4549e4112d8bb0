package space

import (
	"errors"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
)

// The servers give nothing back of a folder that this device has lost. So only a person frees its files, and they count against no budget.

// measureFormer runs with the core unlocked.
func (s *Keeper) measureFormer() {
	for _, f := range tree.AllFolders(s.core) {
		var isDue bool
		s.core.Locked(func() {
			if _, isMeasured := s.former[f]; f.Member {
				delete(s.former, f)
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
