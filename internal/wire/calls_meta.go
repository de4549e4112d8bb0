package wire

import (
	"time"

	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// WatchWait is how long a watch waits for a change before it answers anyway.
const WatchWait = 400 * time.Millisecond

// Who may call a metadata server. Devices never may: they go through gateways.
var (
	metaAnyNode    = []identity.Role{identity.Meta, identity.Block, identity.Gateway, identity.Admin}
	metaMapReader  = append([]identity.Role{identity.Cache}, metaAnyNode...)
	metaFolderUser = []identity.Role{identity.Gateway, identity.Admin}
	metaCollector  = []identity.Role{identity.Block, identity.Admin}
)

// Calls that any metadata server answers for itself.
var (
	MetaLocate   = rpc.NewCall[LocateRequest, LocateReply](200, "meta.locate", metaMapReader...)
	MetaClock    = rpc.NewCall[Empty, ClockReply](201, "meta.clock", identity.Meta)
	MetaReport   = rpc.NewCall[Empty, MetaStatus](202, "meta.status", identity.Admin, identity.Meta)
	MetaActivity = rpc.NewCall[ActivityRequest, ActivityReply](203, "meta.activity", identity.Admin, identity.Meta)

	// MetaTunnel gives its connection over to carrying bytes, as MetaTunnelBytes,
	// to and from another metadata server.
	MetaTunnel      = rpc.NewCall[TunnelRequest, Empty](204, "meta.tunnel", metaMapReader...)
	MetaTunnelBytes = rpc.NewPush[TunnelBytes](205, "meta.tunnel-bytes", metaMapReader...).Bulk()
)

// Calls to a shard's leader, and the events that it pushes to followers.
var (
	MetaCommit   = rpc.NewCall[CommitBatch, CommitBatchReply](210, "meta.commit", metaFolderUser...).Bulk()
	MetaHeads    = rpc.NewCall[HeadsRequest, HeadsReply](211, "meta.heads", metaFolderUser...)
	MetaLog      = rpc.NewCall[LogRequest, LogReply](212, "meta.log", metaFolderUser...)
	MetaSnapshot = rpc.NewCall[SnapshotRequest, SnapshotReply](213, "meta.snapshot", metaFolderUser...).Bulk()
	MetaHistory  = rpc.NewCall[HistoryRequest, HistoryReply](214, "meta.history", metaFolderUser...)
	MetaRewind   = rpc.NewCall[RewindRequest, RewindReply](215, "meta.rewind", metaFolderUser...)
	MetaFollow   = rpc.NewCall[FollowRequest, Empty](216, "meta.follow", metaFolderUser...)
	MetaEvent    = rpc.NewPush[ShardEvent](217, "meta.event", identity.Meta)
	MetaSelect   = rpc.NewCall[SelectRequest, Empty](218, "meta.select", metaFolderUser...)
	MetaFind     = rpc.NewCall[FindRequest, FindReply](219, "meta.find", identity.Admin)

	// MetaWitness goes to the control group's leader too.
	MetaWitness = rpc.NewCall[WitnessRequest, WitnessReply](227, "meta.witness", metaAnyNode...)

	MetaEpoch        = rpc.NewCall[ShardRequest, EpochReply](220, "meta.epoch", metaAnyNode...)
	MetaRaiseFloor   = rpc.NewCall[ShardRequest, EpochReply](221, "meta.raise-floor", metaCollector...)
	MetaExpire       = rpc.NewCall[ShardRequest, Empty](222, "meta.expire", metaCollector...)
	MetaUnreferenced = rpc.NewCall[KeysRequest, KeysReply](223, "meta.unreferenced", append([]identity.Role{identity.Cache}, metaCollector...)...)
	MetaRetained     = rpc.NewCall[KeysRequest, KeysReply](224, "meta.retained", metaCollector...)
	MetaReleased     = rpc.NewCall[ShardRequest, KeysReply](225, "meta.released", metaCollector...)
	MetaForget       = rpc.NewCall[ForgetRequest, Empty](226, "meta.forget-released", metaCollector...)
)

// Calls to the control group's leader.
var (
	MetaWatch       = rpc.NewCall[WatchRequest, WatchReply](240, "meta.watch", metaMapReader...)
	MetaRenew       = rpc.NewCall[Empty, CertificateReply](241, "meta.renew", metaMapReader...).Renews() // Or to any other.
	MetaAccess      = rpc.NewCall[AccessRequest, AccessReply](242, "meta.access", identity.Gateway, identity.Admin, identity.Meta)
	MetaCertificate = rpc.NewCall[CertificateRequest, CertificateReply](243, "meta.certificate", identity.Gateway)
	MetaIncidents   = rpc.NewCall[IncidentReport, Empty](244, "meta.report-incidents", identity.Gateway)
	MetaSightings   = rpc.NewCall[Sightings, Empty](245, "meta.report-sightings", identity.Gateway)

	MetaChange        = rpc.NewCall[Change, ChangeReply](250, "meta.change", identity.Admin)
	MetaTryChange     = rpc.NewCall[Change, Empty](258, "meta.try-change", identity.Admin) // It changes nothing.
	MetaNote          = rpc.NewCall[AuditNote, Empty](251, "meta.note", identity.Gateway, identity.Admin, identity.Meta)
	MetaOverview      = rpc.NewCall[Empty, Overview](252, "meta.overview", identity.Admin, identity.Meta)
	MetaListDevices   = rpc.NewCall[ListRequest, DeviceList](253, "meta.list-devices", identity.Admin, identity.Meta)
	MetaListFolders   = rpc.NewCall[ListRequest, FolderList](254, "meta.list-folders", identity.Admin, identity.Meta)
	MetaListMembers   = rpc.NewCall[ListRequest, MemberList](255, "meta.list-members", identity.Admin)
	MetaListIncidents = rpc.NewCall[ListRequest, IncidentList](256, "meta.list-incidents", identity.Admin)
	MetaListAudit     = rpc.NewCall[ListRequest, AuditList](257, "meta.list-audit", identity.Admin)
)
