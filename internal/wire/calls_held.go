package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// Calls about held files. Telling of them is answered with those that an administrator has said to accept.
var (
	GatewayTellHeld = rpc.NewCall[HeldFiles, AcceptOrder](170, "tell of held files", identity.Device)

	MetaTellHeld = rpc.NewCall[HeldFiles, AcceptOrder](370, "meta.tell-held", identity.Gateway)
	MetaHeld     = rpc.NewCall[AccessRequest, HeldFiles](371, "meta.held", identity.Admin)
	MetaAccept   = rpc.NewCall[AcceptOrder, Empty](372, "meta.accept", identity.Admin)
)

// What a list of held files may hold. Its count covers the rest.
const (
	MaxHeldFiles = 200
	MaxHeldBytes = 256 << 10
)
