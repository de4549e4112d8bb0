package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

var (
	// MetaQueryVault reads a shard's catalog.
	MetaQueryVault = rpc.NewCall[VaultQuery, VaultPage](1240, "meta.query-vault", identity.Block, identity.Admin, identity.Meta)
	// MetaChangeVault returns the state that followed the command. Only an administrator may attach.
	MetaChangeVault = rpc.NewCall[VaultCommand, VaultState](1241, "meta.change-vault", metaCollector...)
	// MetaState reads a page of a group's keys, or of those that have changed.
	MetaState = rpc.NewCall[StateRequest, StatePage](1243, "meta.state", metaCollector...).Bulk()
	// RecallBlock has a block server read a block from the vault. NotFound means that
	// the vault has no good copy, and Invalid that this server cannot tell.
	RecallBlock = rpc.NewCall[RecallRequest, ReadBlockReply](1242, "recall block", blockUsers...).Bulk()
	// FindCold has a block server ask a shard which blocks the vault stands in for.
	FindCold = rpc.NewCall[ColdBlocks, ColdBlocks](1244, "find cold blocks", blockUsers...)
)
