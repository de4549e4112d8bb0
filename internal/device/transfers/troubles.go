package transfers

import (
	"errors"
	"io/fs"
	"syscall"

	"vouch/internal/device/content"
	"vouch/internal/device/report"
	"vouch/internal/device/tree"
	"vouch/internal/rpc"
)

// NoteDamaged has a file repaired.
func (s *Set) NoteDamaged(e tree.File, err error) {
	if s.damaged[e.Key] == nil {
		s.Core.WantUpkeep()
		s.wantRepair(e)
	}
	s.damaged[e.Key] = err
}

// wantRepair leaves a save that is on its way out to its upload, which knows whether the servers can help.
func (s *Set) wantRepair(e tree.File) {
	if !e.Folder.Writer || !s.Core.HasOp(e.Key, func(o tree.Op) bool { return o.Bytes != nil }) {
		s.Want(e.Key, e.Saved.Content)
	}
}

// Retry has another go at whatever failed.
func (s *Set) Retry() {
	for k := range s.damaged {
		if e := s.Core.Get(k); !e.Exists() || e.Saved == nil || e.LastWhole() == nil {
			delete(s.damaged, k) // Those bytes are gone. Until then, a revision that is built on them inherits the damage.
			s.Core.Announce()
		} else if s.Core.Connected() && !e.Saved.Partial {
			s.wantRepair(e)
			s.Core.ExamineResting(k)
		}
	}
	if s.Core.Connected() {
		for k := range s.stalled {
			if e := s.Core.Get(k); e.Entry != nil {
				s.Want(k, e.Remote.GetContent())
			} else {
				delete(s.stalled, k)
			}
		}
	}
}

// beyondRepair reports a lost save that only a person can make way for the last good revision.
func (s *Set) beyondRepair(k tree.Key) bool {
	return s.Backlog.IsHeld(k) && rpc.CodeOf(s.stalled[k]) == rpc.NotFound
}

// filling reports whether a transfer is for bytes that a file should have here, and that there is room for.
func (s *Set) filling(k tree.Key) bool {
	return !s.Backlog.Has(k) && k.Folder.Member && s.damaged[k] == nil && !errors.Is(s.stalled[k], syscall.ENOSPC) && !s.isGone(k)
}

// isGone reports a download that nothing can finish: only history had the bytes, and it has let go of them.
func (s *Set) isGone(k tree.Key) bool {
	return rpc.CodeOf(s.stalled[k]) == rpc.NotFound && s.Core.Get(k).IsOwed()
}

// AreOver reports whether all that is left waits for room, for a person or in the backlog.
func (s *Set) AreOver() bool {
	for k := range s.damaged {
		if e := s.Core.Get(k); e.Entry != nil && e.Agreed != nil && k.Folder.Member && e.Draft.GetHeld() == "" && !s.beyondRepair(k) {
			return false
		}
	}
	for k := range s.wanted {
		if s.filling(k) {
			return false
		}
	}
	for k := range s.stalled {
		if s.filling(k) {
			return false
		}
	}
	return true
}

// reportFills counts the files that are shown already, and whose bytes are on their way, as after a pin.
func (s *Set) reportFills(st *report.Status) {
	var seen, fills, bytes int64
	for k, t := range s.wanted {
		if seen == 10*report.MaxProblems {
			break
		}
		seen++
		if s.Backlog.Has(k) {
			continue
		}
		if e := s.Core.Get(k); e.Exists() && e.Saved.GetPartial() {
			if fills, bytes = fills+1, bytes+int64(e.Saved.Content.GetSize()); t != nil {
				bytes -= min(t.Fetched.Load(), int64(e.Saved.Content.GetSize()))
			}
		}
	}
	scale := float64(len(s.wanted)) / float64(max(seen, 1))
	st.Incoming += int(float64(fills) * scale)
	st.DownloadBytes += int64(float64(bytes) * scale)
}

// Report adds what is on its way, and what has failed.
func (s *Set) Report(st *report.Status) {
	s.reportFills(st)
	seen := 0
	for k, err := range s.stalled {
		e := s.Core.Get(k)
		switch seen++; {
		case seen > report.MaxProblems:
		case e.Entry == nil || s.damaged[k] != nil:
		case errors.Is(err, syscall.ENOSPC):
			st.Add(s.Core.Path(e), "there is not enough disk space to download it. It will arrive once there is")
		case s.Core.Connected():
			st.Add(s.Core.Path(e), "cannot download it yet: %v", err)
		}
	}
	for k := range s.damaged {
		switch e := s.Core.Get(k); {
		case !e.Exists():
		case e.Agreed == nil:
			st.Add(s.Core.Path(e), "it is damaged on this disk, and no server has a copy. Reads of the bad part fail; save it anew or delete it")
		default:
			st.Add(s.Core.Path(e), "it is damaged on this disk. Reads of the bad part fail until it can be repaired from the servers")
		}
	}
}

func (s *Set) mended(k tree.Key, version *content.Version) {
	if s.Core.Get(k).Entry != nil {
		delete(s.damaged, k)
		s.Core.NoteWhole(k, version)
	}
}

// NoteSound hears that a scrub has found a file whole.
func (s *Set) NoteSound(k tree.Key, version *content.Version) {
	if s.IsDamaged(k) {
		s.mended(k, version)
	}
}

// NoteLacking counts a file without a body as damaged, and leaves it to Retry.
func (s *Set) NoteLacking(k tree.Key) { s.damaged[k] = fs.ErrNotExist }

// ForgetFailure ends the retries of a download.
func (s *Set) ForgetFailure(k tree.Key) { delete(s.stalled, k) }

// ForgetBytes ends those of a repair too.
func (s *Set) ForgetBytes(k tree.Key) {
	delete(s.damaged, k)
	delete(s.stalled, k)
}

var errRoomUnknown = errors.New("there was no room for it, and it is being tried again")

// DoubtRoom has AreOver see one more try at what did not fit.
func (s *Set) DoubtRoom() {
	for k, err := range s.stalled {
		if errors.Is(err, syscall.ENOSPC) {
			s.stalled[k] = errRoomUnknown
		}
	}
}
