# Sending lost ops again as they were

**Problem.** A device kept only a summary of each file, and sent its last state. A renamed file then came either too soon or too late, and
[a rule on sizes](bugs/marker-sent-again-before-its-data.md) guessed which. A directory that was published by a rename showed before its contents.

| Option | Verdict |
|---|---|
| Keep every op with its bytes | A second history on every disk |
| A log for each folder, with a limit on its length | One more write for each save, and a busy file pushes out all the others |
| **Each file's ops, in the value that has its summary** | Chosen. No new key or write, and the same 90 days |

An op takes 73 bytes and its name. A save replaces the last one, whose bytes are gone, so a file that is saved a million times keeps two. Past 32, the oldest move goes.
An op that is sent again is not recorded, so the record stays in its first order through any number of restores.

The summary stays. It says whose each aspect of a file is, and what the work was built on, which needs colleagues' revisions too.

## The plan

The lost ops are sorted by time and followed in a model of the servers' tree. One author's always fit. Where colleagues' work is missing, three rules mend them:
make a directory when it is needed, clear a name when it is needed, and pass over a place that cannot be had. That replaced the rule on sizes and five passes over the files.

- A file is created by its last save. Sending those bytes at its first would put a finished status before the data.
- A directory that came and went comes and goes again, or what was prepared in it would show early.
- Two people may both have renamed `untitled`. So a creation at a passing name never merges, unless the ids are equal, which is a rule of shard format 6.
- The fifth release kept the positions of a file's last save and move, but no former name. Such a file is saved as `moving-ID`, and renamed in its turn.

## A second restore

A file's last queued op carries how the file stood before the plan. If that history is lost too, the ops are withdrawn and planned afresh.
That left 7 of 500 stories wrong. Most had new work queued on a lost edit, which the plan rightly left out. The new op now carries the record, and counts as built on that edit.

A cursor at a fork is in both histories. The next revision tells them apart, since the first after a fork names it. Our first version let any update confirm the history, and its test failed 11 times in 300.

## Figures

Seeded stories of random creations, edits, moves and deletions among four names, against the real shard in memory.

| Stories | Wrong before | Wrong now |
|---|---|---|
| 19 pipelines, whose log must come out as it first was | 17 | 0 |
| 40 with a second restore before anything was sent | 16 | 0 |
| 500 with three restores in any order, and work between | 100 | 0 |
| 1,000 more of those, with seeds that we had not worked on | Not run | 5, and 1 once a deletion that finds its file lost is recorded too |
| 500 with three authors, whose tree must come out the same | 72 | 72 to 79 |

None of the last row lost content. Of 72, 35 end with a conflict name, 18 with a deleted file back, 16 with an extra empty directory, 2 with an empty one missing or elsewhere, and 1 with a file elsewhere. We expected that row to improve. Authors still send independently, and passing names add a few collisions.

## Deletions among several authors

A move that was sent again counted as one that a deletion had not seen, so the deletion was dropped, or the mover carried the file back. An edit or a creation did the same if its author had never heard of the deletion.

| Option | Verdict |
|---|---|
| The servers order authors' ops | They would have to wait for authors who may never return |
| Compare the times of the first commits | Wrong across histories: a deletion made after a restore would outlast a lost edit that nobody else had seen |
| A tombstone for each lost deletion | Every device would send 90 days of deletions for files that the servers lack, and the dropped edit would be in no history |
| **Each op names its first position, and the history that had it** | Chosen. It needs no clock, and 17 more bytes for each op on the device |

A deletion is not weighed against moves from its own history, unless one undid it there. Whoever deleted a file does so again on seeing a revision that only repeats what came before.

| Seeded stories, with `-seeds 1000` | Wrong before | Wrong now |
|---|---|---|
| 48 of one deed, one deletion and an order of connecting | 29 | 0 |
| 1,000 with three authors, whose contents must come out the same | 28 | 0 |
| 1,000 with three restores, work between, and nothing sent | 20 | 1, with a needless conflict copy |

We worked on the first 500 seeds of each. The last row had another cause than we guessed: a save that had been told to make its file anew stayed so when a newer backup had the file.

## Left

- A member who connects before an author keeps a needless copy in quarantine. Dropping it when the content returns is wrong: a second restore can make it the only one.
