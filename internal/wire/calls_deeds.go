package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// Calls about who did what.
var (
	GatewayDownloads = rpc.NewCall[Downloads, Empty](594, "tell of downloads", identity.Device)
	// A gateway records those that were announced only if the connection ends before they are told.
	GatewayAnnounceDownloads = rpc.NewCall[Downloads, Empty](598, "announce downloads", identity.Device)

	MetaDownloads = rpc.NewCall[Downloads, Empty](595, "meta.downloads", metaFolderUser...)
	MetaDeeds     = rpc.NewCall[DeedsRequest, Deeds](596, "meta.deeds", identity.Admin)
)

// MaxDownloads bounds one Downloads.
const MaxDownloads = 2000
