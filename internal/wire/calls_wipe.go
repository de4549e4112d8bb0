package wire

import (
	"fmt"

	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// Calls about wiping. A revoked device may ask for its order, and gives its report in the same call.
// It cannot renew, so a retired authority's word is enough: an order goes by the key.
var (
	GatewayWipe = rpc.NewCall[Wipe, Wipe](590, "ask about wiping", identity.Device).Renews()

	MetaTellWipe   = rpc.NewCall[Wipe, Wipe](591, "meta.tell-wipe", identity.Gateway)
	MetaOrderWipes = rpc.NewCall[Wipes, Empty](592, "meta.order-wipes", identity.Admin)
	MetaWipes      = rpc.NewCall[AccessRequest, Wipes](593, "meta.wipes", identity.Admin)
)

// What a report may hold. Its count covers the rest.
const (
	MaxWipePaths = 50
	MaxWipeBytes = 256 << 10
)

// Summary says what became of an order. r may be nil.
func (r *WipeReport) Summary() string {
	switch {
	case r == nil:
		return "it has not connected since, and still has its files"
	case r.Failure != "":
		return "some synced files remain, because " + r.Failure
	case r.Kept+r.Quarantined == 0:
		return "its synced files are removed, and it had no others"
	}
	return fmt.Sprintf("its synced files are removed. It has kept what may be nowhere else: %d unsent or ignored, and %d in quarantine", r.Kept, r.Quarantined)
}
