# Keeping what administrators decided

**Problem.** A restore undid every rewind and dropped history since its backup, and let a revoked device in until a colleague who had heard of it connected.
A recovery from before `folder empty` brought back files whose blocks were gone. The manual said to keep a note.

## Where a decision can survive

After the loss of every server, only the decider's machine, the backups' machine and the devices are left.

| Option | Verdict |
|---|---|
| Members relay rewinds | [Built twice, and taken out](bugs/stale-member-repeats-a-rewind.md): each knows only a prefix |
| Each command appends its own decision to a file | Misses the console's and colleagues', while looking complete. Each new command must remember to |
| Refuse a decision that cannot be written beside the backups | A backup disk's fault would stop the revocation of a stolen laptop |
| Servers write to the backups | They would need to reach them, and one intruder could then destroy both |
| Block servers and gateways keep the log, as they do their witnesses | Helps a recovery, but may be lost with the rest. Each entry would need a signature, or a block server could order a folder emptied. Not built |
| **The control group logs, and administrators copy the whole log** | Chosen |

The command that applies a restriction logs it, so no route can leave one out. A new kind, such as a person's grant, needs only its place in `control/restrictions.go`.
A new order on files needs a field in `wire.Order`, `Admin.ordered`, and a case in `repetition.run`.

The last decider's directory has everything, since each copies the whole log. The cluster knows the backups' paths, so a command on that machine writes there unasked.
From another it waits for `decisions keep`, until the oldest uncopied decision is 3 s old. So a script of a thousand removals waits once if nothing is copying.

No copy can prove that it is the last. So the cluster is unhealthy while one is overdue, `restore open` still asks, and devices still hand back what they know.

## Repeating

Restrictions go through the path that devices' lists use. Replaying the `Change`s was simpler, but each would count as new, and a replayed thaw would outrank a later freeze that only a device knows.

An order is kept as its request, not its ops. A rewind of a million files is then 200 bytes, and its ops would name parents that the backup lacks.

| Hazard | Answer |
|---|---|
| The control group is exported last, so a backup can log an order that its shard lacks | Each order has its folder's head and forks, and is judged against the folder |
| After a recovery, devices are at work before the repeat | It reaches only as far as the two histories share |
| A second rewind undid the first, whose repeat now lies past that reach | Repeated ops have their order's time of save. No other administrator's revision has one, and such revisions are always in reach |
| `empty` spared a locked file, and a restore ends all locks | The order lists what it spared |
| The restore is meant to undo a mistaken `empty` | `--except`, which is logged too. The backup itself never changes |
| `--except` comes after the order was repeated, and once reported success over an empty folder | It is refused, and `restore init` names the orders beforehand |
| The backups are unplugged or deleted, and the cluster stays unhealthy | `decisions clear`. It keeps their paths, since forgetting them would leave a disk that comes back unwritten |
| A rehearsal writes its decisions beside the real backups | A restore forgets their paths |

## Authors who missed an order

A repeated order finds only what the backup has. An author who had been away since before it sent the rest again, scrambled files included.

| Option | Verdict |
|---|---|
| The shard drops ops that an order covers | It cannot tell them from offline work of the same hours, which the order never saw |
| The order lists the revisions that it undid | Exact, but 16 MB for a million files, in every copy of the log |
| Repeat the order after each author returns | The harm shows meanwhile, and somebody must be there |
| **The folder keeps the order's description, and the author plans without those ops** | Chosen. Only the author knows when each was first acknowledged |

The description comes with the snapshot by which a device plans. What it leaves out goes to quarantine, as a colleague's lost content does, so a wrong match loses nothing.
A later rewind to before an order takes that order back. A device whose cursor had passed an order ignores it, since it saw the result.

Our first version left out a whole file whose deletion was undone, and so lost its earlier move: 1 of 40 random stories ended with a conflict name. Now only a file's last ops go.

A rewind lists the files that it left, as `empty` does. Its repeat had undone a file that was locked the first time.

## Authors who come before the repeat

Gateways run during a recovery, and a rollback is found only by a device that has connected. So an author can plan before the folder has the order's description.

| Option | Verdict |
|---|---|
| Keep gateways shut until the repeat | Does nothing for a rollback, and stops everyone if the command dies |
| Undo whatever was saved in the order's hours | Takes offline work that the order never saw, and `empty` would drop it for good |
| **An op that is sent again says where it first stood** | Chosen. It is about 30 bytes, on those revisions alone |

The repeat first stores the description and then plans, so each such op is either undone by the plan or refused by the shard.
We first let new directories through, for the sake of later work in them. Three of the rewind stories then kept stray directories, one under a conflict name.
Now they are refused too, and the device makes one anew when something needs it. A refused new file stays on its device, held.

## Content that was brought back

A member restored a deleted film after the backup, and evicted it. An administrator dropped the history, which cost the film nothing. Repeated on the backup, that drop took its only copy.

| Option | Verdict |
|---|---|
| Do not repeat if any save came between | Would almost never repeat |
| The order lists the blocks that it kept | As large as the folder |
| Drop the history, and hold back collection for a week | A member can be away for longer, and a file that was moved out has no revision left to find it by |
| **The folder notes the last revision that took up old blocks or moved a file out** | Chosen. One number in the order. If the backup lacks that revision, the history stays |

A `git checkout` counts too, so some histories stay needlessly. That costs room, and the restore says so.
Old content that a member saves as a new file is [listed in the order](bugs/repeated-drop-destroys-an-old-revision-that-was-copied-out.md).

## Backups from before the upgrade

| One history | The other |
|---|---|
| The fifth release took backups, and the cluster is upgraded | It took none, and the cluster is upgraded |

That release's backup left no record in the cluster. An alarm would be false in one of the two. This is a stated limit, with an upgrade step,
and `restore open` refuses until someone has answered for the missing decisions.

## Left

- A repeated `empty` drops no history past the first revision that replaces later work. `fsck` then names the missing blocks until `drop-history` is run.
- A recovery run from another machine than the decider's and the backups' must be given one of those directories.
- The log is never trimmed, like the audit log.
