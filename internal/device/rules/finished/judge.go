package finished

import (
	"slices"
	"time"

	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/timings"
)

// Outcome is what becomes of a write. Of several, the greatest holds.
type Outcome uint8

const (
	// Finished was ended on purpose.
	Finished Outcome = iota
	// Doubtful may be whole. It is held in place.
	Doubtful
	// Undecided is to be judged again, with later news.
	Undecided
	// Cut is known to be unfinished.
	Cut
)

// Verdict is an outcome, with the reason for a person if it is Doubtful or Cut.
type Verdict struct {
	Outcome Outcome
	Reason  string
}

// Worse returns the verdict that holds. A failing exit is often only the news of another cause.
func (v Verdict) Worse(other Verdict) Verdict {
	if other.Outcome > v.Outcome || v == brokeOff && other.Outcome == Doubtful {
		return other
	}
	return v
}

var (
	undecided   = Verdict{Outcome: Undecided}
	killed      = Verdict{Cut, "the program writing it was killed"}
	partKilled  = Verdict{Doubtful, "one of the programs writing it was killed"}
	interrupted = Verdict{Doubtful, "the program writing it was interrupted"}
	unknown     = Verdict{Doubtful, "Vouch could not learn how the program writing it ended"}
	brokeOff    = Verdict{Doubtful, "the program writing it ended with an error"}
	misled      = Verdict{Doubtful, "the program writing it got an error from another file here"}
	notRun      = Verdict{Doubtful, "it was emptied for a command that may not have run"}
	cutOff      = Verdict{Doubtful, "its download may have been cut off"}
	starved     = Verdict{Doubtful, "the program that was piping it was stopped, or ended with an error"}
)

// Save describes what a use has left.
type Save struct {
	Size, SizeBefore int64
	Synced           bool // Its program ended it with an fsync.
	Emptied          bool // It was opened to be replaced, or has been cut to nothing.
	Journaled        bool // It is part of a database, whose journal says whether it is whole.
	Backdated        bool // Its time has been set to the first second of 1970.
	Dated            bool // Its time has been set to before it was written.
	HasControlFile   bool // See ControlSuffix.
	Name             string
	Waited           time.Duration // Since the release. timings.Fate asks for a decision now.
}

func (s Save) shrank() bool { return s.Size < s.SizeBefore }

func (h *history) verdict(save Save) (verdict Verdict) {
	switch {
	case h.misreadAfar:
		verdict = misled
	case h.orphaned:
		verdict = starved
	case !h.written && save.shrank() && !save.isNamedLog() && (h.complained || h.lostProducer):
		verdict = notRun
	}
	for _, p := range h.programs {
		switch {
		case h.isJudgedAsFeeder(p):
			verdict = verdict.Worse(h.judgeFeeder(p, save))
		case h.isResponsible(p), h.hasLastWord(p):
			verdict = verdict.Worse(h.judge(p, save))
		}
	}
	switch shell := h.opener(); {
	case verdict.Outcome != Finished:
		return verdict
	case h.mayGiveUp(save) && !save.Synced && h.mayYetTell(shell, Save{Waited: save.Waited}):
		return undecided
	}
	return h.judgePresumed(save)
}

// Commits reports whether the close just noted makes a synced file a finished save, whatever becomes of the program.
func (h *history) Commits(id ID) bool {
	closer := h.find(id)
	if closer == nil || h.misreadAfar || h.presumesStarved() || closer.firstWrite == 0 && closer != h.opener() {
		return false
	}
	for _, p := range h.programs {
		doubtful := p.failed || p.closed != 0 && h.isResponsible(p) && h.judge(p, Save{Synced: true, Emptied: true, Waited: p.patience()}).Outcome != Finished
		doubtful = doubtful || h.isJudgedAsFeeder(p) && p.endedInput && h.judgeFeeder(p, Save{Waited: timings.Fate}).Outcome != Finished
		if doubtful && !p.directs { // As in the verdict, or a crash would hold a save that is sent without one.
			return false
		}
	}
	return true
}

// patience lets the close of a program that syncs even stumps be marked at once, unless it has reported an error. The verdict may take that back.
func (p *program) patience() time.Duration {
	if p.command.has(habits.SyncsStumps) && p.status.State == Running && !p.grumbled {
		return timings.Fate
	}
	return 0
}

