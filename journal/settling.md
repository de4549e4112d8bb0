# How long a change waits for the rest of a save

## The problem

A deletion, a file's move and an empty file waited 400 ms in case they began a longer save. They are 7% of the peak's saves, and since nothing
[overtakes them](cause-before-effect.md), an idle fleet's p99 was 410 ms and a busy device's median nearly that ([busy-device.md](busy-device.md), cause 4).
Deletions alone are 3%, so no rule that leaves them at 400 ms can reach a p99 of 250.

All figures are from a 32-core machine that other work held at a load of 5 to 100.

## What real programs do

The time from a name's going to its coming back, seen by inotify on a plain disk, 15 times each. `rsync -b` and `perl -i.bak` leave no gap.

| Program | Median, ms | Most |
|---|---|---|
| vim, emacs, `git checkout`, `tar x`, `install`, `cp -b`, `ld`, `sed -i.bak`, Python's `fileinput` | 0.0 to 0.6 | 1.6 |
| `rm f; date > f` | 0.6 | 0.9 |
| `mv f g; sort g -o f`, and `make` with `rm` and then `ar` | 2.9, 3.4 | 4.0 |
| `rm f; python3 ...` | 36 | 45 |
| `rm f; gcc ... -o f` | 47 | 60 |

One program is always quick. The long gaps are all between *two* programs, and the first has ended by then. So the plan with which I began,
to end the wait when the deleting program exits, is wrong in just the cases that the wait is for.

## Options

| Option | Verdict |
|---|---|
| A shorter wait for all | 20 ms shows the gap of `rm; gcc`, and any figure shows that of a starved script |
| End it when the program ends | See above |
| End it when the program goes on to another name | `rm a b; make` and `git checkout` go on to other names and then come back. Not built |
| End a deletion's wait when its program sleeps | A downloader that awaits its server looks just like a file manager that awaits its person. A gap is worse than a slow deletion. Not built |
| Learn each program's habits | An interpreter has none, and the first mistake is a gap. Not built |
| End it when the process group is empty | One system call, but a terminal's shell gives each command of a line its own group |
| **Look at the nearest of the program and its ancestors that still runs** | Chosen |

If there is none, or it is a terminal's shell that has no child and sleeps on input, the job is over. If it is any other program that so rests, only a move between ordinary
names is let go, and only if the program never knew the file: a mistake there splits a history, but the bytes stay in sight. Whatever cannot be seen counts as working.
The looks come at 20, 40, 80, 160 and 320 ms, outside the core's lock, and one look serves all the changes of a burst.

| Until the name is gone on another device; `vouch demo`, median of 7 | Before | After |
|---|---|---|
| `rm f` at a prompt | 416 ms | 43 |
| `mv f g` at a prompt | 417 | 39 |
| `rm f; sleep 0.1` at a prompt | 417 | 223 |
| A rename by a program that then waits for input | 421 | 33 |
| A deletion by such a program | 420 | 413 |

**The simulator flatters this rule.** Each of its saves has always been a program of its own, with no parent, so all its jobs are over at the first look. A studio whose deletions
come from file managers and long scripts, at over 1% of its saves, still has a p99 above 400 ms.

## A broken promise that was the checker's

The reference fleet reported that a backlogged full device had committed a deletion of its own conflict copy before 5,400 earlier saves. A full device's saves are matched to revisions by their
traces. This deletion had followed a lost save into its copy, so its name did not match, and the last resort was *any* deletion by that device, latest first. That picked one which had lost a race
half a minute later and had no revision; 5,400 saves is that device's backlog. That run's history was not kept, but `busy-device.toml` at 20 ms gave the same report, and a test shows the mismatch.
A deletion must now match by the stem of its name, which is stricter.

## What each change gained

`busy-device.toml` with three full devices, one run each, at a load of 70 to 125. Only the large differences mean anything.

| Round trip | Change | p50, ms | p99 | Mean committing | Mean fetching | The same in the slowest 1% |
|---|---|---|---|---|---|---|
| 20 ms | Before | 592 | 2,093 | 472 | 111 | 1,799 |
| | The wait follows the job | 145 | 2,069 | 105 | 85 | 2,096 |
| | And so does the name of a stale save | 147 | 930 | 113 | 36 | 479 |
| 200 ms | With several commits out | 321 | 2,031 | 366 | 126 | 1,960 |
| | Followers go to the copy, and moves pass edits | 394 | 1,967 | 383 | 125 | 1,419 |

## A stale save's two seconds

