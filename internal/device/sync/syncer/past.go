package syncer

import (
	"context"

	"vouch/internal/wire"
)

// Past reads a folder as it was.
func (s *Syncer) Past(ctx context.Context, request *wire.PastRequest) (*wire.PastReply, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.PastReply, error) { return s.link.Past(ctx, request) })
}

// Labels lists a folder's.
func (s *Syncer) Labels(ctx context.Context, request *wire.LabelsRequest) (*wire.Labels, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.Labels, error) { return s.link.Labels(ctx, request) })
}

// Label adds or removes one.
func (s *Syncer) Label(ctx context.Context, request *wire.LabelRequest) error {
	_, err := whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.Empty, error) { return s.link.Label(ctx, request) })
	return err
}
