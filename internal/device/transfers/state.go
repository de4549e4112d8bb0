package transfers

import (
	"errors"
	"syscall"

	"vouch/internal/device/entry"
	"vouch/internal/device/space"
	"vouch/internal/device/tree"
)

// Of says how a file's download stands.
func (s *Set) Of(k tree.Key) space.Download {
	t, wanted := s.wanted[k]
	download := space.Download{Wanted: wanted, Failure: s.stalled[k]}
	if t != nil {
		download.Begun, download.Fetched = true, t.Fetched.Load()
	}
	return download
}

// BytesLeft is for one that has begun.
func (s *Set) BytesLeft(k tree.Key) int64 {
	t := s.wanted[k]
	return max(0, entry.BytesIn(t.Want, entry.ChangedBlocks(t.Have, t.Want))-t.Fetched.Load())
}

// IsArriving reports a revision whose bytes are on their way, or a save that was made here on one.
func (s *Set) IsArriving(k tree.Key, saved *entry.Stored) bool {
	_, wanted := s.wanted[k]
	return saved.GetComing() || saved.GetPartial() && saved.CtimeNs != 0 && (wanted || s.stalled[k] != nil && !errors.Is(s.stalled[k], syscall.ENOSPC))
}

// IsCopying reports a download of what another file here holds.
func (s *Set) IsCopying(k tree.Key) bool { return s.copying[k] }

// IsDamaged reports a file with bytes that could not be repaired yet.
func (s *Set) IsDamaged(k tree.Key) bool { return s.damaged[k] != nil }

// HasDamage reports whether there is any.
func (s *Set) HasDamage() bool { return len(s.damaged) > 0 }

// IsTroubled reports whether Retry has work.
func (s *Set) IsTroubled() bool { return len(s.stalled)+len(s.damaged) > 0 }

// IsBusy reports whether any is queued or under way.
func (s *Set) IsBusy() bool { return len(s.wanted) > 0 }

// FreeMaps returns the memory that a burst has left.
func (s *Set) FreeMaps() { tree.Renew(&s.wanted) }
