# Returning crowds, dead revisions and bursts to large folders

These follow [admission](admission.md#missed). [Busy folders](bugs/a-busy-device-has-one-commit-out.md) and [queued changes](lost-races.md#changes-that-have-not-lost) have entries of their own.
Unless it says otherwise, a figure is one run on a shared machine at a load of 100 to 200.

## A crowd that returns

In `crowded-return.toml`, returning devices took up to 15 s to be in sync, with a third of the window, while new commits had the rest. 732 deliveries were late.

| Option | Verdict |
|---|---|
| Catching up always goes first | A first sync would stop everyone's saves for hours |
| **It goes first from 3 s after the return until the 10 s are up** | Chosen. A crowd that is quick costs others nothing, and one that is too large costs them 7 s |

## A log that is mostly dead

A device that is behind by 20,000 revisions more than four times the folder's files is told to take a snapshot. The shard decides, since it knows both numbers, and older devices gain too.
Lookups wait during a snapshot, which is why the factor is not one. Its gain was not timed.

## One update that is larger than the window

Eight folders of 500 offered 20 saves a second to four gateways with 500 Mbit/s each. The links were 56% busy.

| Build | Commits a second | Packets sent again by one gateway | Late |
|---|---|---|---|
| Before | 9 | 29,686 | 0 |
| The window holds at least eight commits | 5 | 151,668 | 38,916 |
| That, and an update sends half the window at once | 6 | 88,503 | 2,871 |
| An update sends the window's size at once, and not its ceiling | 13 | 6,451 | 0 |
| **The same, but at least the floor** | 14 | 892 | 0 |

I had guessed that the window was too small. It was loss that left the links idle. Without the floor, gateways short of processor time carried 181 commits a second against 214, probably since a fetch costs more than content inline.

## Together

A quiet 32-core machine ran these four at once, three times for each build, for at most 66 s. `d7ad9eda` is against `cd14adf1`, which has other work too. Times are p99 in seconds, for files up to 1 MiB. A dash did not end.

| Workload | Figure | Before | After |
|---|---|---|---|
| `crowded-return.toml` for 44 s, with 600 devices away for 30 | Back in sync | -, 7.2, 6.7 | 5.4, 4.6, 4.4 |
| | From the save | -, 9.5, 8.2 | 10.9, 6.7, 7.5 |
| | From the acknowledgment | -, 0.9, 0.7 | 1.0, 0.6, 0.8 |
| `tenfold-few-folders.toml`, with a burst of 2 s | Quiet folders | 2.0, 0.8, 1.1 | 1.4, 0.6, 1.3 |
| `busy-device.toml` at 2,000 saves a second and 20 ms, for 6 s | Carried a second | 801, 1,168, 1,147 | 1,099, 1,337, 1,194 |
| `tenfold-gateways.toml`, with a burst of 2 s | Commits a second, until the last | -, 282, 257 | -, 209, - |
| | Late | -, 0, 6 | -, 31, - |

No other run that ended had a late delivery. The last row is a loss: the shard's limit had become too slow to shrink. So a commit that is 200 ms late now shrinks it by itself, and the best time is forgotten a quarter as fast.
Side by side on the shared machine, that carried 242 and 236, with 0 and 25 late, against 254 and a run that did not end. The busy folders' workload kept its gain, with a p99 of 190 ms.

## Missed

- **Gateways with a fifth of a core for 1,200 devices can still collapse** in a tenfold burst, before these changes and after: to 41 and 14 commits a second, in two runs side by side. They took in three times the bytes. The cause, and the late deliveries of the other runs, were not traced.
- **No tenfold burst was carried for a whole minute.** `tenfold-links.toml` at `--scale 0.08` had not drained after 12 minutes. The window's floor is two seconds of such a link.
- **Quiet folders in a flood, and folders of 500 in a burst,** are as in the table, against goals of 0.3 and 1 s. A commit's room on one gateway still lapses after 100 ms while it waits for another's.
- **Three full devices carry about 1,200 saves a second.** Committing takes 80 ms, but a save takes 30 ms to write, and waits 2 s to start. A quarter of their processor time is the simulator's disk.
- **News still waits behind a folder's list of files.** Asking the servers for each name meanwhile was not built: after a lost index only the survey of the disk tells whether unsent work has that name.
- **Blocks that are put ahead are still not admitted,** and a small save still waits for an earlier upload, as promise 7 requires of a marker.

## The rules as built, with their numbers

Past capacity, commits wait unacknowledged so that updates need not. A commit needs room under two limits, each of which holds at most about a second's work.

| A gateway limits | That shrinks while |
|---|---|
| Bytes on their way to its devices: its **window** | Most deliveries queue for over 100 ms |
| Its commits to each shard | Every commit, of several folders, queues for over 40 ms to be stored and proposed |

- **Content waits on its device.** While a folder's commits wait over 100 ms, its updates and replies say `busy`. A device then sends an `offer` with a commit's size, and the commit when it is given its `turn`.
  While 16 commits wait with their content, more are left unread, to be offered. Blocks that are put ahead of a commit are not offered.
- **A commit takes its room first:** its small content, once for each member, on every gateway that has members. Its content is carried there before it is proposed.
  A gateway that is silent or slow is passed over, and its devices fetch from the block servers.
- **An echo gives the room back.** The device answers it once it has taken in everything before it.
- **Folders take turns.** Content that an update left behind goes first, and then the folder that has lately taken least. None holds over half the window, and no slow device counts for over a fifth.
- **Devices that are catching up** share a third of the window. From 3 s after one returns until its 10 s are up, it goes ahead of new commits. If the log that it missed is mostly dead revisions, it takes a snapshot instead.
- **An update carries only the content that fits** the device's pace and the window. The device fetches the rest, and so skips what has been replaced.
- **Blocks over 1 MiB** have a window of their own, and are spaced out while small saves are late, for up to 6 s.

Offers wait as long as it takes. Fetches, and commits that were not offered, are told Overloaded after 20 s.

A gateway's **lag** is how long work has waited for a full window, that of large blocks apart. [The metrics](../docs/operations.md#is-anything-wrong) show it.
