package metaclient

import (
	"context"

	"vouch/internal/wire"
)

// Decisions reads a page of the log of them.
func (c *Client) Decisions(ctx context.Context, request *wire.DecisionsRequest) (*wire.Decisions, error) {
	return call(ctx, c, wire.ControlGroup, bulk, wire.MetaDecisions, request)
}

// Keeping says how much of that log lies beside the backups, once it has recorded what it is told, if anything.
func (c *Client) Keeping(ctx context.Context, told *wire.Keeping) (*wire.Keeping, error) {
	return call(ctx, c, wire.ControlGroup, bulk, wire.MetaKeeping, told)
}

// LogOrder adds one that has been carried out.
func (c *Client) LogOrder(ctx context.Context, order *wire.Order) error {
	_, err := call(ctx, c, wire.ControlGroup, bulk, wire.MetaOrder, order)
	return err
}

// Restrict makes again those restrictions that the cluster has lost, and returns them.
func (c *Client) Restrict(ctx context.Context, kept []*wire.Restriction, keeper string) ([]*wire.Restriction, error) {
	lost, err := call(ctx, c, wire.ControlGroup, bulk, wire.MetaRestrict, &wire.Restrictions{All: kept, Keeper: keeper})
	return lost.GetAll(), err
}

// TellLost raises the alarm about a decision that the log lacks, unless a restore, a recovery or an earlier alarm explains that.
func (c *Client) TellLost(ctx context.Context, decidedNs int64, keeper string) error {
	_, err := call(ctx, c, wire.ControlGroup, bulk, wire.MetaRestrict, &wire.Restrictions{LostNs: decidedNs, Keeper: keeper})
	return err
}
