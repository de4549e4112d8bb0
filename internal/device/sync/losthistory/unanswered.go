package losthistory

import (
	"context"
	"slices"
	"time"

	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// answerPatience is how long a snapshot's deletions wait for placeMoves.
const answerPatience = 5 * time.Second

// placeMoves finds the moves of directories that the servers took in the stretch of the log which they no longer keep.
// The answer was lost, so each would pass for one that the snapshot's deletions had not seen. The core is not locked.
func (c *Crossing) placeMoves() {
	var moves []tree.Op
	expired := c.first.Expired.GetSeq()
	c.core.Locked(func() {
		for o := range c.core.Queue(c.Folder, 0) {
			if o.Op.Verb == wire.Op_MOVE && o.Op.Kind == wire.Kind_DIRECTORY && expired > c.from && !c.core.IsHeld(c.Folder) {
				moves = append(moves, o)
			}
		}
	})
	ctx, cancel := context.WithTimeout(c.core.Context(), answerPatience)
	defer cancel()
	_ = c.core.Until(ctx, func() bool { // One that is still unanswered keeps its files, which is the safe side.
		return !slices.ContainsFunc(moves, func(o tree.Op) bool { return o.Outcome == nil && o.State != outbox.Gone })
	})
	tree.InChunks(c.core, moves, func(o tree.Op) {
		if o.Outcome != nil && o.Outcome.Seq <= expired {
			c.core.NoteLogged(o)
		}
	})
}
