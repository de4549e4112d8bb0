package keeper

import (
	"cmp"
	"context"
	"errors"

	"vouch/internal/blocks/pack"
	"vouch/internal/vault"
	"vouch/internal/wire"
)

// ErrNoCopy means that the vault is known to have no good copy, or that no revision names the block.
var ErrNoCopy = errors.New("the vault has no good copy")

// Recall reads a block from the vault, checks it, and gives it to store if the request wants a copy.
// One that the servers can do without is spare, and has no stamp. Any failure but ErrNoCopy may pass.
func (c Config) Recall(ctx context.Context, request *wire.RecallRequest, store func(pack.Block)) (pack.Block, error) {
	key := wire.ReadKey(request.Key)
	shard := wire.ShardOf(key.Folder)
	locate := func() (*wire.VaultPage, error) {
		return c.ask(ctx, &wire.VaultQuery{Shard: shard, Kind: wire.VaultQuery_LOCATE, Keys: key.Append(nil)})
	}
	at, err := locate()
	var block *wire.Block
	for err == nil && block == nil {
		if len(at.Objects) == 0 {
			return pack.Block{}, ErrNoCopy
		}
		id := at.Objects[0].Id
		if block, _, err = c.Vault.Block(ctx, id, key, at.Offset, at.Length); err != nil && !errors.Is(err, vault.ErrDamaged) {
			break
		}
		// The block may have been purged meanwhile, or moved, and its object deleted.
		if at, err = locate(); err != nil {
			break
		} else if !at.Retained {
			return pack.Block{}, ErrNoCopy
		} else if block == nil && len(at.Objects) > 0 && at.Objects[0].Id.EqualVT(id) {
			if err = cmp.Or(c.checkPlace(at.State), c.check(ctx)); err == nil && !at.Objects[0].Damaged {
				err = c.reportDamage(ctx, shard, id)
			}
			if err == nil {
				err = ErrNoCopy
			}
		}
	}
	if err != nil {
		return pack.Block{}, err
	}
	recalled := pack.Block{Key: key, Stamp: at.Epoch, Data: block.Data, Compressed: block.Compressed}
	if isShed(at) && request.Purpose == wire.RecallRequest_PASS {
		return recalled, nil
	} else if isShed(at) && request.Purpose == wire.RecallRequest_READ {
		recalled.Stamp, recalled.Spare = 0, true
	}
	store(recalled)
	if at, err = locate(); err != nil || !at.Retained { // A purge's erasure may have come just before the copy.
		_, err = c.Shards.ChangeVault(ctx, &wire.VaultCommand{Shard: shard, EraseAgain: key.Folder})
	}
	return recalled, err
}

func isShed(at *wire.VaultPage) bool {
	return at.State.LocalFor() != 0 && len(at.Objects) > 0 && at.Objects[0].Cold && !at.Objects[0].Damaged
}

func (c Config) reportDamage(ctx context.Context, shard uint32, id *wire.ObjectID) error {
	_, err := c.Shards.ChangeVault(ctx, &wire.VaultCommand{Shard: shard, Vault: c.Vault.ID(), Damage: id})
	return err
}
