package moving

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/seen"
	"vouch/internal/device/store/content"
	"vouch/internal/wire"
)

// memory is how long a copy may follow its reading, and a deletion its copy, if no rename said that a move was meant.
const memory = int64(time.Hour)

// version is what a file holds.
type version struct {
	Sum    uint64 // Zero while its hashes are unknown.
	Size   uint64
	Theirs seen.Sum
}

func sumOf(c *wire.Content) uint64 {
	if content.Unhashed(c) {
		return 0
	}
	return xxh3.HashSeed(c.GetHashes(), xxh3.Hash(c.GetLinkTarget())) | 1
}

func (v version) isComparable(other version) bool { return v.Sum != 0 && other.Sum != 0 }

func (v version) mayEqual(other version) bool {
	return v.Size == other.Size && (v.Sum == other.Sum || !v.isComparable(other))
}

// read is a program's opening of a file, or its saving.
type read struct {
	version
	file, name, run uint64
	atNs            int64
}

// maxAlike is how many reads of equal files are searched for one.
const maxAlike = 64

// reads are those of one folder that no copy has followed yet, by their content and by their size. The zero value is empty.
type reads struct {
	newer, older map[version][]read
	sinceNs      int64
}

func (s *reads) note(r read) {
	if s.newer == nil || r.atNs-s.sinceNs >= memory {
		*s = reads{newer: map[version][]read{}, older: s.newer, sinceNs: r.atNs}
	}
	for _, by := range r.keys() {
		alike := s.newer[by]
		last := alike[max(0, len(alike)-maxAlike):]
		if i := slices.IndexFunc(last, func(old read) bool { return old.file == r.file }); i >= 0 {
			last[i] = r
		} else if by.Sum == 0 {
			s.newer[by] = append(last, r)
		} else {
			s.newer[by] = append(alike, r)
		}
	}
}

func (v version) keys() []version {
	if v.Sum == 0 {
		return []version{{Size: v.Size}}
	}
	return []version{{Sum: v.Sum}, {Size: v.Size}}
}

// latest returns the last few that have some content.
func (s *reads) latest(sum uint64) (found []read) {
	for _, all := range []map[version][]read{s.older, s.newer} {
		if alike := all[version{Sum: sum}]; sum != 0 {
			found = append(found, alike[max(0, len(alike)-maxAlike):]...)
		}
	}
	return found
}

// take returns the reads of which a save may be the copy: those of its name, if there are any.
// All empty files are alike, so one is a copy only of the namesake that its own run has read.
func (s *reads) take(saved version, name, run uint64) (taken []read) {
	for _, by := range saved.keys() {
		for _, all := range []map[version][]read{s.older, s.newer} {
			alike := all[by]
			isNamesake := func(r read) bool {
				return r.name == name && r.mayEqual(saved) && (saved.Size > 0 || run != 0 && r.run == run)
			}
			if i := slices.IndexFunc(alike[:min(len(alike), maxAlike+1)], isNamesake); i >= 0 {
				alike[0], alike[i] = alike[i], alike[0]
				alike = alike[:1]
			} else if saved.Size == 0 {
				continue
			}
			for _, r := range alike {
				if by.Sum != 0 || !r.isComparable(saved) {
					taken = append(taken, r)
				}
			}
			if by.Sum != 0 && len(alike) > 0 { // Equal sizes prove nothing, so those stay for the real copy.
				all[by] = all[by][len(alike):]
			}
		}
	}
	return taken
}
