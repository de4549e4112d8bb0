package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// The calls that move less than a block. Whoever meets a server that lacks one moves the whole block instead.
var (
	GatewayPutSplice = rpc.NewCall[PutSpliceRequest, Empty](560, "put a splice", identity.Device).Bulk()
	GatewayGetSplice = rpc.NewCall[GetSpliceRequest, Splice](561, "get a splice", identity.Device).Bulk()
	GatewayGetPart   = rpc.NewCall[PartRequest, Part](562, "get a part", identity.Device).Bulk()
	ReadPart         = rpc.NewCall[PartRequest, Part](563, "read a part", identity.Gateway).Bulk()
)

// The calls about layered blocks. A gateway that answers GatewayReadsLayers can read them.
var (
	MetaLayered        = rpc.NewCall[LayeredRequest, LayeredReply](1180, "meta.layered", metaFolderUser...)
	GatewayReadsLayers = rpc.NewCall[Empty, Empty](1181, "reads layers", identity.Gateway)
)
