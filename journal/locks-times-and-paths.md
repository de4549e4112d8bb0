# Locks, times and paths across sync

## The problem

Six scripts with ordinary programs showed the mount misleading them, each without an error: `flock` let in a second holder,
incremental `tar` and `rsync` missed changes, Python could not import a file that was there, `getcwd` gave a path that was gone,
and a rename succeeded and was undone. In five of them sync changed something that a disk only ever changes through a system call.
Kernel behaviour below is from reading `fs/fuse` and `fs/dcache.c` of Linux 6.1, and a recent `fs/fuse/notify.c`.

## Locks

Each revision is a new inode, so that an open file keeps what it opened. The kernel keeps locks by inode.

| Option | Verdict |
|---|---|
| Hold a revision back while the file is locked | Breaks the ten seconds for as long as anyone holds a lock. It also misses a program that opened before the revision and locks after |
| Keep the inode, and change its bytes | Pages and size belong to the inode, so an open file would mix revisions |
| Copy the locks to the new inode, by opening it ourselves | There is a gap, we cannot see the kernel's locks without `/proc/locks`, and the client would hold files of its own mount |
| Keep only `flock` ourselves | The kernel allows that, and SQLite would not slow down. `lockf` would stay wrong |
| **Keep all locks ourselves, by lineage** | Chosen. The switch is for the whole connection: no file can stay with the kernel |

A lineage is a file's inode number, or that of an earlier revision which was open when it was replaced. The entry keeps it, which is less code than a table that must forget. A local rename takes it along,
and a local replacement starts a new one, as on a disk. `filelock` is the table. A waiting program costs a record, and no thread.

The cost, in µs for each call from Python, three alternating runs on Linux 7.3 with the load average near 100 on 32 processors:

| | Kernel's locks | Ours |
|---|---|---|
| Open and close, never locked | 49, 44, 38 | 48, 55, 41 |
| `flock`, then unlock | 2, 2, 3 | 46, 49, 23 |
| SQLite, one `SELECT` as its own transaction | 10, 11, 13 | 132, 107, 84 |
| The same with a write-ahead log | 5, 6, 7 | 52, 55, 41 |
| SQLite, one commit | 15,406, 12,883, 11,518 | 14,484, 12,818, 15,709 |
| The same with a write-ahead log | 2,797, 2,456, 3,850 | 2,434, 3,641, 4,437 |

So the smallest reads of a database are about nine times slower. We took that for the sake of a right answer.

A second look, for anything to remove. Medians in µs from Python, three alternating runs, load average 40 to 50:

| | Kernel's locks | Ours |
|---|---|---|
| An `ioctl` that the client refuses at once: a bare round trip | 12.5, 12.4, 13.3 | 13.6, 13.5, 12.9 |
| One `fcntl` lock | 1.0, 1.1, 1.1 | 9.7, 10.0, 9.7 |
| One `SELECT` | 11, 11, 11 | 51, 41, 46 |
| One commit, with no sync | 902, 669, 1,027 | 961, 789, 891 |
| One commit | 8,808, 9,535, 12,008 | 9,750, 11,928, 12,363 |

A lock costs no more than the emptiest request, and a `SELECT` is four of them. The reader answers in place, with no hand-off. While commits run, locks are 8% of the client's
processor time, and nine tenths of that is sending the answer. So only the kernel's own locks would be faster. With those, a program that opened before a revision and locks after it
excludes nobody, unless every open for writing holds revisions back, which breaks the ten seconds.

Of 29 lock scenarios played on a disk and on the mount, three differed, each by keeping a lock longer through a read-only descriptor. The times after 28 operations were all as on the disk.

What the protocol makes hard:

- **Interrupts.** We had declined them for good, and then a program whose request has been read cannot even be killed. They are now
  accepted, and ignored for all but a wait for a lock.
- **Closing.** `close` returns before its RELEASE is served. So a refusal is final only once every RELEASE queued before it is done.
  A lock that is granted needs no such wait.
- **Read-only handles send no FLUSH**, which is the only word of a process closing a file. Sending it always would add a round trip to
  every file that is read. Instead each lock also ends with the handle that it came through, and a file that has been locked gets FLUSH
  on later opens. What remains only ever keeps a lock for longer.
- **A process's locks and an open file description's look alike.** Both have an opaque owner and a process id. So we cannot end the first kind when its
  process dies and a child keeps the handle, and we report a deadlock for the second kind too.
- **Closing one revision keeps the locks taken through another.** A program sees two inodes. If it locks the new one and then closes the
  old, the rule for a single file would silently leave it with nothing.

A test plays 5,000 random calls on a disk and on the mount, and requires the same answers.

## Times

The stored ctime could not be reused: recovery reads "not zero" there as "written here". The entry has a new field, and old entries keep the time that they showed.
Stamping whenever an entry differs from its last state was rejected, since sealing and eviction change entries, and a ctime that moves
after `close` makes git hash the file again.

A directory's time moves wherever the kernel is told of a changed name. That alone would undo `tar` and `cp -a`, which set a directory's
time last: on other devices the files arrive after it. So a revision older than the one that set the time moves only the ctime, unless the
kernel knows the directory. Then a program may have listed it, and a missed file is worse than a wrong date.

**Wrong guess.** The code said that the kernel stamps mapped writes itself. It does so only with the write-back cache. We now stamp each
page that comes back. A program that writes through a mapping and then sets the time would lose that time, since its pages come later.
So before setting the time of a file that is open for reading and writing, we tell the kernel to drop its pages, which sends the dirty ones first.

## Paths

No notice moves a name. But a lookup that finds a known directory under a new name moves it there, with all beneath it. So after the notices the client
looks the new path up itself, with `O_PATH`. The old name is only expired, not dropped, so that `getcwd` does not fail in between; a kernel
without that flag (before 6.2), or a program that asks for the old name just then, leaves a short gap. The kernel answers `ESTALE` if it cannot lock
the old parent at once, so the lookup is repeated.

[The mount](mount.md#one-reader-of-our-own) once rejected a call on our own mount, because a process killed in one never exits. The guard has since ended that.
The kernel never moves a file's name in this way, so an open file that a colleague moves shows as deleted.

## Depth

Rename measured a tree only when moving it below level 64, to spare a walk under the core's lock. Each directory now keeps a bound on its height, as on the
servers, and only a bound that does not fit is measured. A directory from an earlier release is measured once, when it first moves deeper.

The servers could refuse a rename that did fit. A directory's move is sent at once while a deletion waits, so after removing the deepest
file they still saw the old height. Measuring now sends such departures first. Two devices can still pass the limit together, and one move is then undone.

The other limits of the servers (name, link target, size, attributes) were already refused by the call. A path of 65,000 bytes syncs.
