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

## Finer cases

[The manual](../docs/using.md) gives the rules. These are the cases that they came to at `5bf5791d`.

The log gives the time of each save, offline too, and `--json` adds when it was `committed`. A device says only how
long ago it saved, so a clock that is steadily wrong does no harm. A save is never dated in the future, or before the
file's previous revision, the last revision that its device had received, or the last connection since its client started.
If the device's clock puts it well outside those bounds, it has the time of its commit.

A tree comes back with all that one run of a program deleted in it, or that went with no pause of two minutes. `restore` names the deletion before those if it may belong with them.

| A file is left when | The rewind |
|---|---|
| A colleague saved, moved or deleted it on top of a change that is undone | Keeps the colleague's change, which may hold the device's bytes |
| It was saved offline before the time, and arrived after it | Keeps that save. Go further back to undo it |
| The servers' clocks have gone back, so its change may be from either side of the time | Believes the times that agree with the history before, and names the file either way |
| Another file has taken its name | Brings it back beside that one, under a conflict name. Directories merge |
| It is a directory that holds files that stay, or moving it back would put it inside itself | Keeps it where it is |

Ignored files work normally, but stay on one device, so no server has a copy of them. `vouch ignored [PATH]` lists them, with their sizes and why each stays. As in git, a file that already
syncs goes on syncing. One that is only queued, as during a pause or an outage, is stopped by anyone's new rule or by a move of it or its directory to an ignored place. So is one that a program
puts where another has just deleted it, or moved it away without reading it since, and `vouch status` says so. A rule comes too late for a file that has left,
so what `tar`, `cp` and the like bring in [waits for up to 8 s](../docs/syncing.md#when-a-change-leaves) for a project's `.vouchignore`.
[Likely secrets](../docs/secrets.md) stay without any rule, and `vouch status` names a file that left before its rule came.

Moving a file that syncs to an ignored place deletes it for everyone else. If it is on demand it is fetched first, whatever the budget,
and `vouch status` lists it until then.

| What happens to a once-ignored file | It |
|---|---|
| It is edited, replaced, or deleted and made again | Stays |
| A backup or working copy is named after it, such as `NAME~`, `NAME.bak`, `NAME.tmp` or `NAME.a8Kq2z` | Stays, and so does the copy |
| A program that has opened it writes a backup, or a file made by `mkstemp`, beside it | Stays, and so does that file until it is renamed into place |
| A program that has opened it, or another of the same pipeline or script, writes a file such as `tmp`, `out.tmp` or, beside it, `NAME.123` | Stays, and so does that file until it is renamed into place |
| It is given a hard link, unless that is from a temporary name, such as `a.tmp`, to another. `.env.staging` is none | Stays, and so does the link. A synced file that it replaces is deleted for others. One program's link and unlink count as a rename |
| A synced file takes its name | Is moved aside and stays. So do the saves of a program that read it, until that reads the new file |
| It is renamed to a temporary name, a backup's, or one that begins with its own, or no rule matches it and it is moved under the same name | Stays |
| Its directory is renamed, even to another folder | Stays, unless that had a temporary name, such as `shot.tmp` or `_staging`. What everyone had before the directory was moved to an ignored place syncs again |
| It is moved under the same name, which a subdirectory's rule picks out, as `*.key` does and `*` does not | Stays, unless everyone had it before it was moved there |
| It is renamed here from a temporary name, or from one that a rule matches, to an ordinary one | Syncs |
| It is moved here out of a once-ignored directory | Syncs |

| A new file that | Does this |
|---|---|
| Is in a once-ignored directory, or one whose files a rule such as `private/*` had covered | Stays, until that directory is accepted |
| Matches a rule that reached its directory before that was moved | Stays, until that directory is accepted |
| Matches rules whose file is now absent, empty, cut short or taken back by a restore | Stays. Accepting such a file, or the folder, ends those rules |
| Matches a rule in a held or open `.vouchignore`, or in a conflict copy of one | Stays |
| Matches a rule that was removed from the file | Syncs, once the new rules are 5 s old |
| Is queued after a start, a pause or an outage | Waits, with the other changes, until the device has caught up and read the rules. It gives up after 30 s without progress, or ten minutes |
| Is made while rules are on their way to this device, or a directory's first rules cannot be read | Waits for them |

`vouch accept` of a directory also publishes the held and open files in it, and `vouch discard` takes a directory too, but not its ignored files.
A copy of an ignored file stays if it keeps a name such as `*.key`, `*.pem` or `credentials.json`. Any other copy is a new file, and syncs unless its script renames it back over the ignored one within 2 s.
A write through an ignored hard link to a synced file changes both, and is [held](../docs/programs.md#held-files).
