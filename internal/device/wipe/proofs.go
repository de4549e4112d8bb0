package wipe

import (
	"cmp"
	"slices"

	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Servers is how a wipe learns what is safe elsewhere.
type Servers struct {
	// Prove returns nil if they give no proof, and reports whether they could be reached.
	Prove func(*wire.Claim) (_ *wire.Proof, reached bool)
	// Remember stores an order with its proofs, so that the wipe can go on offline.
	Remember func(*wire.Wipe)
}

// gatherProofs asks about each folder of which the order has none. It returns them all, by folder.
func gatherProofs(core Core, servers Servers, order *wire.Wipe) map[uint64]*wire.Proof {
	proofs, known, reached := map[uint64]*wire.Proof{}, len(order.Proofs), true
	for _, proof := range order.Proofs {
		proofs[proof.Folder] = proof
	}
	ask := func(claim *wire.Claim) (proof *wire.Proof) {
		if reached {
			proof, reached = servers.Prove(claim)
		}
		return proof
	}
	for _, f := range tree.AllFolders(core) {
		if proofs[f.Id] != nil {
			continue
		}
		if proof := prove(core, f, order.Restored, ask); proof != nil {
			proofs[f.Id], order.Proofs = proof, append(order.Proofs, proof)
		}
	}
	if len(order.Proofs) > known {
		servers.Remember(order)
	}
	return proofs
}

// prove asks about a folder's position, which covers all its files. Failing that, it asks about each.
func prove(core Core, f *tree.Folder, restored uint64, ask func(*wire.Claim) *wire.Proof) *wire.Proof {
	var position *wire.Cursor
	var follows bool
	core.Locked(func() { position, follows = cmp.Or(f.Cursor, f.Taking), core.Follows(f, restored) })
	proof := ask(&wire.Claim{Folder: f.Id, Position: position})
	if proof == nil || proof.Standing == wire.Proof_SHARED && follows {
		return proof
	}
	var claimed []*wire.Revision
	core.Each(f, func(e tree.File) {
		if revision := core.Claimed(e); revision != nil {
			claimed = append(claimed, revision)
		}
	})
	for revisions := range slices.Chunk(claimed, wire.MaxClaimed) {
		part := ask(&wire.Claim{Folder: f.Id, Revisions: revisions})
		if part == nil {
			return nil
		}
		proof.Lacking = append(proof.Lacking, part.Lacking...)
	}
	slices.Sort(proof.Lacking)
	return proof
}
