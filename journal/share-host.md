# The share host

## The problem

Macs and PCs had no way in, and no native client could be tested here. Samba over an ordinary mount published half files:
`smbd` closes a vanished client's files and exits with 0. So a share is Samba, a module that says which closes a client asked for, and a device for each computer.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the rules meet the core | `device/files/hosted` wraps `vfs.FileSystem`, and makes every connection one program, which `IsMany`. That property is all that `intent` asks, and `rules/written` judges such a program's saves. The core gained nothing | Taking `smbd`'s listener for the program forgets everything when that restarts |
| Which `smbd` may write | One that has connected to the device's socket, which also brings its notices, and ends it with the device | An ioctl at each open: a forgotten one would publish, where a forgotten order to close only holds |
| A Unix user for each login | The module is preloaded, and answers `getpwnam` from a file | `useradd` leaves accounts behind. A mount namespace for `/etc/passwd` pins every other mount. `nss_wrapper` is one more package. One user for all leaves isolation to Samba alone |
| Where the mounts are | Under `/run` | In the host's directory, a login cannot pass a parent of mode 700, and `%` or a long path breaks Samba |
| Saves by rename | The first step is only shown to the computer, and reaches the core with the second | Longer waits in `settle` hold up the folder and colleagues' revisions, and must end before a silent link is noticed |
| Temporary names | Ignored on a hosted device | The same waits. Excel's eight hex digits are too like a date to ignore, so colleagues may glimpse one |
| Resuming | The draft's gaps are tracked. It is released when new bytes have come and no gap is left. After a crash, a sector of zeros counts as a gap | Linux's rule, "only appended to", refuses the writes that a client repeats, and accepts a jump past lost ones |
| A power cut that takes a whole draft | The first edit of an older file is fsynced, so the rest cannot be written into the last save. [A run of them](#runs-of-overwrites) shares one note | Holding edits for some minutes after an unclean start is cheaper, but not sure |
| A preview that hides a stale editor | Once the computer has been stale, its save is marked, unless it read through a handle open for writing | A conflict copy would follow every hand-over of a Photoshop file. Nothing on the wire tells the two apart |
| A killed program | Held by declared length or format, and marked if shorter | Marking every new file says nothing |
| Sharing downloads | The administrator assigns the devices to a site | A site made unasked from a host's name in the hello, which any device could claim |

## Wrong guesses

- Samba refuses a path in `vfs objects`. `preload modules` takes one, but Samba then skips its built-in modules and crashes, unless ours registers them.
- Building one of Samba's own modules to get the headers compiles 2,000 files. Any small target gives them: 65 s in all.
- One program that never ends breaks rules that were made for many short ones. Finder reads `.DS_Store`, so every `*.bak` stayed private.
  By the same rules, a preview of a held file would hold all other saves, and past 65,536 files every save over a colleague's would be a conflict copy.
- While a colleague saved every 10 ms, 6 opens in 884 found no file, and others were refused. Samba opens a name with `O_PATH`, and then again through `/proc`,
  which gets `ESTALE`. It also takes a link count of zero for absence. The module now looks again, and a replaced revision keeps a link.
- A device keeps the files of a folder that it has lost. On a host, that let a disabled person go on reading.
- A resource fork's file is Samba's own open, and is closed after the client's stream. A cut fork was published until the module remembered how that stream ended.
- Samba sets the archive bit of a file that it has renamed, which gave each of Word's saves a second revision.
- An open that asks for full access was refused, since files have no execute bit. `vfs.fruit` failed alike on the bare directory, so the comparison hid it. The module now drops the one right that needs the bit.
- Random cuts found [a device that could not stop](bugs/a-truncation-was-never-forgotten.md).

## Speed

The figures in this section and the next are of the first version, `01c00e55`, unless they say otherwise.

The baseline is the same Samba, with encryption and Apple's modules, on a bare directory. The whole cluster and a colleague share the machine and its disk, and work only in the share's turns.

| Share of plain Samba's speed | Put 256 MiB | Get it | Put 1,000 of 4 KiB | Replace them | Get them |
|---|---|---|---|---|---|
| Through the kernel's cache, on eight shared cores | 33–42% | 61–73% | 48–59% | 22–35% | 75–117% |
| Without that cache, on a quiet 32-core machine | 56–76% | 71–103% | 40–48% | 26–33% | 60–72% |
| **Also polling for 1 ms after each request, as now** | 58–66% | 76–89% | 48–50% | 29–31% | 72–77% |
| Also `aio max threads = 1`, which keeps writes in order | 63–65% | 85–121% | 51–54% | 26–30% | 70–79% |

The goals, 80% for large files and half for small ones, are missed for writing. One thread was left out, since a read that waits for a download would stop all of that client's transfers.
With `aio write size = 0`, Samba sets the archive bit before the first write, so an edit in place got a second revision.

With the device paused, the large put kept 68 to 115% on the shared cores, so much of that gap is the upload. A replacement pays for the fsync above, about 1.7 ms.

With 200 logins on the quiet machine, the host starts in 1.2 s. A 16 KB save is notified to and read by all in 0.15 to 1.2 s, and a save by each reaches all in 2.9 to 6.8 s.
8 MiB reaches all in 2.0 to 2.6 s, and comes from the servers exactly once.

### Runs of overwrites

Replacing small files was the worst gap. A trace of one replacement showed 18 requests to the device, and one of them, the truncation, took 1.2 to 5 ms in its two fsyncs.

| Option | Why not |
|---|---|
| Answer the truncation before it is durable | A cut then leaves new bytes on the old file's tail, in silence |
| One cheaper fsync for each file, of a ring of notes | Not built. It would have kept part of the wait, and needed its slots freed |
| **From the fourth overwrite in a directory, one durable note of that directory** | Chosen. After a crash in such a run, the first edit in place of each older file there is held. That is sure, and needless only in that directory |

Three alternating runs of each, on a 32-core EPYC. A star marks those in which its host took processor time away.

| Share of plain Samba's speed | Put 256 MiB | Get it | Put 1,000 of 4 KiB | Replace them | Get them |
|---|---|---|---|---|---|
| `6037f355`, earlier | 64, 64, 57* | 71, 88, 66* | 63, 52, 60* | 30, 31, 32* | 69, 74, 67* |
| `fb663a49`, before | 70, 67, 64* | 84, 97, 86* | 61, 57, 31* | 36, 37, 31* | 74, 68, 71* |
| `00800b43`, with the note | 67, 66*, 61* | 87, 87*, 71* | 56, 50*, 56* | 48, 51*, 34* | 73, 30*, 57* |

That version also had the module answer Samba's three questions about POSIX ACLs itself. Puts and gets gained nothing, so [it was taken out](share-host-and-tls-no-gain.patch).

The goal of 70% is missed for writing. A replacement now costs what a new file does, about 1.2 ms more than on a bare directory.
In the trace, taken under load, making the draft and sealing it are about 0.5 ms of that, and Samba waits for both. The rest is mostly its other 16 requests.

### What stands in the way

Three alternating runs of each on the quiet EPYC, with each request timed in the device. [The second version's module](share-host-fewer-requests.patch) answers the questions about ACLs, remembers DOS attributes within one open, and gives no order to close a reader.

| Share of plain Samba's speed | Put 256 MiB | Get it | Put 1,000 of 4 KiB | Replace them | Get them |
|---|---|---|---|---|---|
| As it is: 18, 20 and 11 requests for each small file | 72, 61, 57 | 86, 75, 100 | 57, 51, 53 | 52, 57, 48 | 71, 75, 71 |
| With 14, 18 and 9. Not taken | 72, 66, 72 | 93, 94, 91 | 55, 61, 55 | 47, 52, 56 | 76, 76, 69 |

The large files take the same requests in both, so their difference is the noise, and no gain exceeds it. Reading meets the goal, and writing misses it.

A small file takes 3.0 to 3.3 ms, against 1.5 to 1.9. The goal allows 0.7 ms more, and the device alone takes 0.85:

| Microseconds in the device | Create, or open and empty | Write and flush | Release, which seals and queues | All the rest |
|---|---|---|---|---|
| New | 180–230 | 120–140 | 340–390 | 160–180 |
| Replacing | 215–245, with its times | 100 | 340–360 | 105–140 |

The other 0.6 ms is by subtraction: the trips through the kernel, and waking `smbd`. The release's profile is flat: no step of it stands out.
So the goal needs the core off the client's path, as the intake does for a mount's new files. That would have to foresee Samba's attributes and orders, and replacements too. It was not built.

## The long runs

| Run | Result |
|---|---|
| This version, `-cuts 250`, seeds 11 to 14: 1,000 cuts of `smbclient` at random bytes, a fifth by ending a process of the host's | 953 revisions, all whole. 194 saves were resumed |
| Run again by a tester, `-cuts 500`, seeds 31 and 32 | 924 revisions, all whole. 177 saves were resumed |
| With runs of overwrites, `-cuts 250`, seed 21 | 215 revisions, all whole. 42 saves were resumed |
| This version, `-long`: Linux's client, with 31 cuts | 15 revisions, all whole |
| `-cuts 125`, seeds 1 to 8: 1,008 cuts of Linux's client | 648 revisions, all whole, of which 305 were resumed. 368 saves failed in the guest, and published no part |
| `-long`: 320 rounds of `cp`, `rsync` and `git commit`, and 40 conversions by LibreOffice | Nothing held or marked, and no temporary name left elsewhere |
| `smbtorture`, 20 suites | 112 pass, against 113 on a bare directory. Only dates past 2262 pass there alone |
| Four of those, with `vfs.fruit`, once full access was allowed | 49 pass, against 32 |
| All 20 again, once `._NAME` was allowed too | 139 pass, against 120. None but those dates may pass there alone |
| By hand: a link that drops every packet, and rclone killed in mid-upload | Held, the first after 21 s |
