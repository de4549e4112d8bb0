package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// What administrators ask about sites.
var (
	MetaChangeSites     = rpc.NewCall[SiteChange, Empty](500, "meta.change-sites", identity.Admin)
	MetaListSites       = rpc.NewCall[Empty, SiteList](501, "meta.list-sites", identity.Admin)
	GatewaySitesTraffic = rpc.NewCall[Empty, SitesTraffic](502, "sites' traffic", identity.Admin)
	CacheObserve        = rpc.NewCall[Empty, CacheStatus](503, "cache status", identity.Admin, identity.Meta)
	CacheCollect        = rpc.NewCall[CacheCollection, Empty](504, "collect a cache", identity.Admin)
)

// What the devices and caches of a site ask of a gateway.
var (
	GatewaySources     = rpc.NewCall[SourcesRequest, Sources](1285, "sources", identity.Device)
	GatewaySeek        = rpc.NewCall[SeekRequest, Sources](1280, "seek", identity.Device)
	GatewayMember      = rpc.NewCall[MemberRequest, MemberReply](512, "check a member", identity.Device)
	GatewayTellTraffic = rpc.NewCall[SiteTraffic, Empty](513, "tell of traffic", identity.Device)
	GatewayCacheMember = rpc.NewCall[MemberRequest, MemberReply](515, "check a member for a cache", identity.Cache)
	GatewayFillCache   = rpc.NewCall[CacheRequest, Block](514, "fill a cache", identity.Cache).Bulk()
)

// What gateways ask each other for them.
var (
	TrackerSources = rpc.NewCall[SourcesRequest, Sources](517, "sources here", identity.Gateway)
	TrackerSeek    = rpc.NewCall[SeekRequest, Sources](1281, "seek here", identity.Gateway)
)

// What a device and its source say to each other.
var (
	SourcePass = rpc.NewPush[SitePieces](1282, "pieces passed on", identity.Device).Bulk()
	SourceNews = rpc.NewPush[SiteNews](1283, "news from a source", identity.Device, identity.Cache)
	SourceGet  = rpc.NewCall[SiteWant, SitePieces](1284, "get from a source", identity.Device).Bulk()
)