// AwaitsEnd reports a program whose end may count against a file that is synced and closed: a producer that has ended the input, or one that syncs stumps.
func (h *history) AwaitsEnd() bool {
	return slices.ContainsFunc(h.programs, func(p *program) bool {
		return (h.isJudgedAsFeeder(p) && p.endedInput && !p.directs || p.command.has(habits.SyncsStumps) && h.isResponsible(p)) && !p.status.isFinal()
	})
}

// isJudgedAsFeeder is true of the opener only if it has left the file to the child that it feeds, and that is no log.
func (h *history) isJudgedAsFeeder(p *program) bool {
	return p.feeds && (p != h.opener() || p.closed != h.step && !h.isResponsible(p) && !h.takesErrors)
}

// hasLastWord reports an opener that fed a child to the end, and closed the file after it.
func (h *history) hasLastWord(p *program) bool {
	return p == h.opener() && p.endedInput && !p.directs && p.closed == h.step
}

// isResponsible leaves out a shell that only lent the file, and a child that only inherited it.
func (h *history) isResponsible(p *program) bool {
	switch {
	case p.closed == 0:
		return false
	case p.firstWrite != 0 || p.failed:
		return true
	case p == h.opener():
		return !h.written || h.mapped || p.atClose.State != Running
	}
	return p.delegated && p.atClose.State != Running || h.mayHaveBeenCutShort(p)
}

func (h *history) judge(p *program, save Save) Verdict {
	closedIt := p.atClose.State == Running
	switch signal := p.stoppedBy(); {
	case closedIt && p.vouches(save) && !p.failed:
		return Verdict{}
	case h.endedLoop(p):
		return interrupted
	case p.mayRetry(save) && (save.Waited >= timings.Fate || save.Waited >= timings.RetryPause*9/10 && !p.status.Busy):
		return cutOff
	case h.mayYetTell(p, save), p.mayRetry(save) && !p.movedOn:
		return undecided
	case p.wasMisled(save) && (!save.Synced || p.status.State != Running):
		return misled
	case signal != 0:
		return h.judgeStopped(p, signal, save)
	case !closedIt && (p.status.State == Unknown || p.status.Missed && h.onlyEmptied(save)):
		return h.unlessExcused(p, 0, unknown, save)
	case h.brokeOff(p, save), p.leftStump(save):
		return h.unlessExcused(p, 0, brokeOff, save)
	}
	return Verdict{}
}

// onlyEmptied reports a file that has lost all its bytes and got none, as when a command fails at once.
func (h *history) onlyEmptied(save Save) bool {
	return !h.written && save.shrank() && !h.hasItsOwnEnd(save)
}

// vouches reports a sign that a file which it has closed is whole, whatever becomes of the program.
func (p *program) vouches(save Save) bool {
	return save.Synced && !p.command.has(habits.SyncsStumps) || p.command.has(habits.Retries) && save.Dated
}

// mayRetry reports a downloader that runs on, and has given no sign that the file is whole.
func (p *program) mayRetry(save Save) bool {
	return p.status.State == Running && (p.command.has(habits.Retries) && !save.Dated || p.command.has(habits.KeepsControlFile) && save.HasControlFile)
}

// wasMisled reports an error that the program did not get over. After that of a read,
// an exit with 0 proves nothing: many take it for the end of their input.
func (p *program) wasMisled(save Save) bool {
	return p.failed && (!p.status.succeeded() || p.misread && !save.Synced)
}

// stoppedBy returns the signal that may have ended a program's write. One that
// it could not catch came too late to have made it close the file.
func (p *program) stoppedBy() Signal {
	signal := p.status.stoppedBy()
	if p.atClose.State == Running && (p.movedOn || p.status.State == Killed && !(p.catches|p.atClose.Catches).has(signal)) {
		return 0
	}
	return signal
}

// mayYetTell reports whether waiting could show that a program did not finish.
func (h *history) mayYetTell(p *program, save Save) bool {
	suspect := save.shrank() || p.failed || h.errorsHidden // A hidden program's calls to the mount look like rest.
	switch {
	case save.Waited >= timings.Fate || p.movedOn:
		return false
	case p.status.Provisional:
		return true
	case p.status.State != Running, h.isClaim(save) && habits.ClaimsNames.Of(p.command.Executable) && !p.failed:
		return false
	}
	// One that closed the file because it was interrupted or failed runs straight to its end. An editor comes to rest.
	used := p.status.CPU - p.atClose.CPU
	mayBeEnding := p.rested < timings.Rest && used < timings.WindDown
	return suspect && save.Waited < timings.Grace || save.Waited < p.command.lingers() || mayBeEnding
}

