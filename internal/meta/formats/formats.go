// Package formats names the first format of each rule that the state machines have gained.
//
// A command is applied by the rules of its own format, so that an old log replays to the same
// state, and a group takes up a format once all of its replicas know it. So no released number changes.
package formats

// The newest formats of a shard and of the control group.
const (
	Shard   = 8
	Control = 6
)

// A shard's rules.
const (
	ContentParents   = 2 // Equal content merges by who has seen it.
	DirectoryParents = 3 // So do directories.

	OpDetails = 4 // A revision keeps its op's time of save and origin.
	Usage     = 4
	Brake     = 4
	Locks     = 4

	TimedCursors   = 5
	PutBack        = 5 // Content that is put back counts as written, even over equal bytes.
	Replacements   = 5 // An equal copy onto a file's path makes nobody stale.
	ShownCopies    = 5 // A save that its device showed as a conflict copy stays one.
	UnseenMoves    = 5 // No deletion beats a move that it had not seen.
	AttributeMerge = 5 // Extended attributes merge by name.
	KeptKinds      = 5 // A write turns no file into a link.
	PlannedRewinds = 5 // A rewind is held to its list.
	WeighedHarm    = 5 // Harm is weighed as docs/attention.md says, and dated by the time of save.
	Damage         = 5 // What passed the brake is kept until it is undone.
	Tickets        = 5
	LockReleases   = 5
	Forks          = 5
	Reigns         = 5
	Once           = 5 // An administrator's command that is repeated is applied once.
	RunningClock   = 5
	DroppedOps     = 5 // An op whose revision has expired remembers its attributes.

	CommitCursors = 6 // A commit is refused if the log lacks its device's cursor.
	SameDirectory = 6 // A directory that is made twice under one id is one, wherever each would put it.
	Episodes      = 6 // Damage is kept by when it was done, and lasts while any of it stands.
	Jobs          = 6 // A deletion names the job that made it.
	Peaks         = 6 // The log notes where a clock has gone back.
	Doubts        = 6 // Revisions carry marks of doubt.
	Deeds         = 6 // Downloads are recorded.
	Purges        = 6
	Undoings      = 6 // A folder keeps what repeated orders first undid.
	FirstCommits  = 6 // An op that is sent again says where it first stood.
	Authors       = 6 // Revisions, locks and conflict copies name the device's person.
	ApartFrom     = 6 // What is done to a provisional conflict copy never befalls its original.
	MovesOut      = 6 // The deletion that ends a move to another folder is no harm.

	BoundedPurges = 7 // A repeated purge leaves a file that has changed since it was looked at.
	LockTrails    = 7 // Each lock remembers the names that it has left.
	MarkedLinks   = 7 // A symbolic link can have a mark of doubt.
	MovedMarks    = 7 // A revision says that it ends a move to another folder, and no deletion beats a move onto an equal file.
	PlacesSeen    = 7 // A deletion that names a former place is dropped, whoever moved the file.
	Implicated    = 7 // Damage says whether the device was ever stopped for it.
	RoomForSaves  = 7 // Uploads that no save names leave room for one that fits.
	CrowdedXattrs = 7 // Extended attributes that cannot be merged mark their revision.

	Departures  = 8 // The names that files have left are listed.
	Vault       = 8 // Blocks are queued for a vault, and located in it.
	NameLocks   = 8 // A directory or an absent name can be locked.
	Outputs     = 8 // An output is as if its device had written it, and no part of a mass change.
	DoubtLists  = 8 // A folder lists its doubted files.
	Approvals   = 8 // A brake remembers its last approval through later stops.
	RewindTimes = 8 // A file whose content a rewind replaces gets the time of that.
	Labels      = 8 // A label keeps the revisions that were current at its position.
	Layers      = 8 // A block can be retained as a base and layers.
	RoomAgain   = 8 // Work that is sent again after a restore may pass the quota.
	Twins       = 8 // No deletion beats a move by a copy of its device's state.
	RisingTimes = 8 // Commits that pass each other on their way are dated in the log's order.
)

// The control group's rules.
const (
	Inheritance = 2 // What a device inherits with a name.
	Alarms      = 2 // Mass changes, sightings, clearing and freezing.
	Trust       = 2 // Administrators and authorities are listed.

	Upkeep        = 3 // The commands that a leader gives unasked, to mend the map.
	DrawnIDs      = 3
	Restrictions  = 3
	ControlReigns = 3

	Decisions    = 4 // Administrators' decisions are logged, for copies that outlast the cluster.
	OwnRollbacks = 4 // A group that finds itself rolled back raises the alarm.
	Wipes        = 4
	HeldFiles    = 4
	People       = 4 // Users, groups, grants that end, farm tokens, and renamed or deleted folders.
	Sites        = 4 // And office caches, and the address in a sighting.
	OwnZones     = 4 // A metadata server that names no zone is in one of its own.

	ZoneKeys       = 5 // A zone is one however it is typed.
	Returns        = 5 // A device that logs in again keeps what is held against it.
	Leavers        = 5 // A token ends with its maker, and no ended token or key returns when the group goes back.
	NewestBackup   = 5 // Decisions count as kept only beside it.
	LostKeys       = 5 // A wipe is ordered even for a name whose key a restore has lost.
	RetiredTokens  = 5 // A farm token is revoked when its authority is retired.
	AwaitedZones   = 5 // A block server's zone counts once it has run.
	Closing        = 5 // A recovery keeps devices out until it has repeated what was decided about them.
	WholeLog       = 5 // The log of decisions has the restrictions from before it began.
	Deactivations  = 5 // A disabling says whether it is the provider's.
	PublicSubjects = 5 // Accounts outlast a new client id.

	Web = 6 // Logins to the web app, links, and folders' policies on those.
)
