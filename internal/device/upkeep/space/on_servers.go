package space

import (
	"iter"
	"maps"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/sync/losthistory"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// The servers may have a revision and lack its blocks, as after a restore from a damaged backup, or rot.
// Members' copies are then the last, so a whole file is evicted only once its blocks have been read there.

const blocksAsked = 1024

// questions shares blocks, with their lengths, among requests that the servers can each read in good time.
func questions(blocks iter.Seq[wire.Hash], lengths map[wire.Hash]int) (all [][]wire.Hash) {
	room := 0
	for hash := range blocks {
		cost := max(lengths[hash], wire.MaxRereadBytes/blocksAsked)
		if cost > room {
			all, room = append(all, nil), wire.MaxRereadBytes
		}
		all[len(all)-1], room = append(all[len(all)-1], hash), room-cost
	}
	return all
}

// onServers is the content that some whole files had when the servers were seen to have it.
type onServers struct {
	contents map[tree.Key]*wire.Content
	lacking  int // Files.
}

func (o onServers) covers(e tree.File) bool {
	return e.Saved.Partial || o.has(e)
}

func (o onServers) has(e tree.File) bool {
	return o.contents[e.Key] != nil && entry.SameContent(o.contents[e.Key], e.Saved.Content)
}

// findOnServers runs with the core unlocked.
func (s *Keeper) findOnServers(keys []tree.Key) (onServers, error) {
	there, wanted := onServers{contents: map[tree.Key]*wire.Content{}}, map[uint64]map[wire.Hash][]tree.Key{}
	tree.InChunks(s.core, keys, func(k tree.Key) {
		if e := s.core.Get(k); s.evictable(e) && (!e.Saved.Partial || s.isOutdated(e)) {
			there.contents[k] = e.Saved.Content
		}
	})
	lengths := map[wire.Hash]int{}
	for k, saved := range there.contents {
		if wanted[k.Folder.Id] == nil {
			wanted[k.Folder.Id] = map[wire.Hash][]tree.Key{}
		}
		for block, hash := range wire.SplitHashes(saved.Hashes) {
			if !content.IsHole(saved, block) {
				wanted[k.Folder.Id][hash] = append(wanted[k.Folder.Id][hash], k)
				lengths[hash] = saved.BlockLength(block)
			}
		}
	}
	asked := len(there.contents)
	for folder, users := range wanted {
		for _, hashes := range questions(maps.Keys(users), lengths) {
			lacking, err := s.askLacking(folder, hashes)
			if err != nil {
				return onServers{}, err
			}
			for _, hash := range lacking {
				for _, k := range users[hash] {
					delete(there.contents, k)
				}
			}
		}
	}
	there.lacking = asked - len(there.contents)
	return there, nil
}

// askLacking lets one question at most wait long in vain. That is repeated in the background, and others fail at once until it is answered.
func (s *Keeper) askLacking(folder uint64, hashes []wire.Hash) ([]wire.Hash, error) {
	if s.unanswered.Load() {
		return nil, losthistory.ErrUnconfirmed
	}
	ask := func() (_ []wire.Hash, inVain bool, _ error) {
		began := time.Now()
		lacking, err := s.core.Lacking(folder, hashes)
		return lacking, err != nil && time.Since(began) > mostPause, err
	}
	lacking, inVain, err := ask()
	repeat := func() {
		for inVain {
			_, inVain, _ = ask()
		}
		s.unanswered.Store(false)
	}
	if inVain && !s.unanswered.Swap(true) {
		s.core.Locked(func() { s.core.Spawn(repeat) })
	}
	return lacking, err
}
