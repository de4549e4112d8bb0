package wipe

import (
	"cmp"
	"math"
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

// gatherProofs goes on from the proofs that the order has. It returns them all, by folder.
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
	folders := tree.AllFolders(core)
	for _, f := range folders {
		if proofs[f.Id] != nil {
			continue
		}
		if proof := prove(core, f, ask); proof != nil {
			proofs[f.Id], order.Proofs = proof, append(order.Proofs, proof)
		}
	}
	changed, end := len(order.Proofs) > known, time.Now().Add(stint)
	for _, f := range folders {
		if proof := proofs[f.Id]; proof != nil && proof.ReadThrough != allRead {
			reread(core, f, proof, ask, end)
			changed = true
		}
	}
	if changed {
		servers.Remember(order)
	}
	return proofs
}

const (
	// stint is how long one attempt has blocks read. It then removes those files, so that a thief does not have them all until the last is read.
	stint   = time.Minute
	allRead = math.MaxUint64
)

// awaitsReading reports a file with bytes here, of which the servers' copies may have rotted unnoticed.
func awaitsReading(core Core, proof *wire.Proof, e tree.File) bool {
	return e.ID > proof.ReadThrough && core.Claimed(e) != nil && core.HasBytes(e)
}

// reread has the servers read more of a folder's blocks, and adds to its proof the files of those that have rotted.
func reread(core Core, f *tree.Folder, proof *wire.Proof, ask func(*wire.Claim) *wire.Proof, end time.Time) {
	for _, claim := range claims(core, f, func(e tree.File) bool { return awaitsReading(core, proof, e) }) {
		if time.Now().After(end) {
			return
		}
		for from := uint64(1); from != 0; {
			part := ask(&wire.Claim{Folder: f.Id, Revisions: claim.Revisions, RereadFrom: from})
			if part == nil {
				return
			}
			from = part.RereadNext
			addLacking(proof, part)
		}
		proof.ReadThrough = claim.Revisions[len(claim.Revisions)-1].File
	}
	proof.ReadThrough = allRead
}

// prove asks about a folder's position, and then about each file, since the servers may have a revision and lack its blocks.
func prove(core Core, f *tree.Folder, ask func(*wire.Claim) *wire.Proof) *wire.Proof {
	var position *wire.Cursor
	core.Locked(func() { position = cmp.Or(f.Cursor, f.Taking) })
	proof := ask(&wire.Claim{Folder: f.Id, Position: position})
	if proof == nil {
		return nil
	}
	for _, claim := range claims(core, f, func(tree.File) bool { return true }) {
		part := ask(claim)
		if part == nil {
			return nil
		}
		addLacking(proof, part)
	}
	return proof
}

// claims covers the picked files, in the order of their ids.
func claims(core Core, f *tree.Folder, picks func(tree.File) bool) (all []*wire.Claim) {
	room := 0
	core.Each(f, func(e tree.File) {
		if revision := core.Claimed(e); revision != nil && picks(e) {
			if room <= 0 {
				all, room = append(all, &wire.Claim{Folder: f.Id}), wire.MaxClaimed
			}
			last := all[len(all)-1]
			last.Revisions, room = append(last.Revisions, revision), room-max(1, wire.BlockCount(e.Saved.Content.GetSize()))
		}
	})
	return all
}

func addLacking(proof, part *wire.Proof) {
	for _, id := range part.Lacking {
		if at, has := slices.BinarySearch(proof.Lacking, id); !has {
			proof.Lacking = slices.Insert(proof.Lacking, at, id)
		}
	}
}
