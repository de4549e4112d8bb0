# The intake: answer first, and call the core later

**State: begun, measured, and not merged.** [The patch](intake.patch) runs on real mounts and passes its differential test. Its log and recovery work on a simulated disk, but the device does not yet give it memory that lasts, so **a killed client loses writes that it has answered.**

## The problem

A program waits about 450 µs for each small file's bookkeeping, and [trimming that](bulk-work.md) gains a sixth. The kernel's round trips take 250 more, in which the client does nothing. The two can overlap.

| Design | Untar, over `290fff5c` | For | Against |
|---|---|---|---|
| Import: build each entry directly, 32 to a transaction. An earlier prototype | 0.46 | Least work: one record, and one hold of the lock for many files | A second path through the rules. It lost 497 of 500 marks of doubt |
| **Replay: queue the calls, and make them on the core in order** | 0.47, 0.43, 0.51, with the trimming and before it had a log | The core is the only path, and writes nothing new to the disk | It saves no work. Eight writers are still bound by one core's 450 µs |
| Create at once, and put off the rest | Not built | No numbers to promise, and no name to lose | The reader then waits for the lock, as in [an earlier try](device-speed.md#small-files) |

**Replay is the choice.** It brings an untar and a checkout within twice the floor: 4.7 s against 2.5, and 1.0 s. Until read elsewhere it takes 7.7 s where the goal is 5, and eight writers take 4.9 s where the goal is 1.4.
Those need less work for each file. The way there is for the core to end one transaction for a run of replayed calls, which would also record each file once before it is queued.

## How it works

Package `files/intake` is a `vfs.FileSystem` in front of the core. It is also the core's `Kernel` and `Processes`.

1. **It answers only what it can foresee.** In a directory that was just made it knows every name. There it answers absences, new directories, and creates, appends, modes, times and closes by a program [in a routine](bulk-work.md#looks-at-a-program).
   The core first says that nothing would refuse a file there: rights, locks, depth, the queue, a gibibyte of room, and no revision waiting.
2. **Every other call waits for the queue,** which holds at most 2,048 calls and 8 MiB, or about 0.2 s. So order is kept, and an fsync covers all that came before it. The core is not embedded, so a new call does not compile until it is given a place.
3. **Sync waits too.** The core already warns the kernel before a colleague's change, and the intake empties its queue and forgets its directories there. It needed no new hook.
4. **The core sees a program as it was.** While it has calls in the queue it is running and busy, whatever has become of it. A close by a program that is ending is never queued.
5. **Numbers are promised.** The intake has a range of nodes and handles, and tells the core which a name is to get.
6. **Each call is a checksummed frame in a ring** before it is answered. A file's frames go once its program's next create has been replayed, or the core has caught up.
   A power cut loses the ring, which is as if the program had been slower.
7. **A restart reads the ring before the core opens,** and shows its programs as running. The core then keeps what they had read, as for any program that outlives a client.
   It replays the files that the core lacks. Each program's last ends as one whose fate nobody saw.

The differential test plays 100 seeds of three programs through both paths, with the core held back: kills, failing exits, reads of a held and of an ignored file, markers, renames and a colleague's saves.
Revisions, marks, holds and the tree are the same. Without point 4 it fails at once, with whole files held.

A second test kills the client and the program with the core at the fourth of nine files, after the program has read a plain, a held or an ignored file. The same revisions are sent as without the intake.
Without point 7's first half, the ignored file's copy leaves. The first recovery skipped every name that the core had, and so left the file in its midst held although its program had gone on. That one is now made again.

## What it lacks, in order

| Gap | Design |
|---|---|
| **The ring is on the heap** | Map it from `shm`, only once a run begins, since it takes 32 MiB. Replay from the ring, and check each frame: the queue's own copy of the bytes has no checksum |
| **Recovery beside other faults** | If the index is in doubt, or the state has gone back, all must go to quarantine. A program that goes on under a kept connection must find its open file. A kill in recovery, and a failure there, must keep the ring. A finished file that was really held for its own reasons is made again, and so judged again: prove that it is held again. A directory's mode and time are not logged |
| **A call that the core refuses late** | A disk that fills within 0.2 s, or rights that are withdrawn. The patch only logs it. The file's frames must stay in the ring, be listed by `status`, and be tried again as at a start, or go to quarantine. Its program must be told by `NoteError`, so that its marker is held. No run begins meanwhile |
| **Producers are seen late** | A pipeline's earlier program is looked at when the core gets there. One that failed meanwhile holds up to 400 whole files. One that was also collected may not count against the last file. Take their statuses at each close, and hold their watches with the writer's |
| Stopping | The device must empty the queue before it closes the core |
| The size of `files` | The patch adds about 65 lines to it |
| Tests | Kills at every call, and a colleague's file at the same name, in the differential test. The campaign with the intake in front. Kills on real mounts, and as an ordinary user. No suite but its own tests has been run with it |

Deletions could be queued in the same way, in a directory that the program has just listed.
