# Sending lost ops again as they were

**Problem.** A device kept only a summary of each file, and sent its last state. A renamed file then came either too soon or too late, and
[a rule on sizes](bugs/marker-sent-again-before-its-data.md) guessed which. A directory that was published by a rename showed before its contents.

| Option | Verdict |
|---|---|
| Keep every op with its bytes | A second history on every disk |
| A log for each folder, with a limit on its length | One more write for each save, and a busy file pushes out all the others |
| **Each file's ops, in the value that has its summary** | Chosen. No new key or write, and the same 90 days |

An op takes 56 bytes and its name. A save replaces the last one, whose bytes are gone, so a file that is saved a million times keeps two. Past 32, the oldest move goes.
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

## Left

- In the one, a deleted file is back after two plans that were never sent. An edit that waits so can become a conflict copy, and its deletion follows it there.
- A colleague's move that is sent again counts as one that a deletion had not seen, and no deletion beats such a move. In 12 of the 18 an op was dropped, and in the one other that we traced the mover carried the file back.
  Mending it needs the servers to order different authors' ops by their first commits.
- A member who connects before an author keeps a needless copy in quarantine. Dropping it when the content returns is wrong: a second restore can make it the only one.
