package folder

import (
	"bytes"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A revision that an order drops leaves its memo for the usual time. That tells it from one that a rollback has lost.

func (v view) prove(claim *wire.Claim) *wire.Proof {
	proof := &wire.Proof{Folder: v.id, Standing: v.standingOf(claim.Position)}
	listed := map[string]bool{}
	for _, claimed := range claim.Revisions {
		if retained, is := v.accountsFor(claimed); !is {
			proof.Lacking = append(proof.Lacking, claimed.File)
		} else if retained != nil && !listed[string(claimed.Id)] {
			proof.Retained, listed[string(claimed.Id)] = append(proof.Retained, &wire.Revision{File: claimed.File, Content: retained}), true
		}
	}
	return proof
}

func (v view) standingOf(position *wire.Cursor) wire.Proof_Standing {
	state := v.state()
	switch memo := v.memo(position.GetRevision()); {
	case position == nil:
		return wire.Proof_FORGOTTEN
	case v.continues(state, position), position.Seq < state.Expired.Seq && (memo.GetSeq() == position.Seq || memo == nil && v.isFirstPurge(position.Revision)):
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
func (v view) accountsFor(claimed *wire.Revision) (retained *wire.Content, _ bool) {
	if kv.Get(v, v.purgeKey(claimed.File)) != nil {
		return nil, true
	}
	memo := v.memo(v.memo(claimed.Id).GetRevision())
	if memo == nil || memo.Dropped {
		return nil, memo != nil
	}
	retained = v.entry(memo.Seq).Revision.Content
	return retained, bytes.Equal(claimed.ContentId, wire.Claimed(0, nil, retained).ContentId)
}
