package folder

import (
	"bytes"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A revision that an order drops leaves its memo for the usual time. That tells it from one that a rollback has lost.

func (v view) prove(claim *wire.Claim) *wire.Proof {
	proof := &wire.Proof{Folder: v.id, Standing: v.standingOf(claim.Position)}
	for _, claimed := range claim.Revisions {
		if !v.accountsFor(claimed) {
			proof.Lacking = append(proof.Lacking, claimed.File)
		}
	}
	return proof
}

func (v view) standingOf(position *wire.Cursor) wire.Proof_Standing {
	state := v.state()
	switch memo := v.memo(position.GetRevision()); {
	case position == nil:
		return wire.Proof_FORGOTTEN
	case v.continues(state, position), position.Seq < state.Expired.Seq && memo.GetSeq() == position.Seq:
		return wire.Proof_SHARED
	case position.Seq < state.Expired.Seq && memo == nil && v.mayHaveForgotten(position.TimeNs):
		return wire.Proof_FORGOTTEN
	}
	return wire.Proof_LOST
}

// mayHaveForgotten is false for a revision that is later than a date which has yet to ripen, since all that has expired is earlier.
func (v view) mayHaveForgotten(timeNs int64) bool {
	return timeNs == 0 || shardState(v).Horizon > 0 && !exists(v, kv.Table(dateTag), dateKey(timeNs))
}

// accountsFor compares the content too: a move that was sent again after a restore lands on whatever the folder has.
func (v view) accountsFor(claimed *wire.Revision) bool {
	if kv.Get(v, v.purgeKey(claimed.File)) != nil {
		return true
	}
	memo := v.memo(v.memo(claimed.Id).GetRevision())
	return memo != nil && (memo.Dropped || bytes.Equal(claimed.ContentId, wire.Claimed(0, nil, v.entry(memo.Seq).Revision.Content).ContentId))
}
