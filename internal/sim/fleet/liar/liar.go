// Package liar plays bad_sources.
package liar

import (
	"bytes"
	"sync/atomic"

	"vouch/internal/wire"
)

// Liar counts the events in force, and the pieces that it has spoilt.
type Liar struct {
	Events atomic.Int32
	Spoilt atomic.Int64
}

// Giving flips a bit in what a neighbour is about to be sent.
func (l *Liar) Giving(pieces *wire.SitePieces) {
	if len(pieces.All) > 0 && l.Events.Load() > 0 {
		wrong := &wire.Part{Data: bytes.Clone(pieces.All[0].Data), Proof: pieces.All[0].Proof}
		wrong.Data[len(wrong.Data)/2] ^= 1
		pieces.All[0] = wrong
		l.Spoilt.Add(1)
	}
}
