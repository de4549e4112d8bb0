# The mount

## The problem

Every save passes through FUSE, so the mount has to be both a faithful witness and pleasant to work in. Earlier
measurements showed that checksums cost nothing and kernel round trips cost everything, and that RELEASE arrives after
`close` has returned, so a stock server lets a reopen or a rename overtake the end of a save.

Figures are from a 32-vCPU AMD EPYC guest on Linux 7.3, with ext4 and no journal. "Busy" means that other work kept the
load average at 12 to 140, so only ratios within one row mean much.

## One reader of our own

go-fuse's server starts a goroutine whenever none is reading, so requests finish in any order. We keep its codec
(`ProtocolServer`) and run the loop ourselves: one reader answers in place, in the kernel's order. That gives three things.

- Opens, creates, renames, unlinks and attribute changes wait for every earlier RELEASE, so the core has no logic for an
  overtaken one. The kernel holds RELEASEs back once 1,024 are queued, which merged two saves, so after a crowd of them
  these requests wait for the queue to empty.
- `wait` and `status` get a barrier: the reader reports when it has seen the queue empty. The obvious barrier, a system
  call on our own mount, was rejected because a process killed during one can never exit.
- The reader can poll for 200 µs after each request. It sleeps in `poll` otherwise, and so does its watchdog.

A request that takes over 1 ms loses the reader's role to a new goroutine. Fsyncs and large reads give it up at once.

## Where a round trip goes

`dd bs=4k` into a file system that does nothing, busy machine, three runs:

| Reader | Each 4 KiB write, µs | Each 1 MiB write, µs |
|---|---|---|
| Sleeps at once | 26-51 | 937 |
| Polls | 35-41 | 1,130 |
| Polls, handle skips the page cache | 26-34 | 646 |
| Pinned to one CPU, application free, sleeps | 79-86 | 1,117 |
| Both pinned to one CPU, polls, skips the cache | 13-15 | 200 |

With the real core, polling took an untar of 5,000 files from 4.6-5.3 s to 2.5-3.3 s, and 64 MiB of 4 KiB writes from
1.4-1.7 s to 0.8-1.0 s (busy). A 4 KiB write then takes 55 µs: 13 of work, 10 to send the reply, and about 30 for the
application's halted virtual CPU to wake and send the next. Sharing its CPU would avoid that, but the scheduler moves a
woken application to an idle one, as the fourth row shows, and a file system has no business pinning applications.

So the floor is about 40 µs a request here. `tar` as root makes eight or nine for each file (LOOKUP, CREATE, WRITE, three
SETATTR, GETXATTR for its chown, FLUSH, and on some kernels GETATTR), which is 3.2-3.6 s for 10,000 files before any work.
The loopback has no extended attributes and no permission checks, and makes two fewer.

**Wrong guess.** The earlier study put the tuned loopback at 100 µs a request, which made three times faster look
reachable. Measured beside us it takes 44-64 µs, and three times that speed is below the floor.

## What was done

| Change | Effect |
|---|---|
| No OPENDIR, no FLUSH on read-only handles, hour-long caches with explicit invalidation | A repeated `git status` hardly reaches the device |
| Write-only and truncating handles skip the mount's page cache | One copy fewer, and no GETXATTR before a write |
| Commits rest during a burst ([syncer](syncer.md)), bodies are made ahead, the collector gets room while busy | Writing 10,000 files went from 10.3-13.1 s to 4.4-4.9 s (quiet machine, three alternating runs, with some work on the index) |
| Request buffers are mapped | A third of all allocation during an untar was 2 MiB buffers, lost to collections between hand-offs |
| 4 MiB of read-ahead, where root may set it | Reads from a cached body rose from 0.85-1.2 GB/s to 1.2-1.6 (busy) |

Skipping the page cache cost a data-loss bug: for such a handle the kernel sends no FSYNC after an `O_DSYNC` write, only a
flag on the write. A power-cut test on a loop device found it. It also needs a kernel that drops cached pages after such a
write, so it is used from protocol 7.46.

## Against the goals

`go run ./test/mountbench -runs 1`, three times on a quiet machine that also runs the servers. Milliseconds, range of the three.
"Paused" is `-paused`, from three runs between those.

| Work | Native | Loopback | Vouch | Paused | Goal | Median reached |
|---|---|---|---|---|---|---|
| Untar 10,000 files | 292-391 | 5,052-7,408 | 7,398-8,992 | 5,785-6,544 | 3 times the loopback's speed | 0.68: missed |
| 64 MiB in 4 KiB writes | 82-104 | 799-841 | 1,074-1,287 | 830-1,083 | The same | 0.66: missed |
| Write 512 MiB | 174-200 | 557-608 | 786-1,043 | 601-891 | 70% of native | 21%: missed |
| The same, with fsync | 295-348 | 681-834 | 880-1,312 | 608-782 | The same | 33%: missed |
| Read 512 MiB, cold | 140-586 | 411-588 | 270-513 | | The same | 53%: missed |
| Read it 4 times, cached | 166-187 | 229-276 | 256-263 | | Within 1.5 times native's time | 1.50: at the line |

