# Making the device fast again

## The problem

Each round of fixes had slowed the client. Unpacking 10,000 files had gone from 4 s to 16, a lone save from 5.5 ms to 10, and one whose program computes took 258.

**The machine was shared, at a load of 100 to 600 on 32 cores.** Processor time there is two to three times a quiet machine's, and wall times of one build vary by as much. So most steps are given by their share of a profile,
and few were timed alone. The untar is of Go's own sources, 53 MB in 1,100 directories, and "read" is until a second device has read them all.

## Small files

**Roofline.** A file system that does nothing took 1.4 s, for `tar`'s nine requests a file. The disk beneath adds 0.4. Each file also needs 11 calls to the disk and five reads of `/proc`, which are about 0.8 s more. Twice the floor leaves nothing for the core.

| Change | What it took out |
|---|---|
| A wait's end is rounded, not its start, and a copier's to 20 ms. All of a copier's files are looked at once one finds it gone | 28.5 s became 15.7, and the client's processor time 34.6 s became 17.0, in one run each |
| A name's last word is tried before its regular expression | 9% of the client's time |
| Whether a caller is Samba is remembered for 10 ms, `fdinfo` stays open, and `stat` is parsed in one pass | About 4% |
| An index page keeps 16 bytes of its first key, not 8. All names of a directory shared those, so each step of a search checked a whole page's sum | Not timed alone |
| One `openat2` for each open, not three calls. A note's sum is not printed first | 2% |
| A new file that waits is not judged again when its bytes become durable | 1% |
| A turn that ends wakes the sender only if it was the first, and one poller lasts through a burst | One wake-up for each file, and its fight for the lock |

Together: written in 4.8 to 7.8 s and read in 8.7 to 14, at loads of 200 to 520. Three runs at over 500, before the shared syncs below, were read only after 24, 34 and 46 s.

| Tried or weighed | Result |
|---|---|
| Sealing a file behind the next create, on another thread | 9.5, 7.3 and 6.4 s, against 7.8, 7.2 and 6.7. Half of a seal holds the lock, so the reader sleeps on that instead. It is one `continue` in `decideBefore` |
| Queueing a copier's files 16 at a time and not 256, so that the sender gets the lock sooner | From the first file read to the last, 4.3 and 4.5 s against 4.8 and 4.0 |
| The waits in a heap | Not built. With the coarser rounding, scanning them is 2% |
| Remembering lookups of the rules file, which each new file makes 18 times | Not built: about 3% |

What is left is flat. A file is judged for sharing seven times (6%) and recorded about six (8%), and nothing else is over 5%. Nothing leaves until `tar` ends, since its rules may come last. Sending then took 3.1 to 4.3 s, in which the sender waited 2.2 s for the lock.
`git clone` has the same profile. A build adds 1.3 ms for each compiler's search for producers.

## Many saves a second

| Change | Why |
|---|---|
| After eight commits in quick succession, small ones leave 10 ms apart | The servers spent 13 s on 6,000 saves, nearly all of it for each commit. 1,000 saves at 2,000 a second now make 58 commits |
| A reader that meets a second unsynced arrival within 100 ms syncs the next 31 with it, and they share one sync of their directory | A reader that kept up with the untar waited 17 s for its syncs in one run, and 0.4 s in one after |

Syncing the whole disk instead would cover more, but the wait for that is given up after 50 ms, and a power cut could then take back what was read.

## A lone save

**Roofline.** The commit takes about 3.2 ms, the writer's rest 2, and the reader's sync 1.3. Half of Syncthing's time is 5.2.

An idle Go program sleeps in whole milliseconds, so the 2 ms rest took 3.3. A `timerfd` in Go's poller now wakes the scheduler on time. `nanosleep` would do so too, but stops a simulated clock.
At this load it gave 13.4 and 10.5 ms against 14.9 and 10.3, which proves nothing.

Sending the block during the rest was not built. It would save one sync, upload what may turn out to be a stump, and double the calls for every small save of the fleet.

## Programs that go on, and empty files

| Save | Now | Why no less |
|---|---|---|
| Its format proves it whole, and all of it came by `write` | Waited 15 ms, or for a rest, until that was taken back | The closing mark [was not proof enough](bugs/half-a-film-passed-for-a-picture.md), so the file is read. A program that is failing keeps a glance. A patched, mapped or preallocated file has its end from the start |
| New and empty, and its program has come to rest | Leaves after 5 ms | An empty file that has left is no longer new, so rules that follow do not keep it. Shells, copiers and programs that have ended keep their 400 ms for that reason |
| New and empty, from Blender | The same, without the rest | Any other program that computes may be Python on its way out after an exception |

Text that shrank, or whose program computes, waits as before: nothing else tells it from half a file.

Three Blenders that started together rendered 24 frames in 25, 27 and 37 tries, against 50. The last two runs were at a load of 600. Any two that claim a frame within one commit's time still both render it.

## Large files

Of 512 MiB until read elsewhere, the sender used 2.2 s of processor, the receiver 1.5 and the servers 5.6. Two thirds of the servers' is TLS and copying for three replicas, and no part of a device's is over a third.
The sender reads and hashes each block twice, once for its name and once as it leaves. That second check is what stops a flip in memory, so it stays, and nothing was changed.

| Cold read of 256 MiB | Client's processor time, s | Wall time |
|---|---|---|
| Before: a block fetched ahead was hashed as a hole, on arrival and once stored | 0.90 to 1.02 | 0.44 to 0.94 |
| Hashed once, and stored without excluding readers | 0.67 to 0.87 | 0.43 to 0.93 |
| The same, 8 blocks ahead and not 4 | 0.70 to 0.89 | 0.59 to 0.95 |

The reader waits for the network, 35 ms for each block. That is stored and hashed whole at the block server, the gateway and the device in turn. Matching a peer that checks nothing needs those steps to overlap.

## Restarts

With 40,000 files unsent a start used 2.0 s of processor: a quarter replays the journal of drafts, and the rest decodes and records each entry and its op. Half a second for 100,000 leaves 5 µs for each,
which needs entries that are recovered only when they are met. That was not built.

After a lost index, each file was looked up again for every directory above it, which was half of the rebuild's own thread in a deep tree. Now it is looked up once.
