package syncer

import (
	"context"

	"vouch/internal/wire"
)

// Brake asks about this device's brake in a folder, or releases it.
func (s *Syncer) Brake(ctx context.Context, request *wire.BrakeRequest) (*wire.BrakeReply, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.BrakeReply, error) {
		return s.link.Brake(ctx, request)
	})
}
