// Package holdings tells a device whether the servers hold what it is about to drop.
package holdings

import (
	"context"
	"maps"
	"slices"

	"vouch/internal/blocks/layers"
	"vouch/internal/gateway/window"
	"vouch/internal/meta/metaclient"
	"vouch/internal/wire"
)

// Lacking returns those of a request's blocks that the servers cannot find, or cannot read if it asks for that.
func Lacking(ctx context.Context, blocks *layers.Client, rereads *window.Window[uint64], request *wire.HeadsRequest) ([]wire.Hash, error) {
	find := inTurn(rereads, blocks.Sound)
	if !request.Reread {
		find = func(ctx context.Context, folder uint64, hashes []wire.Hash) ([]wire.Hash, error) {
			return blocks.Present(ctx, folder, 0, hashes)
		}
	}
	return blocks.Missing(ctx, request.Folders[0], wire.SplitHashes(request.Blocks), find)
}

type probe func(ctx context.Context, folder uint64, hashes []wire.Hash) (missing []wire.Hash, _ error)

func inTurn(rereads *window.Window[uint64], read probe) probe {
	return func(ctx context.Context, folder uint64, hashes []wire.Hash) ([]wire.Hash, error) {
		place, err := rereads.Take(ctx, folder, window.Work{Bytes: min(len(hashes)*wire.BlockSize, wire.MaxRereadBytes)})
		if err != nil {
			return nil, err
		}
		defer place.Leave()
		return read(ctx, folder, hashes)
	}
}

// usersOf returns the files that have each block which a claim asks about, and Proof.RereadNext.
func usersOf(retained []*wire.Revision, rereadFrom uint64) (users map[wire.Hash][]uint64, next uint64) {
	users, room := map[wire.Hash][]uint64{}, wire.MaxRereadBytes
	for _, revision := range retained {
		for block, hash := range wire.SplitHashes(revision.Content.GetHashes()) {
			if next++; next < rereadFrom {
				continue
			} else if room -= revision.Content.BlockLength(block); rereadFrom != 0 && room < 0 {
				return users, next
			}
			users[hash] = append(users[hash], revision.File)
		}
	}
	return users, 0
}

// Prove adds to a shard's proof the files whose blocks are missing. The claim names no block itself, so it cannot be used to guess at contents.
func Prove(ctx context.Context, meta *metaclient.Client, blocks *layers.Client, rereads *window.Window[uint64], claim *wire.Claim) ([]*wire.Proof, error) {
	find := probe(blocks.Gone)
	if claim.RereadFrom != 0 {
		find = inTurn(rereads, blocks.Rotten)
	}
	proofs, err := meta.Prove(ctx, claim)
	for _, proof := range proofs {
		users, next := usersOf(proof.Retained, claim.RereadFrom)
		missing, err := blocks.Missing(ctx, claim.Folder, slices.Collect(maps.Keys(users)), find)
		if err != nil {
			return nil, err
		}
		for _, hash := range missing {
			proof.Lacking = append(proof.Lacking, users[hash]...)
		}
		slices.Sort(proof.Lacking)
		proof.Lacking, proof.Retained, proof.RereadNext = slices.Compact(proof.Lacking), nil, next
	}
	return proofs, err
}