// isClaim reports a new file that one program has made, and put nothing in.
func (h *history) isClaim(save Save) bool {
	return !h.written && save.SizeBefore == 0 && len(h.programs) == 1
}

// WasLeftEmpty reports such a file whose program has gone on from it. A shell or a copier may yet fill one, as may whoever started a program that has ended.
func (h *history) WasLeftEmpty() bool {
	p := h.opener()
	goesOn := p.status.State == Running && (p.rested >= timings.Rest || p.status.CPU-p.atClose.CPU >= timings.WindDown || habits.ClaimsNames.Of(p.command.Executable))
	return h.isClaim(Save{}) && goesOn && !p.movedOn && p.command != Command{} && !p.command.IsShell() && !habits.BringsTrees.Of(p.command.Name)
}

func (h *history) judgeStopped(p *program, signal Signal, save Save) Verdict {
	verdict := interrupted
	if p.atClose.State != Running && p.status.State == Killed {
		verdict = partKilled
		// A parent may end a child with Terminate and mean to keep its output.
		if h.isSoleWriter(p) && (p == h.opener() || signal != Terminate) {
			verdict = killed
		}
	}
	return h.unlessExcused(p, signal, verdict, save)
}

// unlessExcused lets a job that succeeds end its own workers.
func (h *history) unlessExcused(p *program, signal Signal, verdict Verdict, save Save) Verdict {
	if p == h.opener() {
		return verdict
	}
	for i, job := range h.ancestors(p) {
		// An opener that closes the file itself is a shell or the like, whose own end says nothing of the job.
		lent := job == h.opener() && job.atClose.State == Running && !h.isLimit(job.id, job.command)
		switch {
		case job.closed == 0:
		case lent && i == 0 && p.forked && signal == Terminate:
			return Verdict{}
		case lent && (signal != Terminate || job.firstWrite == 0 || job.closes < 2): // Unless it has redirected its own output.
		case save.Waited < timings.Fate && job.status.Provisional, save.Waited < timings.Grace && job.status.State == Running:
			return undecided
		case job.status.succeeded() && (signal == Terminate || job.lastWrite > p.closed):
			return Verdict{}
		case job.status.succeeded() && verdict == killed:
			verdict = partKilled
		}
	}
	return verdict
}

func (h *history) isSoleWriter(p *program) bool {
	for _, other := range h.programs {
		if other != p && other.firstWrite != 0 {
			return false
		}
	}
	return p.firstWrite != 0 || !h.written || h.mapped && !h.mayBeOthers && p == h.opener()
}

// fedToTheEnd reports a feeder that can no longer count against the file, or for it.
func (h *history) fedToTheEnd(p *program) bool {
	return p.feeds && !p.delegated && p.status.isFinal() && h.judgeFeeder(p, Save{SizeBefore: 1}) == Verdict{} // It may turn out to have shrunk.
}

// goesOn reports a parent that has ended its child's input, and is not about to fail: it has other work, or the child has.
func (h *history) goesOn(p *program) bool {
	if p.child == 0 || p.failed {
		return false
	}
	child := h.find(p.child)
	mayBeEnding := child != nil && child.delegated && !child.movedOn && child.rested < timings.Rest // As a shell is after its last command.
	return p.movedOn || p.status.State == Running && child != nil && child.status.State == Running && !mayBeEnding
}

// judgeFeeder only adds to what the writer's own end says, so one that cannot be seen is no reason to hold.
func (h *history) judgeFeeder(p *program, save Save) Verdict {
	switch signal := p.status.stoppedBy(); {
	case p.directs, h.goesOn(p), p.child != 0 && save.Journaled:
	case save.Waited < timings.Fate && p.status.Provisional, save.Waited < timings.Grace && p.status.State == Running:
		return undecided
	case save.Waited < timings.Fate && p.endedInput && p.status.Busy && p.status.CPU-p.usedByEnd < timings.WindDown: // It may only lack a processor.
		return undecided
	case signal != 0 && signal != BrokenPipe, p.wasMisled(save), h.cutInput(p, save):
		return starved
	}
	return Verdict{}
}
