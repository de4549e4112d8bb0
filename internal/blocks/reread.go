package blocks

import (
	"context"
	"time"

	"vouch/internal/blocks/pack"
	"vouch/internal/clock"
)

// reread tries ever less eagerly, since a bad sector is slow to fail and never passes.
func (s *Server) reread(ctx context.Context, store *pack.Store) {
	const longest = 10 * time.Minute
	for pause := time.Second; clock.Sleep(ctx, pause); pause = min(pause+pause/8, longest) {
		if err := store.Reread(ctx); err != nil && ctx.Err() == nil {
			s.cfg.Logger.Warn("cannot read a pack again", "error", err)
		}
	}
}
