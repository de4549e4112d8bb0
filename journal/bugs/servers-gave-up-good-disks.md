# Servers disowned or destroyed good disks

**Found by** a model trying what this journal had admitted under "Left". All five showed, and two were worse than admitted.

## Newer disks that were put back lost their commits

Two metadata servers were started on older disks by mistake, and the witnesses stopped the shard. The third server had followed them into later terms. When the newer disks
came back its log won the election, and they erased themselves as after a recovery.

**Fix.** A report now has the last entry that is known to be committed, so the gate can see two histories. A witness also tells replicas that are not serving what it has seen. That entry is stored and passed on, and a log that went on without it gives way
to one that has it. A replica resists a contradicting leader for 30 s, so that the witnesses can speak. Any replica that gives up commits first copies its database aside, by hard links.
What has been applied is synced each second, or a killed server would not know that its last entry was committed. A start skips 16 terms, since two histories that use one term look like one to Raft.

**Our first version** stored only that a history had been stopped. With one newer disk put back it failed about one run in ten: that disk held the entry without knowing it committed, or the
stopped replica erased itself before its follower had heard. Naming the entry answers both.
Our second let the history that fewer voters hold give way. A tester put back two disks that differed only by an election, and they outvoted an acknowledged save. Only a witness can tell.

**Rejected.** Keeping a stop across restarts: an operator who then rolls back the witnesses too has a sound cold backup, which must serve. So 30 s under a leader ends the memory.

## A rehearsal collected the live cluster's blocks

A restored cluster has the same authority, and so the same label. **Fix.** Its block servers refuse a disk whose label or last map is from before the restore, unless `restore init --take-disks` gave that cluster up.
Telling a rehearsal by its gateways' addresses was rejected as a guess. We first went by the last map alone, which a tester took away with the index.

## Read errors that passed

Shared storage failed reads for 50 s, and every metadata server set its database aside. **Fix.** One that was only unreadable is kept apart from one whose bytes were wrong, and is taken back
once it reads while some group has no leader. To the gate it is an old disk. It is no longer deleted for room unless peers lead every group, and a recovery keeps both kinds for good.

A rebuild of a block server's index took what it could not read for garbage. **Fix.** The index records how much of each pack is unread. Such a pack is never removed, and is tried again.

## A lone founder confirmed a revocation, and then erased it

A block server with an empty disk vouched for it. **Fix.** More block servers must show a mark than are silent, or all must have answered. One mark would not do, since a block server may share the founder's old image.
An empty one is given no mark until then, or it would vouch at its next call. A cluster that has never had a folder, or is not yet open after a restore, needs only one.

## Cost

One more fsync a second on a metadata server that has applied anything. A sole metadata server that restarts while half of the block servers are down takes no administrator's change until they are started, or `cluster recover` is run. (We first let their removal through, and a tester had a lone founder confirm one and erase it.)
A pack with a bad sector at a rebuild keeps its room until someone deletes it. Keeping surviving disks needs a flag.

## Tests

`TestNewerDisksThatArePutBackKeepTheirCommits`, `TestARecoveryGoesOnFromTheOneNewerDiskThatWasPutBack`, `TestARehearsalLeavesTheRealClustersDiskAsItWas`, `TestDatabasesThatCouldNotBeReadAreTakenBack`,
`TestARecoveryKeepsTheDamagedDatabases`, `TestARebuildTakesInLaterWhatItCouldNotRead` and `TestASoleVoterChangesNothingUntilABlockServerHasVouchedForIt`.