Paused, Vouch is about level with a loopback that records and verifies nothing; syncing on the same machine costs the rest.
A large write is copied twice, and the loopback, which does only that, reaches 31% of native. Cached data never reaches the
device, but each open does, so reading many small files costs a round trip each. On the busy machine (three runs) reading
10,000 cached files took 497-961 ms against native's 119-190, a miss, and ten `git status` took 198-231 ms against 194-555.

Two of the changes above are unproven on a quiet machine. A paused untar took 5.4-7.1 s before bodies were made ahead and the
collector was relaxed, and 5.8-6.5 s after, in separate runs; on the busy one they took a create from 214-397 µs to about 110. Polling was only
compared on the busy machine, and against our own loop asleep in `poll`. The loopback's readers sleep in `read` and do as well as
our polling, so that is the next thing to try.

## The write-back cache: built, not chosen

[mount-writeback.patch](mount-writeback.patch) lets the kernel gather writes. Busy machine, three runs each:

| | Write-through | Write-back |
|---|---|---|
| 64 MiB in 4 KiB writes | 0.79-1.09 s | 0.21-0.25 s |
| Untar 5,000 files | 2.4-2.6 s | 2.7-3.0 s |

It is the only way found to meet the goal for small writes. But with it, a save onto a full disk returned success from
`write` and `close`, which fails the field case for that. By its design it also hides which process wrote, turns an append
into a rewrite of the last page, loses acknowledged writes when the client is killed, and makes the kernel ignore sizes and
times from us. Those are the evidence that verdicts rest on. Most programs buffer their own writes, and `st_blksize` says 128 KiB.

Dropping `default_permissions` would save one request for each file. Only root could do without the checks, so it would
have sped up benchmarks and nobody else.

## Invalidation

A notice to the kernel waits for the directory's lock, which an application may hold while it waits for us. So the core
only queues notices, and one goroutine that holds nothing sends them. Two fears were tried on a toy file system, and
neither came true on this kernel: a notice that races with a lookup waits for it and then takes effect, and a process killed
inside a notice exits. For kernels where it might not, a starting device aborts the mount of a predecessor that is still
dying. That path has not been seen to run.

A third race was real: a rename moves the kernel's cached entry away from the name that a waiting notice is for. Notices now
follow renames.

## Real programs

- vim with `backupcopy=yes` and LibreOffice both open the original for reading in the middle of a save, to back it up. That
  looked like a reload, and a stale save overwrote a colleague's. The core now recognises both.
- Files kept on demand report their full size in blocks. This is a precaution: archivers may take a file with none for one big hole.
- Signals reach Go programs and shells all the time, so interrupts are declined. Instead, every call that needs the
  servers gives up by itself.

## Features by folder size

`go run ./test/featurebench -files N`, one run each, in seconds. A tenth of the files are in one "wide" directory. The
machine was busy, and much more so for the large folder (load average 100 to 140).

| | 10,000 files | 1,000,000 files |
|---|---|---|
| First sync, on demand | 0.19 | 14.8 |
| `status`, `doctor`, `conflicts` | 0.02 | 0.03 |
| Read a file on demand | 0.01 | 0.01 |
| Save or create in the wide directory, and wait | 0.03 | 0.03 |
| List the wide directory; again with `ls -l` | 0.02; 0.10 | 1.7; 6.5 |
| Rename it twice, and wait | 0.05 | 0.06 |
| `log`, `cat` or `restore` of a file | 0.03-0.05 | 0.03-0.08 |
| `log` of 1,000 files; of the folder | 0.06; 0.29 | 1.3; 31 |
| Delete 1,000 files; restore them | 0.18; 0.15 | 0.26; 0.31 |
| Rewind those changes | 0.04 | 0.06 |
| Change the ignore rules | 0.04 | 4.1 |
| Pin the wide directory; scrub; evict it | 1.0; 0.48; 0.56 | 36; 48; 45 |
| Walk the folder | 0.13 | 16 |

The worst that a person would wait on was the folder's log, which showed nothing for half a minute and held every revision
in the device's memory. It now goes a page at a time with progress, and `--last` starts near the end. The rest of the slow
rows cost 0.3-0.5 ms for each stored file, or microseconds for each listed one.
