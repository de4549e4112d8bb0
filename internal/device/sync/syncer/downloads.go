package syncer

import (
	"context"

	"vouch/internal/wire"
)

// TellDownloads has the servers record some.
func (s *Syncer) TellDownloads(ctx context.Context, told *wire.Downloads) error {
	_, err := whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.Empty, error) { return s.link.TellDownloads(ctx, told) })
	return err
}

// AnnounceDownloads has the gateway keep some until they are told.
func (s *Syncer) AnnounceDownloads(ctx context.Context, some *wire.Downloads) error {
	_, err := whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.Empty, error) { return s.link.AnnounceDownloads(ctx, some) })
	return err
}
