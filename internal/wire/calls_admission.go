package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// These are pushes, since a call that waits long is kept alive by pings. Only a gateway whose beats have a word gets offers.
var (
	GatewayOffer = rpc.NewPush[Offer](570, "offer", identity.Device)
	DeviceTurn   = rpc.NewPush[Turn](571, "turn", identity.Gateway)
)

// The reasons for which a commit is to be offered first. With Crowded, the gateway is short of processor time, and may seem silent.
const Busy, Crowded = "busy", "crowded"

// A gateway's beats give or end a device's credit in all folders. Those of the seventh release have no word.
const BeatCredit, BeatBusy = 1, 2
