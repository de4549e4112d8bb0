# One passing read error made a metadata server give up its data

**Found by** a model following a tester's lead.

**How it showed.** Three servers each got one EIO from a table, injected with `strace`. All set their databases aside, and the cluster stopped: "a majority lost their disks".

**Cause.** EIO counted as damage, so that a bad sector would be healed. Storage that several servers share gives the same error to all of them, and then works again.

**Fix.** After such an error the server closes the database and reads every file. Damage is a file that fails 30 times, a second apart, while the disk takes a write each time. Otherwise the server opens the database again.

**Rejected.** Counting failed openings: a bad sector in cold data fails none, and only the scrub meets it.

**Cost.** Healing a bad sector begins 30 s later, and one read of the database. A passing error costs that read too. Shared storage that fails reads for over 30 s while it takes writes still looks like damage, so such a database is [taken back](servers-gave-up-good-disks.md).

**Tests.** `TestAReadErrorThatPassesOnEveryServerLosesNothing`, `TestOnlyAFileThatStaysUnreadableOnAWorkingDiskIsDamage`. With real processes and the same injection, nothing is rebuilt.
