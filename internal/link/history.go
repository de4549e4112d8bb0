package link

import (
	"context"

	"vouch/internal/wire"
)

// HistoryPage is one page of History.
func (c *Client) HistoryPage(ctx context.Context, request *wire.HistoryRequest) (*wire.HistoryReply, error) {
	reply, err := call(ctx, c, wire.GatewayHistory, request)
	if err == nil {
		err = checkRevisions(reply.Revisions)
	}
	return reply, err
}
