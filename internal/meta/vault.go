package meta

import (
	"context"

	"vouch/internal/identity"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (s *Server) registerVaultCalls(mux *rpc.Mux) {
	wire.MetaQueryVault.Handle(mux, shardRead(s, func(r kv.Reader, q *wire.VaultQuery) (*wire.VaultPage, error) {
		page, err := folder.QueryVault(r, q)
		if err == nil {
			page.NowNs = s.commitTime().UnixNano()
		}
		return page, err
	}))
	wire.MetaChangeVault.Handle(mux, s.changeVault)
	wire.MetaState.Handle(mux, s.readState)
}

func (s *Server) changeVault(ctx context.Context, conn *rpc.Conn, command *wire.VaultCommand) (*wire.VaultState, error) {
	if (command.Attach != nil || command.AskPoints != nil || command.LocalForNs != nil) && conn.Peer().Role != identity.Admin {
		return nil, rpc.Errorf(rpc.Denied, "only an administrator chooses the vault, and what it keeps")
	} else if err := s.host.Barrier(ctx, command.Shard); err != nil {
		return nil, redirect(err)
	} else if s.commandFormat(command.Shard) < formats.Vault {
		return nil, rpc.Errorf(rpc.Invalid, "every metadata server of shard %d must first be running, and upgraded", command.Shard)
	}
	for {
		result, err := s.command(ctx, command.Shard, &wire.ShardCommand{Vault: command, TimeNs: s.commitTime().UnixNano()})
		if err != nil {
			return nil, err
		} else if !result.More {
			return result.State.Vault, nil
		}
	}
}
