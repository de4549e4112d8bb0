package syncer

import (
	"context"

	"vouch/internal/wire"
)

// WebLinks adds, removes or lists the links of the device and its person.
func (s *Syncer) WebLinks(ctx context.Context, request *wire.LinkRequest) (*wire.Links, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.Links, error) { return s.link.WebLinks(ctx, request) })
}
