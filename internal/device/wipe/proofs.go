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
		if proof := prove(core, f, ask); proof != nil {
			proofs[f.Id], order.Proofs = proof, append(order.Proofs, proof)
		}
	}
	if len(order.Proofs) > known {
		servers.Remember(order)
	}
	return proofs
}

// prove asks about a folder's position, and then about each file, since the servers may have a revision and lack its blocks.
func prove(core Core, f *tree.Folder, ask func(*wire.Claim) *wire.Proof) *wire.Proof {
	var position *wire.Cursor
	core.Locked(func() { position = cmp.Or(f.Cursor, f.Taking) })
	proof := ask(&wire.Claim{Folder: f.Id, Position: position})
	if proof == nil {
		return nil
	}
	var claims [][]*wire.Revision
	room := 0
	core.Each(f, func(e tree.File) {
		if revision := core.Claimed(e); revision != nil {
			if room <= 0 {
				claims, room = append(claims, nil), wire.MaxClaimed
			}
			last := len(claims) - 1
			claims[last], room = append(claims[last], revision), room-max(1, wire.BlockCount(e.Saved.Content.GetSize()))
		}
	})
	for _, revisions := range claims {
		part := ask(&wire.Claim{Folder: f.Id, Revisions: revisions})
		if part == nil {
			return nil
		}
		proof.Lacking = append(proof.Lacking, part.Lacking...)
	}
	slices.Sort(proof.Lacking)
	return proof
}
