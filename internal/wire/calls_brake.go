package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// Calls about the brake.
var (
	GatewayBrake = rpc.NewCall[BrakeRequest, BrakeReply](124, "brake", identity.Device)

	MetaBrake = rpc.NewCall[BrakeRequest, BrakeReply](290, "meta.brake", metaFolderUser...)
	MetaStops = rpc.NewCall[StopsRequest, Stops](291, "meta.stops", identity.Admin, identity.Meta)
)

// MaxWithdrawn is how many ops one BrakeRequest may withdraw.
const MaxWithdrawn = 4096

// Discard is the reason for a Deferral which passes on an administrator's word to discard braked work.
const Discard = "discard"