They let a program open its save again without finding a colleague's document there, which it would then count as having read. A job that is over opens nothing,
so the same look ends this wait. Keeping the name "only in that program's view" would need the kernel to cache neither answer, and was not built: an editor that stays open still holds the name for 2 s.

## An arrival behind this device's own queue

| Option | Verdict |
|---|---|
| Let the ops go on without an entry, as after a stale index | The person's save is nowhere to be seen until it is committed, and stays so offline. Not built |
| Foresee the loss, and show the copy at once | It has no name or id yet. The servers compare bytes, so the guess can be wrong, and two names then stand for one file, which has lost content before. It suits a core that replays its ops on the remote tree. Not built |
| **Once an op has been answered with a conflict copy, give its followers to that copy** | Chosen. It acts only on what is certain |

A move now waits only for ops that change names, which also frees the name of a new file that lost. So an arrival waits for the queue once, where it could wait for ever.

**It is still a miss in an overload.** Of the samples of waiting arrivals at 200 ms, 56% awaited bytes, 23% an op that was older than the arrival, 14% a name, and 5% a later op, which is the kind that
this change is for. One pass of the queue is enough to break promise 4 for a contested file if commits wait over 10 s.

Light devices now call the same two functions, and wait for a name that a file with ops still has. That raised their mean fetching at 200 ms from 64 to 91 ms, beside a full device's 125.
They still do not keep a conflict copy back behind an unsent deletion of its original.

## A silent overwrite that the busy folder found

Three runs in about fifteen broke promise 2 in the same way, the first of them before arrivals could pass edits. A program read a new file of this device's. That lost its name to a colleague's *move* of
another file, whose content this device had itself written. Own content never made a program stale, so the save replaced it unread. Content that a colleague moves now counts as the colleague's.
The price is a conflict copy where one program here saves over another's unread save, with such a move in between. Counting the move to a conflict name too began a needless second copy for an open editor.
None of the next 25 runs on new seeds broke it. At a load above 100, two of those missed promise 4, and one gave no report in 150 s.

## The simulator's disk

Its one lock was held for a quarter of a busy device's time, and was 13% of all waiting for locks; the core's lock was 45%, and the index's and the journal's fsyncs 34%.
Calls now overlap while no fault is armed, and take turns as before while one is, so a seed replays as it did. The machine was too loaded to show what that gained alone.
A busy full device uses about 1.1 cores, spread thin: 35% in the simulated disk and the system calls beneath it, 10% in ending transactions, and 6% compressing. I found no one thing worth changing in a core that is to be replaced.

## News behind a backlog

A device returns to 200,000 new files, and a colleague saves. Reading the log costs 27 µs a file, so 5.4 s is this core's floor. One run each.

| Change | Files | Load | The save shows after | All is here after |
|---|---|---|---|---|
| Before | 100,000 | 177 | 14.3 s | 59 s |
| An update with no blocks queues its downloads at once | 200,000 | About 100 | 8.6 s | Not timed |
| Up to 128 tiny files download at once | 200,000 | 25 | **29 s** | 34 s |
| Only a catch-up's last page has blocks | 40,000 | 13 | 6.7 s | 8.8 s |
| A large update has more workers | 40,000 | 15 | 1.6 s | 8.0 s |
| All of these | 200,000 | About 20 | **8.0 s** | 49 s |

The next update waits while the last one's own blocks are stored. Four workers did that, taking turns at the core's lock with the queue's 128, so a wider queue made the news *later*.
I first blamed the blocks in the early pages alone, and found the rest in a profile of waits.

I did not batch fetches, which needs a new call. A lane of 128 gives the same files for each round trip, and costs the gateway what it did: about 200 µs a block, which only a batch would save.
With a light device away from the busy folder for 10 s, the p99 in four runs was 128, 264, 360 and 430 ms with 32 at once, and 129, 139, 149 and 161 with 128.

## Where it stands

Against `29b33fe` at a load of 20 to 30, one run each. The later figures include the same day's changes to the outbox and the servers.

| At a 20 ms round trip | Before: p50, p99 | After |
|---|---|---|
| `busy-device.toml`, three full devices | 423, 1,166 ms | 45, 151 |
| `real-packets.toml` | 32, 431 | 28, 219 |
| Its deletions | 426, 490 | 47, 159 |

The quiet office's goal of 120 ms is missed. Its files of up to 64 KiB have a p99 of 120 ms, and those of up to 1 MiB have 497.
A deletion's floor is the round trip and the 20 ms, which is 7 ms below its median.
