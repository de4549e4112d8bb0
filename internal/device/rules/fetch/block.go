package fetch

import (
	"context"

	"vouch/internal/blockcodec"
	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

// Get asks the servers for a block as it travels.
type Get func(context.Context, *wire.GetBlockRequest) (*wire.Block, error)

// Block returns a block's bytes, for the caller to check against the hash. If the request names
// a base, they may come as a patch to it. readBase returns nil for one that it cannot read.
func Block(ctx context.Context, get Get, request *wire.GetBlockRequest, readBase func(wire.Hash) []byte) ([]byte, error) {
	block, err := get(ctx, request)
	if err == nil && block.Patch != nil && request.Base != nil {
		if data, err := blockcodec.Decode(block, readBase(wire.Hash(request.Base))); err == nil {
			return data, nil
		}
		request.Base = nil // The base has rotted here.
		block, err = get(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	return blockcodec.Unwrap(block)
}

// LikelyBase returns the block of have that one of want was probably edited from, or nil.
// A wrong guess costs the servers a second read.
func LikelyBase(have, want *wire.Content, hash wire.Hash) []byte {
	i, blocks := entry.IndexOfBlock(want, hash), wire.BlockCount(want.GetSize())
	if i < 0 || i >= wire.BlockCount(have.GetSize()) || want.BlockLength(i) <= wire.MaxSmallBytes ||
		blocks > 1 && len(entry.ChangedBlocks(have, want)) == blocks && !IsPaged(have, want) {
		return nil
	}
	base := have.BlockHash(i)
	return base[:]
}

// IsPaged reports sizes such as a database's or a disk image's, of which every block may change and few bytes.
func IsPaged(have, want *wire.Content) bool {
	const sector = 512
	return have.GetSize()%sector == 0 && want.GetSize()%sector == 0
}
