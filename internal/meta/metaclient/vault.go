package metaclient

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// QueryVault reads a shard's catalog.
func (c *Client) QueryVault(ctx context.Context, q *wire.VaultQuery) (*wire.VaultPage, error) {
	return call(ctx, c, q.Shard, bulk, wire.MetaQueryVault, q)
}

// ChangeVault gives a shard's catalog a command. Repeating one is harmless.
func (c *Client) ChangeVault(ctx context.Context, command *wire.VaultCommand) (*wire.VaultState, error) {
	return call(ctx, c, command.Shard, bulk, wire.MetaChangeVault, command)
}

// Cold returns those of some blocks that the vault stands in for, and how long servers keep a copy of one all the same.
func (c *Client) Cold(ctx context.Context, shard uint32, keys []wire.BlockKey) (cold []wire.BlockKey, localFor time.Duration, _ error) {
	page, err := c.QueryVault(ctx, &wire.VaultQuery{Shard: shard, Kind: wire.VaultQuery_COLD, Keys: wire.JoinKeys(keys)})
	if rpc.CodeOf(err) == rpc.Invalid { // The shard is of a release that has no vault.
		err = nil
	}
	return page.Shed(), page.GetState().LocalFor(), err
}

// State reads a page of a group's keys.
func (c *Client) State(ctx context.Context, request *wire.StateRequest) (*wire.StatePage, error) {
	return call(ctx, c, request.Group, bulk, wire.MetaState, request)
}

// VaultStates returns every shard's, in order.
func (c *Client) VaultStates(ctx context.Context) ([]*wire.VaultPage, error) {
	if err := c.anyMap(ctx); err != nil {
		return nil, err
	}
	shards := Shards(c.Map())
	pages := make([]*wire.VaultPage, len(shards))
	var calls errgroup.Group
	for i, shard := range shards {
		calls.Go(func() (err error) {
			pages[i], err = c.QueryVault(ctx, &wire.VaultQuery{Shard: shard})
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return pages, nil
}
