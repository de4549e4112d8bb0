package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// Calls about folders' homes.
var (
	DeviceHomes = rpc.NewPush[Homes](145, "homes", identity.Gateway)
	// GatewayOthers names the other gateways that the device is connected to, and DeviceSilent one of them that has stopped answering.
	GatewayOthers = rpc.NewPush[Gateways](146, "other gateways", identity.Device)
	DeviceSilent  = rpc.NewPush[Gateways](147, "silent gateways", identity.Gateway)
	GatewayHomes  = rpc.NewCall[HomeReport, HomeTable](165, "report to the planner", identity.Gateway)
)
