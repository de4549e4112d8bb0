package locks

import (
	"slices"

	"vouch/internal/device/seen"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Another device's lock hides a file's write permission. Programs copy that mode to their saves, and it must not become the file's own.

const (
	writeBits  = 0o222
	maxMasked  = 16384
	maxOpeners = 16
)

// Opened hears of each open that could read. e may be no entry.
func (g *Guard) Opened(p seen.Process, e tree.File) {
	if e.Entry == nil || g.Table(e.Folder).Len() == 0 || g.Against(e) == nil {
		return
	}
	if openers, _ := g.masked.Peek(e.Key); !slices.Contains(openers, p) {
		g.masked.Add(e.Key, append(openers[max(0, len(openers)+1-maxOpeners):], p))
	}
}

// ModeBy returns the mode that a process means for a file. One that opened it while it was masked only gives back what it saw.
func (g *Guard) ModeBy(p seen.Process, e tree.File, mode uint32) uint32 {
	openers, _ := g.masked.Peek(e.Key)
	if own := e.GetSaved().GetAttributes().GetMode(); mode == own&^writeBits && slices.Contains(openers, p) {
		return own
	}
	return mode
}

// Unmask is ModeBy for the attributes of a save by a program, which may be nil.
func (g *Guard) Unmask(program *seen.Program, e tree.File, next *wire.Attributes) *wire.Attributes {
	if next != nil && g.masked.Contains(e.Key) {
		next = next.CloneVT()
		next.Mode = g.ModeBy(program.Lineage().First(), e, next.Mode)
		g.core.ShowLock(e.Key)
	}
	return next
}
