package brake

import (
	"cmp"
	"slices"
	"time"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

const (
	// DefaultThreshold is how many files a device may destroy in a day. It leaves room under the
	// promised 500, and 100 scrambled, for what drains meanwhile and what is misjudged.
	DefaultThreshold = 400
	// MaxThreshold is as good as none.
	MaxThreshold = 1_000_000_000
	// Whole is a threshold, in the units of Brake.Used.
	Whole = 1_000_000_000

	// TurnOps is how many ops that may do harm have a commit wait for the device's others, and TurnPatience how long.
	TurnOps      = 4
	TurnPatience = time.Second

	drainTime = 24 * time.Hour
	// runPause ends a run of harm, which is what undoing goes back over.
	runPause = 15 * time.Minute
	// pausePerFile ends a run of few files sooner: a deletion by hand is no part of a burst some minutes later.
	pausePerFile = 3 * time.Minute
	// journey is what a commit may take to reach its shard.
	journey = time.Second
	// noisePause is how long a new file of noise may come before the deletion that it stands for.
	noisePause = time.Minute
	// undatedPause ends an approval for a client that does not say when it saved.
	undatedPause = time.Minute
	// remembered is more than the scrambled files that fit the default threshold.
	remembered = 100
)

// Threshold returns the one in force for a folder's setting.
func Threshold(setting uint32) uint32 { return cmp.Or(setting, DefaultThreshold) }

// Event is an op that the brake takes an interest in.
type Event struct {
	File    uint64
	Harm    Harm
	Deletes bool
	Noise   bool        // It creates a file of noise.
	SavedNs int64       // By the shard's clock.
	DatedNs int64       // By the device's, or zero.
	Sweep   *wire.Sweep // The one that leads up to it, or nil.
}

// Commit is a commit's events, in order.
type Commit struct {
	Events    []Event
	NowNs     int64
	Threshold uint32
	Elsewhere int64       // What the device has used in other folders.
	Format    uint32      // The shard command's.
	Sweep     *wire.Sweep // The device's, before the commit.
}

// Used returns how much of its threshold a device has used at a time.
func Used(b *wire.Brake, nowNs int64) int64 {
	return max(0, b.GetUsed()-max(0, nowNs-b.GetLastNs())/(int64(drainTime)/Whole))
}

// Count returns the brake after a commit. If that is stopped, none of the commit may be applied.
func Count(before *wire.Brake, c Commit) *wire.Brake {
	b := before.CloneVT()
	if b.Used = Used(b, c.NowNs); b.Used == 0 {
		b.Recent, b.FirstNs, b.EarlierDestroyed, b.EarlierScrambled = nil, 0, 0, 0
	}
	if b.Used == 0 || (c.Format < formats.WeighedHarm || b.LatestNs == 0) && time.Duration(c.NowNs-b.LastNs) > runPause {
		b.Destroyed, b.Scrambled, b.BeganNs = 0, 0, 0
	}
	if time.Duration(c.NowNs-b.NoiseNs) > noisePause {
		b.Noise = 0
	}
	refused, harmed := b.CloneVT(), false
	for _, e := range c.Events {
		harmed = add(b, e, c) || harmed
	}
	switch {
	case !harmed:
		b.Used, b.Destroyed, b.Scrambled, b.BeganNs = before.Used, before.Destroyed, before.Scrambled, before.BeganNs
		return b
	case b.Used+c.Elsewhere <= Whole:
		b.LastNs = c.NowNs
		return b
	}
	if c.Format >= formats.WeighedHarm && b.BeganNs > refused.LatestNs && refused.LatestNs != 0 {
		endRun(refused)
	}
	refused.State, refused.StateNs, refused.LastNs, refused.Cleared = wire.Brake_STOPPED, c.NowNs, c.NowNs, false
	refused.ForScrambling, refused.BeganNs, refused.FirstNs = b.Scrambled*uint32(Scrambled) > b.Destroyed, b.BeganNs, b.FirstNs
	if s := c.Sweep; Through(refused) == 0 && Continues(s, refused.BeganNs) && s.LatestNs >= refused.FirstNs {
		if refused.EarlierDestroyed += s.Earlier; s.LatestNs >= refused.BeganNs {
			refused.Destroyed = s.Files
		} else {
			refused.EarlierDestroyed += s.Files
		}
	}
	return refused
}

func endRun(b *wire.Brake) {
	b.EarlierDestroyed, b.EarlierScrambled = b.EarlierDestroyed+b.Destroyed, b.EarlierScrambled+b.Scrambled
	b.Destroyed, b.Scrambled, b.BeganNs = 0, 0, 0
}

// extendRun goes by when harm was saved, since what was done offline all arrives at once.
func extendRun(b *wire.Brake, savedNs int64) {
	if b.LatestNs != 0 && runIsOver(b, savedNs) {
		endRun(b)
	}
	b.LatestNs = max(b.LatestNs, savedNs)
}

func runIsOver(b *wire.Brake, savedNs int64) bool {
	files := min(int64(b.Destroyed)+int64(Scrambled)*int64(b.Scrambled), int64(runPause/pausePerFile))
	return savedNs-b.LatestNs > files*int64(pausePerFile)
}

// LedUpTo reports whether the harm that b has counted belongs to a stop in another folder, whose run began at a time.
// It does if it would have been of that run in one folder, or is grave and has yet to drain away.
func LedUpTo(b *wire.Brake, beganNs int64) bool {
	all := b.CloneVT()
	endRun(all)
	_, grave := Earlier(all)
	return b.State == wire.Brake_COUNTING && Used(b, beganNs) > 0 && (grave || Through(b) > 0 && !runIsOver(b, beganNs))
}

// Reported returns b once its runs have been reported as damage. They still count.
func Reported(b *wire.Brake) *wire.Brake {
	b = b.CloneVT()
	endRun(b)
	b.FirstNs, b.EarlierDestroyed, b.EarlierScrambled = 0, 0, 0
	return b
}

func approved(b *wire.Brake, e Event, nowNs int64) bool {
	idle := time.Duration(nowNs - b.StateNs)
	if e.DatedNs == 0 {
		return b.ApprovedNs != nil && idle <= undatedPause
	}
	return b.ApprovedNs != nil && e.DatedNs <= *b.ApprovedNs && idle <= drainTime
}

// add reports whether an event counted.
func add(b *wire.Brake, e Event, c Commit) bool {
	if approved(b, e, c.NowNs) {
		b.StateNs = c.NowNs
		return false
	}
	switch {
	case e.Harm == None && e.Noise:
		b.Noise, b.NoiseNs = b.Noise+1, c.NowNs
	case e.Harm == Destroyed && e.Deletes && b.Noise > 0:
		b.Noise, e.Harm = b.Noise-1, Scrambled
	}
	mark := uint32(e.File^e.File>>32) + uint32(e.Harm)
	if e.Harm == None || slices.Contains(b.Recent, mark) {
		return false
	}
	if c.Format >= formats.WeighedHarm {
		extendRun(b, e.SavedNs)
	}
	b.Recent = append(b.Recent[max(0, len(b.Recent)-remembered+1):], mark)
	if b.Used += int64(e.Harm) * (Whole / int64(c.Threshold)); e.Harm == Scrambled {
		b.Scrambled++
	} else {
		b.Destroyed++
	}
	began := e.SavedNs
	if e.Sweep.GetBeganNs() > b.StateNs { // One that was under way at the last decision was decided on.
		began = min(began, e.Sweep.BeganNs)
	}
	if b.BeganNs == 0 && e.Sweep.GetFirstNs() > b.StateNs {
		b.EarlierDestroyed, b.FirstNs = b.EarlierDestroyed+e.Sweep.Earlier, cmp.Or(b.FirstNs, e.Sweep.FirstNs)
	}
	b.BeganNs, b.FirstNs = min(cmp.Or(b.BeganNs, began), began), min(cmp.Or(b.FirstNs, began), began)
	return true
}

// Stopped reports whether the device's commits are refused.
func Stopped(b *wire.Brake) bool {
	return b.GetState() == wire.Brake_STOPPED || b.GetState() == wire.Brake_DISCARDING
}

// Decide returns the brake after somebody's word on it. Only a stopped one changes.
func Decide(b *wire.Brake, verb wire.BrakeRequest_Verb, nowNs int64) *wire.Brake {
	if !Stopped(b) {
		return b
	}
	fresh := &wire.Brake{Folder: b.Folder, Device: b.Device, StateNs: nowNs}
	switch b = b.CloneVT(); verb {
	case wire.BrakeRequest_APPROVE:
		fresh.State = wire.Brake_APPROVED
		return fresh
	case wire.BrakeRequest_DISCARDED:
		return fresh
	case wire.BrakeRequest_DISCARD:
		b.State, b.StateNs = wire.Brake_DISCARDING, nowNs
	case wire.BrakeRequest_CLEAR:
		b.Cleared = true
	default:
	}
	return b
}

// Horizon returns how far an approval goes, on the clock that says sentNs now. One
// that did not say, as an administrator's cannot, goes as far as the moment at which it was given.
func Horizon(b *wire.Brake, nowNs, sentNs int64) int64 {
	if b.ApprovedNs != nil {
		return *b.ApprovedNs
	}
	return sentNs - max(0, nowNs-b.StateNs-int64(journey))
}

// Resume returns the brake as a commit finds it. latestNs is how far an approval goes, and
// oldestNs is when the commit's first op was saved, by the shard's, or zero if that is unknown.
func Resume(b *wire.Brake, nowNs, latestNs, oldestNs int64) *wire.Brake {
	switch {
	case b.State == wire.Brake_APPROVED:
		return &wire.Brake{Folder: b.Folder, Device: b.Device, StateNs: nowNs, ApprovedNs: &latestNs, ByAdministrator: b.ByAdministrator}
	case b.State == wire.Brake_DISCARDING && oldestNs > b.StateNs+int64(runPause):
		// This is not the work that was meant, which has gone some other way.
		return Decide(b, wire.BrakeRequest_DISCARDED, nowNs)
	}
	return b
}
