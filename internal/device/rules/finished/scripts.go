package finished

import (
	"slices"

	"vouch/internal/device/rules/habits"
)

// A script that fails straight after a save may have broken that off. Its later commands have nothing to do with the file.

// mayGiveUp reports a shell that has closed the output of some commands, which "set -e" has it do before it fails.
// One that has only put a word in the place of another may be telling of its failure.
func (h *history) mayGiveUp(save Save) bool {
	const line = 256
	isWord := !h.hadSteps && h.writes <= 1 && save.SizeBefore <= line
	return h.isShellsOwn(h.opener()) && h.written && !isWord && !h.opener().movedOn && !h.hasItsOwnEnd(save)
}

func (h *history) gaveUp(save Save) bool {
	return h.mayGiveUp(save) && h.opener().status.failed() && !h.answered(h.opener(), save)
}

// hasHint reports what healthy jobs often show: a step that may only have said no, or one whose end was missed. It needs a second sign.
func (h *history) hasHint() bool {
	return h.saidNo || h.missed || h.presumed.Stumbled() || h.presumed.Missed || h.presumed.MissedSteps ||
		slices.ContainsFunc(h.programs, func(p *program) bool { return p.isFalse() || h.isMissedProducer(p) })
}

// jobFailed is such a sign.
func (h *history) jobFailed() bool {
	return !h.isJobLeft && h.job.Command.IsScript() && h.job.failed() && h.hasHint()
}

// scriptMayYetFail allows for a trap that cleans up first, unless the shell's output may be that of a lone command.
func (h *history) scriptMayYetFail(save Save) bool {
	runs := func(s Status) bool { return (s.State == Running || s.Provisional) && !s.AtPrompt }
	shell := h.opener()
	isCompound := h.writers > 1 || h.hadSteps && habits.ForksFirst.Of(shell.command.Executable)
	return !h.isJobLeft && !save.Synced &&
		(isCompound && h.mayGiveUp(save) && runs(shell.status) || h.job.Command.IsScript() && runs(h.job) && h.hasHint())
}
