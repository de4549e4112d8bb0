# Where the device's speed stands against its goals

[The changes](device-speed.md) are beside `451acebb` here, on eight shared cores at a load of 50 to 170. Each figure is one run, so only a factor of two means much.

| Work | Before | After | Goal |
|---|---|---|---|
| Untar, s, where a file system that does nothing took 1.1 and 1.3 | 15.0, 27.2 | 5.2, 9.3 | Twice that floor: missed |
| Until read elsewhere, s | 17.1, 29.3 | 7.8, 13.1 | About 5.3: missed |
| The servers' processor time for that, s | 10.7, 18.6 | 3.5, 5.7 | |
| `git clone`, s | 4.3 | 2.8 | About 1.3: missed |
| A build, s | 2.5 | 3.6 | About 1.6: missed. The client's processor time was 2.1 and 2.3 |
| A lone save, ms | 7.2, 14.2 | 9.1, 14.6 | Half of Syncthing's: missed. In one run that took 11.1, this build 7.8 and `b510e50f` 7.1 |
| Three devices 20 ms away, offered 2,000 saves a second for 6 s: saves uncommitted at the end | 5,630 | 3,130 | All carried: missed. At a load of 165 it was 8,287 |

The lone save shows no gain, though a sleep of 250 µs now takes 0.33 ms and not 1.17. One guess is that the older builds, which the machine's processes kept waking, had sharp timers by accident.
Twenty devices were not measured, and neither were SeaweedFS and JuiceFS.

## A second round

**Roofline.** For `bench many`, the file system that does nothing takes 0.13 to 0.21 ms a file on a quiet 32-core machine, and the disk 0.03. Twice the floor leaves about 0.1 ms.
The mount's reader uses 0.47 on a shared one: sealing 0.17, creating 0.10, writing 0.10, and closing 0.06. No function has over a twentieth. **The goal needs a core that records a file once, not seven times.**

Seconds to write **4,000** files, on that quiet machine, whose runs still varied by half. Each variant is "after" with one change.

| Build | `many` | `untar` |
|---|---|---|
| Does nothing | 0.83, 0.53, 0.58 | 1.46, 0.86, 0.95 |
| Before, `ced07052` | 6.8, 5.3, 4.9 | 5.6, 3.6, 4.0 |
| After: the first three changes below | 6.3, 4.7, 5.3 | 5.5, 4.0, 4.1 |
| No spinning | 6.3, 5.2, 5.7 | 5.5, 3.8, 4.7 |
| Sealing behind the next create | 6.1, 4.7, 5.0 | 4.9, 3.8, 4.4 |
| Looking at writers every 8 ms | Timed out, 4.7, 4.9 | Timed out, 3.0, 4.2 |

| Change | Alone | Kept |
|---|---|---|
| An application's call spins for the core's lock for up to 100 µs | Up to 13% above, 18% once on the shared machine, and nothing at a load of 300. With every caller spinning it took 9% of a busy device's processor time | For applications only |
| Absent names are remembered, a first page is read once, and a closer once | Lost in the noise | Yes |
| A file that kept its turn is placed without a search of all that came later | 3% of a 10,000-file untar's profile, and it grew with files times directories | Yes |
| Looking every 8 ms in one program's burst | 4 to 29% less processor time, when tried for every burst. The narrower rule that landed was not timed | Yes |
| Sealing behind the next create | At most 11% | No: a killed client would hold several closed files, not one |
| A collector with twice the room | Lost in the noise | No |

`git clone` took 3.2, 2.3 and 2.7 s before and 3.1, 3.0 and 3.1 after, against the disk's 0.4. On the shared machine the order was the other way in two runs of three, so a loss is possible and unproven.

### A lone save

The lower quartile of 52 on the shared machine, in ms: the writer's rest 2.3, sealing 0.5, the commit and its push 4.9, applying 0.4, and the reader's next look and its sync 3.2.
With a quiet disk the rest, the commit and that sync come to about 6.5, so 5 needs one of them gone. Sending the block during the rest would save one sync on a near network and nothing at 20 ms, for twice the calls. Nothing was changed.

### Restarts

With 30,000 files unsent, the first read came after 1.75 and 1.85 s, and after a lost index 3.1 s, on the shared machine. Each unsent entry is decoded twice and recorded again, which is about a third of the start's processor time.
The goal is a twelfth of today's time, and still needs entries that are recovered only when they are met. Nothing was changed.

### Three Blenders

**A wrong guess:** that the claim's speed was the limit. Renderers that claim one frame together finish it together, and so collide on every later one. [A patch](device-speed-break-step.patch) pauses the one that came second once, for 50 to 500 ms, as it goes to write that frame.

| Tries for 24 frames, at a load of about 300 | Without | With |
|---|---|---|
| Frames of about 1 s | 29, 31, 24 | 25, 25, 25 |
| Of about 0.45 s | 32, 33, 33 | 31, 25, 32 |

Why the short frames still collide was not traced. **It is not in the product, so the goal of 26 is missed:** it is new state and a new wait for one program, which the closed rules forbid, and it helped at only one length of frame.

## Beside the last release, on a quiet machine

[Earlier figures](earlier-figures.md) has the times of `f13e7734`. These are the writing device's processor seconds in the same three runs, from its start.

| Scenario | `f13e7734` | `b510e50f` | Syncthing |
|---|---|---|---|
| `pair` | 0.71, 0.73, 0.57 | 0.59, 0.64, 0.51 | 1.44, 1.53, 1.23 |
| `many` | 18.2, 16.8, 11.8 | 24.0, 24.2, 18.7 | 117, 110, 101 |
| `large` | 7.3, 6.8, 6.2 | 7.3, 6.7, 6.3 | 5.1, 4.8, 4.6 |
| `untar` | 19.0, 17.0, 11.9 | 48.8, 40.3, 36.4 | Cut off, 113, 108 |

Why lone saves cost more was not traced. The new build went first in every turn, so the order may count.
A run was expected to take 320 s, and took from 368 to over 400. That cut the first one short, and left no time for the other scenarios.

## The whole table, on `18bf7958`

[The manual](../docs/performance.md) has the times. These were seen too, and none was traced.

- A 4 KiB edit put 4,135 KiB on some device's link in both runs. That is the most of five edits, so it does not say how many cost as much.
- In the busy folder the slowest 1% started 28 to 34 s late, and then took under 0.4 s. The machine was 41 to 43% busy.
- After a lost index, the newest save could be read after 7.9 and 7.7 s, which is half the time until in sync.
- `BenchmarkRebuild` trips the brake in its third round, with 500 files as with 100,000. So `test/performance.sh` starts each run afresh.
- Behind 200,000 new files, a save showed after 6.4 s, and the device caught up in 38 s. That is one run. On an overloaded machine it had shown after 46.5 s.
