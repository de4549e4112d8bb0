// Package splicer joins the splices that devices send, and finds those that they ask for.
package splicer

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blockcodec"
	"vouch/internal/blocks/blockclient"
	"vouch/internal/rpc"
	"vouch/internal/splice"
	"vouch/internal/wire"
)

// Blocks is what one device may read.
type Blocks struct {
	MayRead func(folder uint64) error
	Fetch   func(ctx context.Context, folder uint64, hash wire.Hash) (*wire.Block, error)
}

// read asks for the permission first, so that no answer tells what another folder has. It asks again, since that may have ended meanwhile.
func (b Blocks) read(ctx context.Context, folder uint64, hash wire.Hash) ([]byte, error) {
	if err := b.MayRead(folder); err != nil {
		return nil, err
	}
	block, err := b.Fetch(ctx, folder, hash)
	if rpc.CodeOf(err) == rpc.Unavailable { // A device would try that again, though it can do without.
		err = rpc.Errorf(rpc.NotFound, "block %s cannot be read now", hash)
	}
	if err = cmp.Or(b.MayRead(folder), err); err != nil {
		return nil, err
	}
	return blockcodec.Unwrap(block)
}

// Join returns the request that puts the whole block, which is yet to be checked against its hash, or nil for no splice.
// It also returns the block of the same folder that it is a patch to, if any.
func (b Blocks) Join(ctx context.Context, request *wire.PutSpliceRequest) (_ *wire.PutBlockRequest, base blockclient.Block, _ error) {
	if request.Splice == nil {
		return nil, base, nil
	}
	patched := splice.Patched(request.Splice)
	data, err := splice.Join(request.Splice, func(source *wire.SpliceSource) ([]byte, error) {
		folder := cmp.Or(source.Folder, request.Folder)
		data, err := b.read(ctx, folder, wire.Hash(source.Hash))
		if source == patched && folder == request.Folder {
			base = blockclient.Block{Hash: wire.Hash(source.Hash), Data: data}
		}
		return data, err
	})
	if errors.Is(err, splice.ErrMalformed) {
		return nil, base, rpc.Errorf(rpc.Invalid, "%v", err)
	} else if err != nil {
		return nil, base, err
	}
	block := blockcodec.Encode(wire.Hash(request.Splice.Hash), data)
	return &wire.PutBlockRequest{Folder: request.Folder, Blocks: []*wire.Block{block}, Upload: request.Upload, Index: request.Index}, base, nil
}

// Find returns a splice with no stretches if the sources have too little of the block.
func (b Blocks) Find(ctx context.Context, request *wire.GetSpliceRequest) (*wire.Splice, error) {
	if len(request.Hash) != wire.HashSize || len(request.Sources)%wire.HashSize != 0 || len(request.Sources) > splice.MaxBlocks*wire.HashSize {
		return nil, rpc.Errorf(rpc.Invalid, "want a hash of %d bytes, and at most %d more for its sources", wire.HashSize, splice.MaxBlocks)
	}
	hashes := append(wire.SplitHashes(request.Sources), wire.Hash(request.Hash))
	blocks, last := make([][]byte, len(hashes)), len(hashes)-1
	var reads errgroup.Group
	for i, hash := range hashes {
		reads.Go(func() (err error) {
			blocks[i], err = b.read(ctx, request.Folder, hash)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	origins := make([]splice.Origin, last)
	for i := range origins {
		origins[i] = splice.Origin{ReaderAt: bytes.NewReader(blocks[i]), Content: &wire.Content{Size: uint64(len(blocks[i])), Hashes: hashes[i][:]}}
	}
	return cmp.Or(splice.NewFinder(origins...).Find(0, hashes[last], blocks[last]), new(wire.Splice)), nil
}
