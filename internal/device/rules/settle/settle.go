// Package settle decides how long a change waits in case it is the first step of a longer save.
// It sees values only: no disk, clock or lock.
//
//	A change waits while whoever made it may be about to fill the name again.
//
// All later changes of its folder wait with it, so evidence ends the wait early. Doubt never does.
package settle

import (
	"time"

	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/timings"
)

const (

	// look is the longest pause between two looks at a job that is unpacking.
	look  = 500 * time.Millisecond
	grain = 5 * time.Millisecond
)

// Step is a change that a save may begin with.
type Step uint8

const (
	// Aside leaves a file under a name that may be made for the midst of a save.
	Aside Step = iota
	// Backup leaves it under one that says so.
	Backup
	// Clear deletes a file, or leaves it empty.
	Clear
	// Move gives a file another ordinary name.
	Move
	// Rewrite makes a new file from an ignored one, over which it may be renamed, or moves one away from rules that may follow.
	Rewrite
	// Unpack brings in one file of several.
	Unpack
	// Claim makes an empty file, and goes on to other work.
	Claim
	// Interrupted is a new file that was waiting when the client last stopped. Its job is no longer known.
	Interrupted
)

// Evidence is what is known of a change.
type Evidence struct {
	Step Step
	Knew bool // The program has read or saved the file, so it may hold a document to write.
	Job  seen.Job
	// SoundsPrivate is true of an unpacked file whose name is one that rules often match.
	SoundsPrivate bool
}

// Wait returns how long the change waits in all.
func (e Evidence) Wait() time.Duration {
	switch {
	case e.Step == Claim:
		return timings.Claim
	case e.Step == Interrupted:
		return timings.Scripted
	case e.Step == Backup && e.Knew && e.Job != seen.Over:
		return timings.Rendering
	case (e.Step == Backup || e.Step == Rewrite) && e.Job == seen.Working:
		return timings.Scripted
	case e.Step == Unpack && e.Job != seen.Over && e.SoundsPrivate:
		return timings.UnpackingPrivate
	case e.Step == Unpack && e.Job != seen.Over:
		return timings.Unpacking
	case e.Job == seen.Over && e.Step >= Clear, e.Job == seen.Resting && e.Step == Move && !e.Knew:
		return timings.ShortStep
	}
	return timings.LongStep
}

// longestRendering takes the place of timings.Rendering while the program works, and nothing awaits its move.
const longestRendering = 10 * timings.Rendering

func (e Evidence) isRendering() bool { return e.Step == Backup && e.Knew && e.Job == seen.Working }

// Left returns how much longer a change waits before its job is looked at again, or zero if it has settled.
// Each look doubles the wait, so that a change costs five looks, or nine for a backup.
func (e Evidence) Left(waited time.Duration) time.Duration {
	if waited >= e.Wait() {
		return 0
	}
	if e.Step == Unpack {
		return min(max(waited, timings.ShortStep), look, e.Wait()-waited)
	}
	return min(max(waited, timings.ShortStep), e.Wait()-waited)
}

// NameKept is Left for a save that has lost a race. Its program may open the name again, and must find its own work there.
func NameKept(job seen.Job, waited time.Duration) time.Duration {
	if job == seen.Over {
		return 0
	}
	return min(waited, timings.LostRace-waited)
}

// Deadline rounds the end of a wait up, so that the changes of a burst share their wake-ups and keep their order.
func Deadline(now time.Time, wait time.Duration) time.Time {
	return roundUp(now, wait, grain)
}

// Deadline is coarser for a copier's files, of which thousands wait at once.
func (e Evidence) Deadline(now time.Time, wait time.Duration) time.Time {
	if e.Step == Unpack {
		return roundUp(now, wait, timings.ShortStep)
	}
	return Deadline(now, wait)
}

func roundUp(now time.Time, wait, grain time.Duration) time.Time {
	late := time.Duration(now.Add(wait).UnixNano()) % grain
	return now.Add(wait + grain - late + late/1000)
}
