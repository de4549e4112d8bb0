# Showing the winner of a lost race

## The problem

In an overload, 92 to 98% of late deliveries were hidden by the member's own save of that file, which was waiting to commit. Admission cannot cure that: it is what makes the save wait.

The real core [gave way after 3 s](bugs/118-a-queued-save-hid-a-colleagues-revision.md), but never once the save had been sent, and in an overload it has. Light devices never gave way.

## Why a sent save is harder

A queued save that shows as a copy is flagged, so that the shard makes it one. A sent one cannot be. It may yet merge with a later, equal revision, or bring back a file that was deleted meanwhile.
An edit, a move or a deletion of the "copy" would then follow it into the original.

| Option | Verdict |
|---|---|
| Hide the loser until it is answered | If the device goes offline, its own work is nowhere to be seen |
| Hold later ops until the answer, and rewrite them | It stops the folder's queue for a round trip, and a restart has to know what had been sent |
| Withdraw the op, and send a new file | The withdrawal waits in the same line, and can lose to the op |
| **Later ops name the file that they must stay apart from** | Chosen: three lines in the shard, and none that wait. If their parent ended in that file, they concern a new one |

The provisional copy takes the id that the shard will give it. So the real one never shows beside it, and only its name changes.

`device/race` has the rule, and both kinds of device carry it out. It is now a step in following the servers, where it was a pass each second. Joining directories is still that pass.

## What the 3 s had been hiding

| With no wait | Fix |
|---|---|
| A device that was reading a long log gave way to a winner that a later page deleted | It waits until it has caught up, which it already did before sending new files |
| A save that had won, and whose answer was late, lost to the revision on top of it | An op that the log has shown has not lost |
| A second copy appeared beside one that the servers had made, but that was waiting for its original | That one is continued |
| Offline, a name that had been given up was empty | It hands its bytes over, as for any change of hands |
| After a lost index, a save that equalled an old revision was dropped, since its note had the other name. That was a loss before too, after 3 s | Notes ignore a conflict name |

## The second cause

With the winner shown, 745 deliveries were still late. I guessed at other kinds of queued op. Of 1,864 files that were 5 s behind, 13 had ops, and the rest were waiting for a fetch.
A file with a download under way ignored the content that came with its next revision, and then had to fetch that too. A busy file never got out. Content that is whole now overtakes the download.

## Counts

`tenfold-links.toml` at `--scale 0.5` for 25 s, with a burst of 15 times for 10 s, before admission was changed. Light devices, 9,836 saves, one run each, on a shared machine at a load of about 170.

| Build | Each gateway's link, Mbit/s | Small files late | p99 from acknowledgment, s | Conflict copies |
|---|---|---|---|---|
| `451acebb` | 300 | 7,592 | 37.9 | 2,222 |
| The winner shows | 300 | 2,417 | 18.9 | 2,215 |
| The same | 400 | 745 | 12.3 | 2,065 |
| And content overtakes | 400 | 64 | 7.2 | 2,110 |

Of 176 files that were 5 s behind in the last run, 153 were waiting for a gateway to serve a fetch.

1,200 seeds each of `TestRandomChangesAtABusyGatewayConverge` and `TestRandomChangesBehindAnUploadConverge` all converged with no work lost. Three fail those tests for a mark of doubt that they do not expect:
seed 119 of the first, and 154 and 278 of the second, which do so at `451acebb` too.

`TestRandomChangesAtABusyGatewayHideNoColleaguesSave` then looked for each of a colleague's saves while nothing was answered. Of 3,000 seeds, 9 hid one, in three ways: a touch of a file that was deleted and made anew,
a new file under the name that an edited one was moved to, and a stale save on top of another save. With those added to the rule, none does.

## Changes that have not lost

Three full devices at 300 saves a second, behind gateways that took in 20 Mbit/s, waited a minute to commit. Each late delivery was listed beside its file's history, and the rule was read for other gaps.

| Queued here | The colleague's | Now |
|---|---|---|
| A second save, once the first was committed | A save | A bug |
| A save that the brake, a quota or a freeze refuses | A save | It gives way too. 1,500 random discards after that lost nothing |
| A touch | A deletion | The deletion shows, since the touch will be dropped |
| A move or a touch | A save | It did show, but full devices never told the checker |
| A save or a move | A deletion or a touch | What the device shows is the next revision in that chain, so the checker counts it as seen |

| Option for the last row | Verdict |
|---|---|
| Take the name away until the save brings it back | Work vanishes from under its author, to show a state that is about to end |
| Merge the colleague's mode into the queued save's file | The shard judges attributes against the queued op. A `chmod` back to the old mode would then look like no change, and be lost |

## Left

- A colleague's new mode or extended attributes show only once this device's queued save of that file is committed.
- A device that may only read keeps showing a save that it can never send.
- With about 17 Mbit/s up for each device, one run of two had 80 deliveries late, on light devices and mostly of files with nothing queued. Their fetches' requests probably queued behind the device's own commits.
  Short commits after a slow one would halve that queue, but would cut a link with a round trip over a second to an eighth. Not built.
- Until every metadata server is upgraded, a shard ignores "apart from". History then keeps what such an op changes.
- Light devices show the copy, but their workloads never touch it.
- A small save still waits for an earlier upload in its folder. It could be that upload's marker, so this rule does not end that.

## What waits and what gives way, as built

A revision waits while the file has a change of this device's that is unsent, is being written or held, or is [a database with a hot journal](../internal/device/sync/README.md#databases).
A save that has lost to it moves to a provisional conflict name at once, even if it has been sent, so that the winner shows. The servers still decide:
if they merge the two after all, the copy goes, unless it was edited or moved meanwhile. That waits until a device that has reconnected has read the log, and while it may only read the folder.
Any other queued change gives way too, within a second: a new directory merges, a deleted one comes back, and anything else steps aside to a conflict name.
An unsent edit outlasts a colleague's deletion, and takes their new attributes once it is committed. A move does not wait for it, and nothing waits for the saves that follow one which has become a conflict copy: they show in that copy.
Later revisions of other files do not wait for it. While a device takes in a folder's whole list of files, as on joining, lookups there wait.
