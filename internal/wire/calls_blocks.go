package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// The calls that a block server answers.
var (
	// StoreBlocks makes blocks and their stamps durable. A block that does not
	// match its hash is answered BAD, and is not stored.
	StoreBlocks = rpc.NewCall[StoreBlocksRequest, ProbeReply](400, "store blocks", blockUsers...).Borrowed()
	// ReadBlock returns a copy that has just matched its hash.
	ReadBlock = rpc.NewCall[ReadBlockRequest, ReadBlockReply](401, "read block", blockUsers...).Bulk()
	// ProbeBlocks reports on copies, and stamps the good ones.
	ProbeBlocks = rpc.NewCall[ProbeRequest, ProbeReply](402, "probe blocks", blockUsers...)
	// FetchBlocks is ProbeBlocks, after the server has got what it lacks from others.
	FetchBlocks = rpc.NewCall[ProbeRequest, ProbeReply](403, "fetch blocks", blockKeepers...)
	// DeleteBlocks removes garbage, however late the request arrives.
	DeleteBlocks = rpc.NewCall[DeleteBlocksRequest, DeleteBlocksReply](404, "delete blocks", blockKeepers...)
	// ListBlocks pages through a server's copies.
	ListBlocks = rpc.NewCall[ListBlocksRequest, ListBlocksReply](405, "list blocks", blockKeepers...)
	// ReclaimSpace rewrites a pack that holds deleted blocks.
	ReclaimSpace = rpc.NewCall[ReclaimRequest, ReclaimReply](406, "reclaim space", identity.Admin)
	// BlockStatus is how block servers watch each other, and how people watch them.
	BlockStatus = rpc.NewCall[BlockStatusRequest, BlockStatusReply](407, "block status", identity.Block, identity.Admin, identity.Meta, identity.Gateway)
)

var (
	blockKeepers = []identity.Role{identity.Block, identity.Admin}
	blockUsers   = []identity.Role{identity.Gateway, identity.Block, identity.Admin}
)

// MaxBlockBatch is the most keys that one call to a block server may name.
const MaxBlockBatch = 4096
