package finished

import (
	"slices"
	"strings"
	"time"

	"vouch/internal/device/timings"
)

// A program can outlast the wait, and fail afterwards. If its save has left by then, the verdict that it would have got becomes a mark.

const (
	maxFollowed = 256
	// LatePause is the time between two polls.
	LatePause = 500 * time.Millisecond
)

// Aftermath follows the programs that run on after their last save.
type Aftermath struct {
	saves    []*followed
	isPolled bool
}

type followed struct {
	Use
	save  Save
	until time.Time
	mark  func(reason string)
}

// Follow takes over the watches of a use that was judged to be finished, if they can yet tell against it.
// It reports whether the caller must begin to poll.
func (a *Aftermath) Follow(u *Use, save Save, now time.Time, mark func(reason string)) (begins bool) {
	if u.hasItsOwnEnd(save) || !u.written && !save.shrank() || !u.runsOn(save) {
		return false
	}
	for _, p := range u.programs {
		p.carriedOn = p.status.State == Running && (p.rested >= timings.Rest || p.status.CPU-p.atClose.CPU >= timings.WindDown)
	}
	if len(a.saves) == maxFollowed {
		a.drop(func(f *followed) bool { return f == a.saves[0] })
	}
	span := timings.Lateness
	if save.Waited = timings.Fate; save.ProvesWhole {
		span = timings.WindDown // The wait that it was spared.
	}
	a.saves = append(a.saves, &followed{*u, save, now.Add(span), mark})
	u.programs, u.watches, u.unseen = slices.Clone(u.programs), map[ID]Watch{}, Steady{}
	begins, a.isPolled = !a.isPolled, true
	return begins
}

// runsOn leaves out a shell, whose later commands have nothing to do with the file.
func (h *history) runsOn(save Save) bool {
	return slices.ContainsFunc(h.programs, func(p *program) bool {
		matters := h.isJudgedAsFeeder(p) && p.endedInput && !p.directs && !p.movedOn || (h.isResponsible(p) || h.hasLastWord(p)) && p.mayHaveUnwound(save)
		return matters && (p.status.State == Running || p.status.Provisional) && !p.command.IsShell()
	})
}

// MovedOn is as for a Use.
func (a *Aftermath) MovedOn(id ID) {
	a.drop(func(f *followed) bool {
		f.MovedOn(id)
		return f.find(id) != nil && !f.runsOn(f.save)
	})
}

// Renamed notes that a program has given a file another name, which it would not do to its own stump.
func (a *Aftermath) Renamed(id ID, inode uint64) {
	a.drop(func(f *followed) bool { return f.inode == inode && f.find(id) != nil && !f.OutlastsRename() })
}

// Look marks the saves whose programs have failed.
func (a *Aftermath) Look(now time.Time) {
	a.drop(func(f *followed) bool {
		reason := f.hindsight(now)
		if reason != "" {
			f.mark(reason)
		}
		return reason != "" || !f.runsOn(f.save) || now.After(f.until)
	})
}

const afterwards = "after it was saved, "

// Afterwards words a reason that would have held a save, had it been known in time.
func Afterwards(reason string) string { return afterwards + reason }

// LateVerdict tells the reasons that would have held a save from those that cannot decide.
func LateVerdict(reason string) (_ Verdict, isOne bool) {
	return Verdict{Outcome: Doubtful, Reason: reason}, strings.HasPrefix(reason, afterwards)
}

// hindsight allows for the stopping of a server or a watcher, which is everyday work.
func (f *followed) hindsight(now time.Time) string {
	verdict := f.Judge(f.save, now)
	wasDismissed := slices.ContainsFunc(f.programs, func(p *program) bool { return p.carriedOn && Requests.has(p.status.stoppedBy()) })
	switch {
	case wasDismissed && !f.save.shrank():
	case verdict.Reason != "":
		return afterwards + verdict.Reason
	case !f.runsOn(f.save):
		return f.Misgiving(f.save)
	}
	return ""
}

// Poll is Look, and reports whether to go on.
func (a *Aftermath) Poll(now time.Time) bool {
	a.Look(now)
	a.isPolled = len(a.saves) > 0
	return a.isPolled
}

// End takes a last look, and closes the watches.
func (a *Aftermath) End(now time.Time) {
	a.Look(now)
	a.drop(func(*followed) bool { return true })
}

func (a *Aftermath) drop(isOver func(*followed) bool) {
	var kept []*followed
	for _, f := range a.saves {
		if isOver(f) {
			f.End()
		} else {
			kept = append(kept, f)
		}
	}
	a.saves = kept
}
