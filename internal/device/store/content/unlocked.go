package content

import (
	"context"
	"errors"

	"vouch/internal/wire"
)

// No version's lock is held across the network. The core takes those locks under its own, which
// the connection needs in order to deliver a block. So an operation that meets a missing block
// under a lock gives up, the block is fetched, and the operation starts over with it in hand.

var errFetchFirst = errors.New("a block must be fetched first")

// supplies is what has been fetched for one operation, and what it needs next.
type supplies struct {
	blocks map[wire.Hash][]byte // The disk may not have taken them.
	from   *Version             // Retained.
	block  int
}

type suppliesKey struct{}

// fetchingUnlocked runs an operation that takes v.mu, and that can be repeated.
func (v *Version) fetchingUnlocked(ctx context.Context, operation func(context.Context) error) error {
	if !v.state.GetOverlay() || ctx.Value(suppliesKey{}) != nil {
		return operation(ctx)
	}
	s := new(supplies)
	for locked := context.WithValue(ctx, suppliesKey{}, s); ; {
		if err := operation(locked); !errors.Is(err, errFetchFirst) {
			return err
		}
		good, err := s.from.repair(ctx, s.block)
		if s.from.Close(); err != nil {
			return err
		}
		if s.blocks == nil {
			s.blocks = map[wire.Hash][]byte{}
		}
		s.blocks[s.from.content.BlockHash(s.block)] = good
	}
}

func (s *supplies) take(v *Version, block int) ([]byte, error) {
	if good, ok := s.blocks[v.content.BlockHash(block)]; ok {
		return good, nil
	}
	s.from, s.block = v.Retain(), block
	return nil, errFetchFirst
}
