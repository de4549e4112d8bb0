package locks

import (
	"slices"

	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Another device's lock hides a file's write permission. Programs copy that mode to their saves, and it must not become the file's own.

const (
	writeBits = 0o222
	maxMasked = 16384
	maxSeers  = 64
)

// Shown hears of each open that could read, and of each look at a masked mode. e may be no entry.
func (g *Guard) Shown(program *seen.Program, e tree.File) {
	if e.Entry == nil || g.Table(e.Folder).Len() == 0 || g.Against(e) == nil {
		return
	}
	seers, _ := g.masked.Peek(e.Key)
	for _, seer := range program.Informed() {
		seers = append(slices.DeleteFunc(seers, func(old seen.Runner) bool { return old == seer }), seer)
	}
	g.masked.Add(e.Key, seers[max(0, len(seers)-maxSeers):])
}

// ModeBy returns the mode that a program means by a chmod. Only a save is a reason to give a file back the mode that it had.
func (g *Guard) ModeBy(p seen.Process, programOf func(seen.Process) *seen.Program, e tree.File, mode uint32) uint32 {
	if !g.masked.Contains(e.Key) || mode&writeBits != 0 || e.GetDraft() == nil && e.GetSaved().GetForeign() {
		return mode
	}
	return g.unmasked(programOf(p), e, mode)
}

// unmasked takes a program whose job saw the mode masked to give back only what it saw.
func (g *Guard) unmasked(program *seen.Program, e tree.File, mode uint32) uint32 {
	seers, _ := g.masked.Peek(e.Key)
	saw := func(r seen.Runner) bool { return slices.Contains(seers, r) }
	if own := e.GetSaved().GetAttributes().GetMode(); mode == own&^writeBits && slices.ContainsFunc(program.Work(nil).Line, saw) {
		return own
	}
	return mode
}

// Unmask is ModeBy for the attributes of a save by a program, which may be nil.
func (g *Guard) Unmask(program *seen.Program, e tree.File, next *wire.Attributes) *wire.Attributes {
	if program != nil && next != nil && g.masked.Contains(e.Key) {
		next = next.CloneVT()
		next.Mode = g.unmasked(program, e, next.Mode)
		g.core.ShowLock(e.Key)
	}
	return next
}
