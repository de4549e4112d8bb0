package locks

import (
	"io/fs"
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

// Mask returns the mode that a locked file shows, so that an editor opens it read-only before any work is done.
func (g *Guard) Mask(k tree.Key, mode fs.FileMode) fs.FileMode {
	if _, isKnown := g.masked.Get(k); !isKnown {
		g.masked.Add(k, nil)
	}
	return mode &^ writeBits
}

// Opened hears of each open that could read. e may be no entry.
func (g *Guard) Opened(p seen.Process, e tree.File) {
	if openers, isMasked := g.masked.Peek(e.Key); isMasked && g.Against(e) != nil && !slices.Contains(openers, p) {
		g.masked.Add(e.Key, append(openers[max(0, len(openers)+1-maxOpeners):], p))
	}
}

// ModeBy returns the mode that a process means for a file. One that opened it while it was masked only gives back what it saw.
func (g *Guard) ModeBy(p seen.Process, e tree.File, mode uint32) uint32 {
	if openers, _ := g.masked.Peek(e.Key); slices.Contains(openers, p) {
		return g.Unmask(e, &wire.Attributes{Mode: mode}).Mode
	}
	return mode
}

// Unmask returns the attributes for a file's next save.
func (g *Guard) Unmask(e tree.File, next *wire.Attributes) *wire.Attributes {
	if own := e.Saved.GetAttributes().GetMode(); own&writeBits != 0 && next != nil && next.Mode == own&^writeBits && g.masked.Contains(e.Key) {
		next = next.CloneVT()
		next.Mode = own
		g.core.ShowLock(e.Key)
	}
	return next
}
