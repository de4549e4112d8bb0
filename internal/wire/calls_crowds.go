package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// Calls about many devices at once.
var (
	MetaAccesses  = rpc.NewCall[AccessesRequest, AccessesReply](1120, "meta.accesses", identity.Gateway, identity.Admin, identity.Meta)
	GatewayRivals = rpc.NewCall[Instances, Rivals](1121, "rivals", identity.Gateway)
	MetaLogs      = rpc.NewCall[LogsRequest, LogsReply](1122, "meta.logs", metaFolderUser...)
)
