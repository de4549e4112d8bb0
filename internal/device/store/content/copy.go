package content

import (
	"context"
	"errors"

	"vouch/internal/wire"
)

// ErrNoFetch is what Config.Fetch says under a NoFetchKey.
var ErrNoFetch = errors.New("the block is not on this device")

// DraftOf returns a draft with some content that the servers have, or nil if that cannot be had.
func (s *Store) DraftOf(ctx context.Context, name Name, content *wire.Content) *Draft {
	draft, err := s.Create(name)
	if err != nil {
		return nil
	}
	for block := range blockCount(content) {
		if data, _, err := s.fetch(ctx, name, content, block); err != nil || draft.WriteAt(ctx, data, blockStart(block)) != nil {
			draft.Discard()
			return nil
		}
	}
	return draft
}
