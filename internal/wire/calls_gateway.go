package wire

import (
	"time"

	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// DeviceBeat is the longest that a gateway leaves a device without a sign of life.
const DeviceBeat = 1100 * time.Millisecond

// Leaderless is the reason of an Overloaded error that comes from no load: the gateway hears from no leader of a metadata group.
const Leaderless = "leaderless"

// What a device asks of its gateway.
var (
	GatewayHello     = rpc.NewCall[HelloRequest, Empty](100, "hello", identity.Device)
	GatewaySubscribe = rpc.NewPush[SubscribeRequest](101, "subscribe", identity.Device)
	GatewayCommit    = rpc.NewCall[CommitRequest, CommitReply](102, "commit", identity.Device).Bulk()
	GatewayMissing   = rpc.NewCall[MissingRequest, MissingReply](103, "missing", identity.Device)
	GatewayPut       = rpc.NewCall[PutBlockRequest, Empty](104, "put", identity.Device).Bulk()
	GatewayGet       = rpc.NewCall[GetBlockRequest, Block](105, "get", identity.Device).Bulk()
	GatewayHeads     = rpc.NewCall[HeadsRequest, HeadsReply](106, "heads", identity.Device)
	GatewaySnapshot  = rpc.NewCall[SnapshotRequest, SnapshotReply](107, "snapshot", identity.Device)
	GatewayHistory   = rpc.NewCall[HistoryRequest, HistoryReply](108, "history", identity.Device)
	GatewayRewind    = rpc.NewCall[RewindRequest, RewindReply](109, "rewind", identity.Device)
	GatewayReport    = rpc.NewCall[IncidentReport, Empty](110, "report", identity.Device)
	GatewayRenew     = rpc.NewCall[CertificateRequest, CertificateReply](111, "renew", identity.Device).Renews()
	GatewayEnrol     = rpc.NewCall[CertificateRequest, CertificateReply](112, "enrol", identity.Enrolling)
	GatewayFolders   = rpc.NewCall[Empty, FolderList](171, "folders", identity.Device)
	GatewayKeep      = rpc.NewCall[KeepRequest, Empty](118, "keep", identity.Device)
)

// What a gateway sends to a device.
var (
	DeviceWelcome  = rpc.NewPush[Welcome](130, "welcome", identity.Gateway)
	DeviceUpdate   = rpc.NewPush[Update](131, "update", identity.Gateway).Bulk()
	DeviceIncoming = rpc.NewPush[Incoming](132, "incoming", identity.Gateway)
	DeviceMove     = rpc.NewPush[MoveAdvice](134, "move", identity.Gateway)
	// DeviceSupply asks a member for a block that has no good copy on a server.
	DeviceSupply = rpc.NewCall[GetBlockRequest, Block](133, "supply", identity.Gateway).Bulk()
	// DeviceAwait times a save's arrival, for the console.
	DeviceAwait = rpc.NewCall[AwaitRequest, AwaitReply](135, "await", identity.Gateway)
	// DeviceEcho is answered once the updates ahead of it have been taken in.
	DeviceEcho = rpc.NewCall[Empty, Empty](136, "echo", identity.Gateway)
	// DeviceLag is DeviceEcho that also says what the device still lacks.
	DeviceLag = rpc.NewCall[Empty, Lag](137, "lag", identity.Gateway)
	// DeviceTakePadding and DeviceGivePadding open TCP's window, each in one direction.
	DeviceTakePadding = rpc.NewCall[Block, Empty](148, "take padding", identity.Gateway).Borrowed()
	DeviceGivePadding = rpc.NewCall[Range, Block](149, "give padding", identity.Gateway).Bulk()
)

// What gateways say to each other, to block servers and to the console.
var (
	GatewayInterest = rpc.NewPush[Interest](150, "interest", identity.Gateway)
	GatewayRelay    = rpc.NewPush[Relay](151, "relay", identity.Gateway).Bulk()
	GatewayStanding = rpc.NewCall[Empty, Standing](152, "standing", identity.Gateway)
	GatewayObserve  = rpc.NewCall[GatewayStatsRequest, GatewayStats](153, "gateway stats", identity.Admin, identity.Meta)
	// GatewayCarry paces a commit by a gateway that has subscribers for it.
	GatewayCarry = rpc.NewCall[Carry, CarryReply](159, "carry", identity.Gateway).Bulk()
	// GatewaySupply is DeviceSupply, asked of the members on another gateway.
	GatewaySupply = rpc.NewCall[GetBlockRequest, Block](154, "supply from members", identity.Gateway).Bulk()
	// GatewayWant returns once the gateway has stored whichever of the blocks its connected members hold.
	GatewayWant = rpc.NewCall[Wanted, Empty](155, "want", identity.Block, identity.Admin)
)
