package finished

import (
	"slices"

	"vouch/internal/device/rules/timings"
)

// Evidence that cannot decide lets a save leave, with a mark that gives one of these reasons.
const (
	endMissed      = "Vouch could not learn how the program writing it ended"
	producerFailed = "a program that may have been piping it was stopped, or ended with an error"
	producerMissed = "it is shorter than before, and Vouch could not learn how a program that may have been piping it ended"
	stepFailed     = "a step of the job that wrote it was stopped, or ended with an error"
	loopUnseen     = "a shell wrote it in a loop at a prompt, and Vouch could not learn whether that was interrupted"
)

// LacksInput is the reason to doubt what a program saves after this device has failed one of its reads.
const LacksInput = "the program writing it could not read another file on its device, and may have gone on without that"

// SkipsInput takes its place for a batch, which has most likely left that file out, but may have needed it for every output.
const SkipsInput = "the program writing it could not read one of a series of files on its device, and may have needed that for this one too"

// presumesStarved reports a failure that is unlikely to be an answer such as grep's, or an earlier command's.
func (h *history) presumesStarved() bool {
	s := h.presumed
	return !h.stopsReading && (s.WasStruck() || s.Overlapped && s.Code > 1 && !h.inScript)
}

// wasProducer tells a failure of Presumed from that of a question, such as the "grep -q" before a here-document.
func (s Status) wasProducer() bool { return s.Overlapped || s.LostProducer && s.WasStruck() }

// judgePresumed wants a second sign, since the program that failed may have had no part in the pipeline.
func (h *history) judgePresumed(save Save) Verdict {
	switch {
	case !h.presumes || h.presumed.Missed || !save.shrank() || h.hasItsOwnEnd(save):
	case h.presumesStarved():
		return starved
	case save.Waited < timings.Hearsay:
		return undecided
	}
	return Verdict{}
}

// hasItsOwnEnd reports a file that no program's failure makes wrong.
func (h *history) hasItsOwnEnd(save Save) bool {
	return save.Journaled || save.isNamedLog() || h.takesErrors || slices.ContainsFunc(h.programs, func(p *program) bool { return p.mergesErrors })
}

// Misgiving is the reason to mark a save that was judged to be finished, if there is one.
func (h *history) Misgiving(save Save) string {
	some := func(is func(*program) bool) bool { return slices.ContainsFunc(h.programs, is) }
	switch {
	case h.hasItsOwnEnd(save), !h.written && !save.shrank():
	case some(func(p *program) bool {
		return p.status.Missed && h.isResponsible(p) && p.mayHaveUnwound(save)
	}):
		return endMissed
	case h.stopsReading:
	case h.presumed.Stumbled() && (save.shrank() || h.presumed.wasProducer()):
		return producerFailed
	case h.stumbled, h.presumed.ExcusedStep, h.gaveUp(save), h.jobFailed(), some(func(p *program) bool { return h.wasExcused(p, save) }):
		return stepFailed
	case h.loopedAlone:
		return loopUnseen
	case !save.shrank():
	case h.saidNo, some((*program).isFalse):
		return stepFailed
	case (h.presumed.Missed || h.presumed.MissedSteps) && !save.Synced, h.missed, some(h.isMissedProducer):
		return producerMissed
	}
	return ""
}

func (h *history) isMissedProducer(p *program) bool {
	isPresumed := h.presumes && p.status.Unwatched
	return p.feeds && !p.directs && !p.mergesErrors && p.status.State != Running && (p.status.Missed && !isPresumed || p.status.MissedSteps)
}

// mayHaveUnwound reports a program that gave no sign of having closed the file on purpose.
func (p *program) mayHaveUnwound(save Save) bool { return !p.movedOn && !p.vouches(save) }

func (p *program) stumbled() bool {
	return !p.mergesErrors && !p.directs && (p.status.Stumbled() || p.status.ExcusedStep) || p.feeds && p.isFalse() && p.status.Code != 1
}

// isFalse reports a subshell that has failed, or whose last test was false.
func (p *program) isFalse() bool {
	return (p.feeds || p.atClose.State != Running) && p.isSubshell() && p.status.failed() && !p.mergesErrors && !p.directs
}

func (h *history) wasExcused(p *program, save Save) bool {
	isLeftToHabits := p == h.opener() && p.atClose.State == Running && !save.shrank() // Only those keep brokeOff from holding it.
	return p.stumbled() && !isLeftToHabits && !h.isShellsOwn(p) && (p.mayHaveUnwound(save) || p.feeds && !p.movedOn)
}

// Marks gathers the reasons for one draft, and hands them on once that is a save.
type Marks struct {
	reasons []string
	send    func(reason string)
}

// Add takes a reason, which may be empty.
func (m *Marks) Add(reason string) {
	if reason != "" && m.send != nil {
		m.send(reason)
	} else if reason != "" && !slices.Contains(m.reasons, reason) {
		m.reasons = append(m.reasons, reason)
	}
}

// SendTo hands on those so far, and all later ones.
func (m *Marks) SendTo(send func(reason string)) {
	m.send = send
	for _, reason := range m.reasons {
		send(reason)
	}
}
