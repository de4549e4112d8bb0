# A queued change hid the save that revived its file

- **Found by:** A model, tracing the few late files that every burst at starved gateways had, with no late news and no slow fetch.
- **Showed as:** One device has a save, move or deletion of a file waiting for its turn. A second deletes the file, and a third's save brings it back. The first did not show that save until its own commit was answered.
- **Cause:** A revision was taken for a rival only if the one before it was alive. The random tests had two devices, and this takes three.
- **Fix:** A colleague's save that follows a deletion beats what is queued (`race.Revives`). A move that follows one does not: it brings back the content that the ops were made from.
- **Tests:** `TestASaveThatRevivesAFileShowsWhateverAwaitsItsTurn`: 298 of 600 seeds failed before, and none after. Three rows of `TestWhatShowsBeneathChangesThatHaveNotLost`.

## Most of those late files were the light device's own

We suspected a fetch that waited behind a commit, or a long back-off. It was neither. Each late delivery was printed beside its file's log and the device's saves, and so was each file's state once it was 10 s behind.
In the runs with no late news, every late file had a change of that device's queued on it.

| Queued here | The colleague's | The real core | The light device, before |
|---|---|---|---|
| A save, move or touch | A touch | Reports it as shown (`race.ShowBeneath`) | Said nothing. The checker allows for a save that comes next in the chain, but not for one that a third device then beats |
| A save, and a new file | A move to the new file's name | The new file steps aside | Waited for its commit |
| A move, with a winner's bytes on their way | | The next program waits for those bytes | It saved over the old ones, which could hide the winner again |

The light device now does as the real one. `TestWhatShowsBeneathQueuedChangesIsAsOnARealDevice` plays the real core's table to it, and those rows failed before. The checker and the workload are unchanged.

The first row changes what is reported, and nothing that a person sees: on both kinds of device the name gives the device's own save, made from the bytes that were touched.

| Option | Verdict |
|---|---|
| Have the checker excuse any file with a queued save | It would have hidden the real bug |
| Report a touch unless the file is marked as beaten | The light device keeps that mark after the winner shows beneath a move |
| **Report it if no revision that has yet to show has changed the content** | Chosen. A snapshot counts as all the revisions that it skips |

## Counts

`tenfold-gateways.toml` cut to 15 s, with a burst of 4 s, 2,400 light devices and 0.2 cores for each gateway. Every build ranked fetches of newly announced content as promised. The machine was shared, and 76 to 100% busy.

| Build | Runs | With late news | Late files in each of the others |
|---|---|---|---|
| Before | 5 | 3 | 4 touches; 5 touches, 6 deletions and a move |
| Touches are reported | 3 | 2 | 2 moves, 2 saves beneath a move, and a deletion with a revival |
| All four changes | 7 | 5 | None; 1 deletion |

Only the last two runs of the first and third rows were side by side. They had 1,016 and 12 small files late before, and 0 and 1 after.

## Left

- **The collapse.** In the ten runs with late news, 220 to 6,119 small files were late, mostly with nothing queued. Nine fell to 54 to 116 commits a second, against 175 to 286 in the runs without.
  In seven, gateways took in 1.7 to 3.1 GB for 1 GB of saves, which suggests that commits were being sent again. See the leads.
- **A colleague's deletion does not show while this device's save of the file waits.** That is [by design](../lost-races.md#changes-that-have-not-lost), since the save would bring it back.
  If a third device's save does so first, over 10 s later, the checker rightly counts the deletion as late.
