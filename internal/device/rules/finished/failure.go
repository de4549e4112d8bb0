package finished

import (
	"slices"
	"strings"

	"vouch/internal/device/rules/habits"
)

// A failing exit is doubt. This file has the evidence that outweighs it.

// cannotRun is the lower of a shell's two codes for a command that it could not start.
const cannotRun = 126

// brokeOff reports a writer that failed, with nothing to show that it had finished the file.
func (h *history) brokeOff(p *program, save Save) bool {
	switch {
	case !p.status.failed(), p.movedOn, save.Journaled, h.isLog(p, save), h.answered(p, save):
		return false
	case !h.written && !save.Emptied && (save.SizeBefore > 0 || !p.command.has(habits.KeepsStumps)):
		return false // It only made sure that the file exists, as for a lock. rsync makes none but to fill it.
	case habits.IsGit.Of(p.command.tool()) && save.isGitMessage():
		return false // It fails because the message was left empty.
	case p.command.has(habits.Compiles) && strings.HasSuffix(save.Name, ".d"):
		return false // It lists what a source depends on, whatever errors that has.
	case h.isShellsOwn(p), p.isSubshell() && !h.midLine && p.status.Code < cannotRun && (h.written || !save.shrank()):
		last := h.lastStep(p)
		return last != nil && last.status.Code == p.status.Code
	}
	return true
}

// leftStump goes by the time that rsync gives a partial file, since its exit code may come late or never.
func (p *program) leftStump(save Save) bool {
	return p.command.has(habits.KeepsStumps) && save.Backdated && !p.movedOn && (!p.status.isFinal() || !p.status.succeeded())
}

// isLog reports a file that is meant to end where its program fails. Where a program's standard error
// cannot be seen, it shows as a second descriptor of the file.
func (h *history) isLog(p *program, save Save) bool {
	isBuilds := slices.ContainsFunc(h.ancestors(p), func(job *program) bool { return job.command.builds() })
	return h.takesErrors || (isBuilds || save.isNamedLog()) && !h.midLine || h.errorsHidden && !h.mapped && h.closedTwice(p)
}

func (s Save) isNamedLog() bool { return strings.HasSuffix(s.Name, ".log") }

func (s Save) isGitMessage() bool { return strings.HasSuffix(s.Name, "_EDITMSG") }

func (h *history) closedTwice(p *program) bool {
	if p.firstWrite != 0 {
		return p.closes-p.closesBefore > 1
	}
	return p.closes > 1 && h.written && p != h.opener() || p.closes > 2
}

// isShellsOwn reports a shell that redirected a command of its own, and went on.
func (h *history) isShellsOwn(p *program) bool {
	return p == h.opener() && p.atClose.State == Running && (p.command.IsShell() || p.command == Command{} && p.closes > 1)
}

// answered reports an exit code that is the result of finished work: the program's own, or passed on from its last child.
func (h *history) answered(p *program, save Save) bool {
	code := p.status.Code
	for range h.programs {
		if h.isAnswer(p, code, save) {
			return true
		}
		if p = h.lastStep(p); p == nil || p.status.Code != code && p.status.State != Unknown {
			break
		}
	}
	return false
}

func (h *history) isAnswer(p *program, code int, save Save) bool {
	return p.command.answers(code) && (h.written || !save.shrank() || !p.command.answersInWords())
}

// lastStep returns the child that was the last to let go of the file, unless the program wrote afterwards.
func (h *history) lastStep(p *program) (last *program) {
	for _, child := range h.programs {
		if child != p && child.parent == p.id && !child.feeds && child.closed > p.lastWrite && (last == nil || child.closed > last.closed) {
			last = child
		}
	}
	return last
}

func (p *program) isSubshell() bool { return p.forked && p.command.IsShell() }

// cutInput reports a feeder whose failure was the end of the writer's input.
func (h *history) cutInput(p *program, save Save) bool {
	// A subshell's last test may only have been false. A command that ended too soon to be seen looks the same.
	isFalse := p.status.Code == 1 && p.isSubshell()
	isLog := p.mergesErrors || save.isNamedLog() && !h.midLine
	isAnswer := (isFalse || h.isAnswer(p, p.status.Code, save)) && !p.status.FailedStep
	return p.endedInput && (p.status.failed() && !isAnswer || p.status.BrokenStep) && !isLog && !h.stopsReading
}
