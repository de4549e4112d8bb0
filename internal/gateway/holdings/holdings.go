// Package holdings tells a device whether the servers hold what it is about to drop.
package holdings

import (
	"context"
	"maps"
	"slices"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/gateway/window"
	"vouch/internal/meta/metaclient"
	"vouch/internal/wire"
)

// Lacking returns those of a request's blocks that the servers cannot find, or cannot read if it asks for that.
func Lacking(ctx context.Context, blocks *blockclient.Client, rereads *window.Window[uint64], request *wire.HeadsRequest) ([]wire.Hash, error) {
	folder, hashes := request.Folders[0], wire.SplitHashes(request.Blocks)
	if !request.Reread {
		return blocks.Present(ctx, folder, 0, hashes)
	}
	place, err := rereads.Take(ctx, folder, window.Work{Bytes: min(len(hashes)*wire.BlockSize, wire.MaxRereadBytes)})
	if err != nil {
		return nil, err
	}
	defer place.Leave()
	return blocks.Sound(ctx, folder, hashes)
}

// Prove adds to a shard's proof the files whose blocks are missing. The claim names no block itself, so it cannot be used to guess at contents.
func Prove(ctx context.Context, meta *metaclient.Client, blocks *blockclient.Client, claim *wire.Claim) ([]*wire.Proof, error) {
	proofs, err := meta.Prove(ctx, claim)
	for _, proof := range proofs {
		users := map[wire.Hash][]uint64{}
		for _, revision := range proof.Retained {
			for _, hash := range wire.SplitHashes(revision.Content.GetHashes()) {
				users[hash] = append(users[hash], revision.File)
			}
		}
		missing, err := blocks.Gone(ctx, claim.Folder, slices.Collect(maps.Keys(users)))
		if err != nil {
			return nil, err
		}
		for _, hash := range missing {
			proof.Lacking = append(proof.Lacking, users[hash]...)
		}
		slices.Sort(proof.Lacking)
		proof.Lacking, proof.Retained = slices.Compact(proof.Lacking), nil
	}
	return proofs, err
}
