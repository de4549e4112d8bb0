package finished

import (
	"slices"
	"time"

	"vouch/internal/device/habits"
)

// A picture that its format proves whole, and a placeholder, are spared most of the wait for their program.
// Whatever that wait would have held is then marked, so only a save that Aftermath can follow is spared.

// Unfilled is the reason to mark a placeholder.
const Unfilled = "it left while it was empty, and the program that began to fill it did not finish"

// looksWell reports a file's only program, in plain sight, that has given no sign of stopping. One that is ending takes its handlers down first.
func (h *history) looksWell(p *program, save Save) bool {
	return len(h.programs) == 1 && !p.failed && !h.errorsHidden && p.command.lingers() == 0 && !p.command.IsShell() &&
		(p.catches|p.atClose.Catches)&^p.status.Catches == 0 && !h.hasItsOwnEnd(save)
}

// isProven leaves out a file that had its end before all the rest.
func (h *history) isProven(save Save) bool {
	return save.ProvesWhole && !h.mapped && !h.resized && h.taken >= uint64(save.Size)
}

// isClaim reports a new file that one program has made, and put nothing in.
func (h *history) isClaim(save Save) bool {
	return !h.written && save.SizeBefore == 0 && len(h.programs) == 1
}

// WasLeftEmpty reports such a file whose program has gone on from it. A shell or a copier may yet fill one, as may whoever started a program that has ended.
func (h *history) WasLeftEmpty() bool {
	p := h.opener()
	goesOn := p.status.State == Running && (!p.mayBeEnding() || habits.ClaimsNames.Of(p.command.Executable))
	return h.isClaim(Save{}) && goesOn && !p.movedOn && h.looksWell(p, Save{}) && p.command != Command{} && !habits.BringsTrees.Of(p.command.Name)
}

// Skipped notes a write that begins past the file's end.
func (h *history) Skipped() { h.resized = true }

// wouldStillWait reports whether a save that was not spared would be undecided, so long after its release.
func (h *history) wouldStillWait(save Save, waited time.Duration) bool {
	save.Waited = waited
	return slices.ContainsFunc(h.programs, func(p *program) bool { return h.isAwaited(p, save) })
}
