package brake

import (
	"cmp"
	"slices"
	"time"

	"vouch/internal/wire"
)

// A mistaken `rm -r` may begin with files that do not count, such as one's own. The harm began with the first of those.

const (
	sweepPause = 10 * time.Second
	// sweeps bounds a folder's state, which every commit writes.
	sweeps = 8
)

// SweepOf returns a device's sweep, or nil.
func SweepOf(b *wire.FolderBrakes, device string) *wire.Sweep {
	if i := slices.IndexFunc(b.GetSweeps(), func(s *wire.Sweep) bool { return s.Device == device }); i >= 0 {
		return b.Sweeps[i]
	}
	return nil
}

// Continues reports whether what was saved at a time follows straight on from a sweep.
func Continues(s *wire.Sweep, savedNs int64) bool {
	return s != nil && time.Duration(savedNs-s.LatestNs) <= sweepPause
}

// Sweep returns a device's sweep after one more removal.
func Sweep(s *wire.Sweep, device string, savedNs int64) *wire.Sweep {
	if !Continues(s, savedNs) {
		return &wire.Sweep{Device: device, BeganNs: savedNs, LatestNs: savedNs, Files: 1}
	}
	return &wire.Sweep{Device: device, BeganNs: min(cmp.Or(s.BeganNs, savedNs), savedNs), LatestNs: max(s.LatestNs, savedNs), Files: s.Files + 1, Earlier: s.Earlier, FirstNs: s.FirstNs}
}

// Break returns a sweep after another kind of save. An undo will not go back past that, but says what it leaves.
// A job that removes no more than it saves leaves nothing.
func Break(s *wire.Sweep, savedNs int64) *wire.Sweep {
	if !Continues(s, savedNs) || s.Earlier+s.Files <= 1 {
		return nil
	}
	return &wire.Sweep{Device: s.Device, LatestNs: s.LatestNs, Earlier: s.Earlier + s.Files - 1, FirstNs: cmp.Or(s.FirstNs, s.BeganNs)}
}

// WithSweep returns a folder's brakes with a device's sweep replaced, or with nil ended.
func WithSweep(b *wire.FolderBrakes, device string, s *wire.Sweep, nowNs int64) *wire.FolderBrakes {
	kept := slices.DeleteFunc(slices.Clone(b.GetSweeps()), func(old *wire.Sweep) bool {
		return old.Device == device || time.Duration(nowNs-old.LatestNs) > drainTime
	})
	if s != nil {
		kept = append(kept[max(0, len(kept)-sweeps+1):], s)
	}
	return &wire.FolderBrakes{Threshold: b.GetThreshold(), Devices: b.GetDevices(), Sweeps: kept}
}
