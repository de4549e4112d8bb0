# A restore undid administrators' rewinds and absent authors' moves

**Found by** a model reading the journal and the manual.

**How it showed.** After a restore, files that an administrator had rewound were scrambled again, and a file was back under its old name if whoever had moved it did not return.

**Cause.** Devices sent only their own work again, and a rewind has no device.

**The attempt,** since taken out. Each member also remembered administrators' content and moves (at first, everybody's moves), and relays what lies past the fork. The ops have the same ids on every member, so each takes effect once, and the brake passes them as it does a rewind.
A member may have seen less than the author, so a relayed move is weak: the servers drop it if the file has moved meanwhile, and the author's own change follows it.

**What failed,** each found by 800 seeded stories with an author and two members:
- A relayed move of a directory made its author's racing deletions count as not having seen it. Not counting such moves at all would let an offline deletion beat one. So a deletion says whether it crossed from the lost history.
- A member brought back what it saw deleted beneath its queued relay, as the author of a move does. It now does so only for deletions in the snapshot.
- A member that had seen half of a move away and back relayed that half. The author now sends both.
- A directory that a member made for a move kept the name that the member knew. The author now follows that too.
- A member's attempt to delete a directory in the way was dropped, and used up the id of the author's deletion.

**What a second reader found.** Members also relayed the moves of a device that had been frozen for doing harm, so the restore no longer undid a mass rename. A member now leaves out the moves of any device that the welcome lists as frozen, revoked or no longer a writer. A frozen member relays nothing, or it would hold unsent changes that nobody made there.
And a rewind that the administrator repeated after the restore, as the manual asks, counted as a rival of the work done on the first: an edit became a conflict copy, and a move and a deletion were dropped. An administrator's revision that leaves a file as the lost one did now counts as seen.

More seeds then showed conflict names though the author was there, in 5 of 1,000 stories. A member's deletion of a file in the way shared the author's id, and was dropped for the member's own relayed move.
And a member made a directory whose name only the author could free. The first now has an id of its own, and the second is left to the author. 1,500 stories then passed.

**The relay of devices' moves was then taken out.** A model testing the operator's tools showed three faults in the commonest restore, in which a colleague connects before the author:
- A marker's rename came without the data that it vouched for, which only the author sends.
- The move was the member's in the log, so `rewind --device` found nothing to undo.
- A laptop that had been closed between a mass rename and its undoing renamed everything again.

No one rule ends those. A member cannot know what followed a move, and the servers cannot take its word for who made one. They were worse than the bug, which lasts only until the author connects.

**So was the relay of rewinds,** after [a second attempt](stale-member-repeats-a-rewind.md) still let a stale member overwrite a file in silence.

**In the end** a restore [repeats the rewind itself](../decisions.md). An absent author's moves and deletions wait for it, which is [a limit](../limits-of-going-back.md). Work that was built on the first rewind follows the repeated one.

**Cost.** About 100 bytes in each member's index for each file that an administrator rewinds, for 90 days.

**Tests.** `rewound_test.go` in `internal/device/files`. In `test/backup`, `TestWhatWasDecidedAfterABackupOutlastsItsRestore` shows the limit, and `TestARestoreRepeatsDecisionsThatNoDeviceHeardOf` the rewind.
