package metaclient

import (
	"context"
	"math"

	"vouch/internal/wire"
)

// Prove returns a claim's proof, or none from a shard of the sixth release.
func (c *Client) Prove(ctx context.Context, claim *wire.Claim) ([]*wire.Proof, error) {
	reply, err := c.History(ctx, &wire.HistoryRequest{Folder: claim.Folder, AfterSeq: math.MaxInt64, Claim: claim})
	if reply.GetProof() == nil {
		return nil, err
	}
	return []*wire.Proof{reply.Proof}, err
}
