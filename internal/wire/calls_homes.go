package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// Calls about folders' homes.
var (
	DeviceHomes  = rpc.NewPush[Homes](145, "homes", identity.Gateway)
	GatewayHomes = rpc.NewCall[HomeReport, HomeTable](165, "report to the planner", identity.Gateway)
)
