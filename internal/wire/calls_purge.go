package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// WasPurged is why every op that would bring a purged file back is refused.
const WasPurged = "an administrator has purged the file"

// MetaPurge returns once nothing is left of the file's history.
var MetaPurge = rpc.NewCall[PurgeCommand, Empty](275, "meta.purge", identity.Admin)
