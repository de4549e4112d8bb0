package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// The calls of a backup and of a restore. Each export and each load has a connection to itself.
var (
	MetaExport = rpc.NewCall[ExportRequest, ExportReply](320, "meta.export", identity.Admin)
	OfferPages = rpc.NewCall[PageOffer, PagesWanted](321, "offer pages", identity.Meta)
	StorePages = rpc.NewCall[PageData, Empty](322, "store pages", identity.Meta)

	MetaLoad      = rpc.NewCall[LoadRequest, Empty](323, "meta.load", identity.Admin)
	NextLoadChunk = rpc.NewCall[Empty, RaftSnapshotChunk](324, "next load chunk", identity.Meta).Bulk()
)

// The calls by which restrictions outlast a restore.
var (
	DeviceRestrictions = rpc.NewCall[Empty, SignedRestrictions](330, "restrictions", identity.Gateway).Bulk()
	MetaReimpose       = rpc.NewCall[SignedRestrictions, Empty](331, "meta.reimpose", identity.Gateway).Bulk()
)

// The calls by which administrators copy the log of decisions out, and repeat what the cluster has lost of it.
var (
	MetaDecisions = rpc.NewCall[DecisionsRequest, Decisions](340, "meta.decisions", identity.Admin, identity.Meta).Bulk()
	MetaKeeping   = rpc.NewCall[Keeping, Keeping](341, "meta.keeping", identity.Admin, identity.Meta)
	MetaOrder     = rpc.NewCall[Order, Empty](342, "meta.order", identity.Admin)
	MetaRestrict  = rpc.NewCall[Restrictions, Restrictions](343, "meta.restrict", identity.Admin, identity.Meta).Bulk()
	MetaUndoing   = rpc.NewCall[Undoing, Empty](344, "meta.undoing", identity.Admin)
)

// GatewayTwin finds a copy of a state directory that runs beside the original.
var GatewayTwin = rpc.NewCall[TwinRequest, TwinReply](332, "twin", identity.Gateway)
