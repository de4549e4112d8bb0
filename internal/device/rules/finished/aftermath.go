package finished

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/timings"
)

// A program can outlast the wait, and fail afterwards. If its save has left by then, the verdict that it would have got becomes a mark.

const (
	// leastFollowed saves can be followed at once, however few descriptors the client has.
	leastFollowed = 256
	// latePause is the shortest time between two polls.
	latePause = 500 * time.Millisecond
)

// Aftermath follows the programs that run on after their last save.
type Aftermath struct {
	// Room is how many saves it may follow. One that has to make way is marked.
	Room int

	saves    []*followed
	isPolled bool
}

type followed struct {
	Use
	save  Save
	since time.Time
	mark  func(reason string)
	row   Row // Nil until its draft is a save.
	// mayMoveOn has it followed through its program's next file.
	mayMoveOn bool
	// wasLate ran on past timings.Lateness. From then on only an exit with an error counts, and only if the file shrank.
	wasLate bool
}

// Follow takes over the watches of a use that was judged to be finished, if they can yet tell against it.
// It reports whether the caller must begin to poll.
func (a *Aftermath) Follow(u *Use, save Save, now time.Time, mark func(reason string)) (begins bool) {
	mayMoveOn := u.written && (save.shrank() || u.opener().mayRetry(save))
	if u.hasItsOwnEnd(save) || !u.written && !save.shrank() || !mayMoveOn && !u.runsOn(save) {
		return false
	}
	f := &followed{Use: *u, save: save, since: now, mark: mark, mayMoveOn: mayMoveOn}
	f.programs = nil
	for _, original := range u.programs {
		p := *original
		p.carriedOn = p.status.State == Running && (p.movedOn || p.rested >= timings.Rest || p.status.CPU-p.atClose.CPU >= timings.WindDown)
		p.movedOn = p.movedOn && (!mayMoveOn || p.firstWrite == 0 || p.command.IsShell())
		f.programs = append(f.programs, &p)
	}
	if !f.runsOn(save) {
		return false
	}
	u.watches, u.unseen, u.script = map[ID]Watch{}, Steady{}, nil
	return a.add(f)
}

func (a *Aftermath) add(f *followed) (begins bool) {
	if len(a.saves) >= max(a.Room, leastFollowed) {
		oldest := a.saves[0]
		if reason := oldest.hindsight(f.since); reason != "" || oldest.runsOn(oldest.save) {
			oldest.blame(cmp.Or(reason, endMissed))
		}
		a.drop(func(f *followed) bool { return f == oldest })
	}
	f.save.Waited, a.saves = timings.Fate, append(a.saves, f)
	begins, a.isPolled = !a.isPolled, true
	return begins
}

func (h *history) runsOn(save Save) bool {
	return h.scriptMayYetFail(save) || slices.ContainsFunc(h.programs, func(p *program) bool { return h.mayYetFail(p, save) })
}

// mayYetFail leaves out a shell, whose later commands have nothing to do with the file.
func (h *history) mayYetFail(p *program, save Save) bool {
	matters := h.isJudgedAsFeeder(p) && p.endedInput && !p.directs && !p.movedOn || (h.isResponsible(p) || h.hasLastWord(p)) && p.mayHaveUnwound(save)
	return matters && (p.status.State == Running || p.status.Provisional) && !p.command.IsShell()
}

// MovedOn is as for a Use. next are the signs of the next file.
func (a *Aftermath) MovedOn(id ID, next Signs) {
	a.drop(func(f *followed) bool {
		switch p := f.find(id); {
		case next.MayTellOf(f.Signs):
			return false
		case p == nil && id == f.opener().parent, p == f.opener() && p.command.IsShell():
			f.isJobLeft = true
		case p == nil, p.mayRetry(f.save): // A downloader tells only by its end.
			return false
		case f.mayMoveOn && p.firstWrite != 0:
			f.mayMoveOn, p.carriedOn = false, true
			return false
		}
		f.MovedOn(id)
		return !f.runsOn(f.save)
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
			f.blame(reason)
		}
		f.isJobLeft = f.isJobLeft || now.Sub(f.since) > timings.Fate
		if !f.wasLate && now.Sub(f.since) > timings.Lateness {
			if f.wasLate = true; f.row != nil {
				f.row.NoteLate()
			}
		}
		return reason != "" || !f.runsOn(f.save) || f.wasLate && !f.save.shrank()
	})
}

func (f *followed) blame(reason string) {
	if f.mark(reason); f.row != nil {
		f.row.MarkIfMoved(reason)
	}
}

const afterwards = "after it was saved, "

// Afterwards words a reason that would have held a save, had it been known in time.
func Afterwards(reason string) string { return afterwards + reason }

// IsFailure tells the reasons that come of a failure from those that come of not knowing.
func IsFailure(reason string) bool {
	return strings.HasPrefix(reason, afterwards) || reason == stepFailed || reason == producerFailed || reason == LacksInput || reason == SkipsInput
}

// LateVerdict tells the reasons that would have held a save from those that cannot decide.
func LateVerdict(reason string) (_ Verdict, isOne bool) {
	return Verdict{Outcome: Doubtful, Reason: reason}, strings.HasPrefix(reason, afterwards)
}

// hindsight allows for the stopping of a server or a watcher, which is everyday work.
func (f *followed) hindsight(now time.Time) string {
	verdict := f.Judge(f.save, now)
	wasDismissed := slices.ContainsFunc(f.programs, func(p *program) bool { return p.carriedOn && Requests.has(p.status.stoppedBy()) })
	switch {
	case f.wasLate && verdict != brokeOff, wasDismissed && !f.save.shrank():
	case verdict == cutOff: // A downloader that has gone on tells only by its end.
	case habits.BlamesServer(f.opener().command.Name, f.opener().status.Code):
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

// Pause is the time until the next poll. It grows while nothing new is followed.
func (a *Aftermath) Pause(now time.Time) time.Duration {
	if len(a.saves) == 0 {
		return latePause
	}
	return max(latePause, now.Sub(a.saves[len(a.saves)-1].since)/128)
}

// End takes a last look, and closes the watches. What is stored stays, for the next run.
func (a *Aftermath) End(now time.Time) {
	a.Look(now)
	for _, f := range a.saves {
		f.End()
	}
}

func (a *Aftermath) drop(isOver func(*followed) bool) {
	a.saves = slices.DeleteFunc(a.saves, func(f *followed) bool {
		if !isOver(f) {
			return false
		}
		if f.End(); f.row != nil {
			f.row.Delete()
		}
		return true
	})
}
