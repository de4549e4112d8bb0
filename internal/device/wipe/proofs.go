package wipe

import (
	"cmp"
	"slices"
	"time"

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
	var claims []*wire.Claim
	for _, f := range tree.AllFolders(core) {
		if proofs[f.Id] != nil {
			continue
		}
		if proof, asked := prove(core, f, ask); proof != nil {
			proofs[f.Id], order.Proofs, claims = proof, append(order.Proofs, proof), append(claims, asked...)
		}
	}
	if len(order.Proofs) > known {
		servers.Remember(order)
		reread(claims, proofs, ask)
		servers.Remember(order)
	}
	return proofs
}

// rereadPatience bounds reread, since a thief has the files meanwhile.
const rereadPatience = time.Minute

// reread has the servers read the blocks that they list, and adds to the proofs the files of those that have rotted.
func reread(claims []*wire.Claim, proofs map[uint64]*wire.Proof, ask func(*wire.Claim) *wire.Proof) {
	began := time.Now()
	for _, claim := range claims {
		proof := proofs[claim.Folder]
		for from := uint64(1); from != 0 && time.Since(began) < rereadPatience; {
			part := ask(&wire.Claim{Folder: claim.Folder, Revisions: claim.Revisions, RereadFrom: from})
			proof.Lacking, from = append(proof.Lacking, part.GetLacking()...), part.GetRereadNext()
		}
	}
	for _, proof := range proofs {
		slices.Sort(proof.Lacking)
		proof.Lacking = slices.Compact(proof.Lacking)
	}
}

// prove asks about a folder's position, and then about each file, since the servers may have a revision and lack its blocks.
func prove(core Core, f *tree.Folder, ask func(*wire.Claim) *wire.Proof) (*wire.Proof, []*wire.Claim) {
	var position *wire.Cursor
	core.Locked(func() { position = cmp.Or(f.Cursor, f.Taking) })
	proof := ask(&wire.Claim{Folder: f.Id, Position: position})
	if proof == nil {
		return nil, nil
	}
	var claims []*wire.Claim
	room := 0
	core.Each(f, func(e tree.File) {
		if revision := core.Claimed(e); revision != nil {
			if room <= 0 {
				claims, room = append(claims, &wire.Claim{Folder: f.Id}), wire.MaxClaimed
			}
			last := claims[len(claims)-1]
			last.Revisions, room = append(last.Revisions, revision), room-max(1, wire.BlockCount(e.Saved.Content.GetSize()))
		}
	})
	for _, claim := range claims {
		part := ask(claim)
		if part == nil {
			return nil, nil
		}
		proof.Lacking = append(proof.Lacking, part.Lacking...)
	}
	slices.Sort(proof.Lacking)
	return proof, claims
}
