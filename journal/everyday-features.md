# Everyday features in a huge folder

## The problem

Each command was first timed on a million files, 100,000 of them in one directory, and then used as a newcomer would.
[Another page](earlier-figures.md#features-on-a-million-files) has the final figures. Those here are single runs on a
machine with a load average of 40 to 100 on 32 cores, so only large ratios mean anything.

## What was slow, and why

| Feature | Before | Cause | Change | After |
|---|---|---|---|---|
| `ls -l` of 100,000 | 6.4 s | Two GETXATTR for each file, for its ACL and security label. We said "no such attribute", so `ls` kept asking | Say "not supported" | 1.6 s |
| Log of the folder | 20 s | 18 s of it was unbuffered writes of table cells. The device also held every revision | Stream pages. The first line comes in 44 ms | 5.7 s |
| A change of ignore rules | 3.5 s | It decoded every entry to find the ignored ones | Read that one field. A table of them would have needed a migration | 0.06 s |
| Scrub | 58 s | Two `lstat` for each of 900,000 files that were not here | List the store once | 21 s |
| Evict 100,000 | 33 s | Deletions waited for the disk one by one | Eight at a time | 16 s |
| Pin 100,000 | 25-36 s | A request and two fsyncs for each file | None | |
| Walk | 13 s | The kernel makes an inode for each name that we list | None. Listing names alone would slow `ls -l` | |

**Tried and dropped.** Pinning small files through the download path, which shares its fsyncs, took 33 s against 25 and 36.
Creating the files costs as much either way.

## The disk budget

The first version looked once a second, and then walked every entry to find the oldest. Reading it with a laptop in mind showed three faults:

- At the budget, which is where such a device lives, every read on demand cost that walk (3 s on a million files) and another to
  refill. A walk now yields victims for ten minutes, and refilling waits for 1% of the budget to be free.
- A file being played was evicted each second, with its read-ahead. It may now hold 48 MiB first. A fast read overshot a 50 MiB
  budget by 470 MiB between looks, so fetching 12 MiB now also prompts one.
- A file larger than the whole budget pushed everything else out before itself. It now goes first.

## Ignore rules

We had assumed that go-git matches as git does. Against `git check-ignore`, it differed on 182 of 600 random rule sets: `[!a]`
was inverted, and `**`, classes and escapes were wrong. git-pkgs/gitignore differed on 13, all with `\/` or `a**/`, and on
none without them. That comparison is now a test.

Rules in subdirectories were considered. A rebuild must know the rules before it judges what it finds, and a copied tree's files
would sync before its rules arrived. So only the top file counts, and `status` points out any other.

## Pausing

Someone on a metered link expects a pause to outlast a reboot. But a forgotten pause silently stops a colleague's work from
arriving, and scripts rely on a restarted device reconnecting. So a restart resumes unless `--persist` was given.

## Found by using it

- `zip` names its temporary file `ziAbc123`. Three quick saves left their history under those names. Rather than add a
  pattern for each program, any file made as `mkstemp` makes it now counts as temporary.
- `tar -S` wrote out all 20 GB of a sparse file, since we reported full sizes in blocks and no holes.
- `vouch rewind shared`, typed inside `shared`, meant `shared/shared`, and found "nothing to undo". So did any typo.
- A directory's log listed revisions that `cat` and `restore` could not find, once another file had the name.
- Progress counted whole files or whole blocks, and on a limited link all blocks finish together. It now follows the bytes that move.

emacs, nano, patch, unzip, cpio, make, Mercurial, git's worktrees and rebase, and Python's atomic writes needed no change. Some
ways of saving over an unseen revision did overwrite it: [naming and parents](naming-and-parents.md#the-parent).
