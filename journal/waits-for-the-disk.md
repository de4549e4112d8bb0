# A save's waits for the disk

## The problem

[One full device set the peak's p99](uneven-machines.md#the-peak-for-120-s). It makes 150 saves a second and reads 300 arrivals, with 16 applications at once. On a crowded machine a save took 62 to 79 ms, and saves began a mean of 68 s late.

**The first guess was the queue for one file.** But the workload deletes its busiest file about twice a second, so no such queue lasts. It is the 16 applications that run out: 150 saves of 70 ms take more than ten of them, and reads take the rest.
So every wait counts, wherever it is, and a third off would end the backlog. The number of applications was not changed.

## Reproducing it

`busy-device.toml` for 15 s, with `--round-trip 20ms` and no bed. Its three devices are pinned to four cores, beside some processes that spin. With 12, a save takes 40 to 110 ms, and saves begin seconds late.
A shared machine's load swamps any gain from one run to the next. So builds were also compared *within* a run, with one device on the older program.

## Fsyncs, one after another

| A program's call | Before | Now | How |
|---|---|---|---|
| The first read of an arrival | 2 | 1 | The witness is synced beside the index |
| `fsync`, the first of a save | 2 | 1 | The journal is synced beside the bytes, and so is the witness |
| `close` after it | 1, or 2 if the index had changed | 1 | The witness |
| `fsync` of the directory | 2 | 0, or 1 after a rename | It waits only for what programs did to names and attributes |

Each may first wait for the sync that is under way. `disk_waits_test.go` counts them on a simulated clock.
**Two is the least for a save.** After a power cut, one that was synced and closed must leave, and one that was only synced must be held. Only a second write tells them apart.

| For the witness | Verdict |
|---|---|
| Sync it later | Rot in the last change would again [pass for a torn tail](fault-campaign.md) |
| Have it say first that a sync has begun | Then a power cut cannot be told from rot, and each would cost a rebuild |
| Sync the spare copy beside the main one | It cures rot, but lies in the same directory, so it exposes no rollback |
| **The witness takes the changes themselves, in two slots in turn** | Chosen. Rot there is now mended, where it was only noticed. Over 64 KiB, and at a run's first sync, it waits twice as before |

A draft's bytes went before its entry, since that entry frees the pages of the sync before. A first sync has none, and recovery verifies unsynced pages anyway. So it only needs an entry that says it was asked for. Later syncs of one draft still wait twice.

**One log for everything was weighed, and not built.** It would make a lone arrival one fsync, where it is five side by side: body, directory, journal, index and witness. It would wait no less often, write each small file twice, and be a third record to reconcile after a rollback.
The reader's whole wait is about a tenth of a lone save's time. So the goal of two fsyncs for an arrival is missed by count.

## Wake-ups and locks

With those, the full fleet's p99 did not move: 34.8 s, with 69 ms for a save, on a machine that was 92% busy with 36% stolen. Under 12 spinners, applications waited 45% of their time for the core's lock.
It was held for 30 to 50% of all time, and three fifths of that lay past the first 2 ms of a hold. A holder loses its processor in a system call, or waits for the journal, whose holder has.

| Change | What it took out |
|---|---|
| One sync of the store's directory serves all bodies made before it, spares too | One for each save |
| A close overwrites a note beside the anchor | A new link and a rename for each save. Its lock was 8% of applications' waiting |
| Making and renaming a file leave the journal's write until the lock is free | 1.8 of about 20 s of holds |
| Spares begin at 128 files in a second, with gaps or without, and the last are for programs | Making a body under the lock: 1.8 s. A starved device's gaps had kept spares off |
| A lookup waits for no write of the index past what it shows | 0.5 s |
| A reader takes along no arrival that another has | Up to 31 goroutines for each read, which only waited |
| The caller does one of the waits that overlap | Three changes of goroutine in seven, for a read |
| The simulated disk tells its free room without its lock on names, as a real one does | 2 s. This one is no gain to users |

These were not timed alone. The third to the seventh together, within three runs with 14 spinners:

| A save's mean, ms; its p99 for starting late, s | First run | Second | Third |
|---|---|---|---|
| Before | 53; 0.9 | 91; 4.0 | 90; 3.8 |
| After, on the other two devices | 54; 0.5 and 50; 0.9 | 51; 1.0 and 48; 0.5 | 72; 1.5 and 70; 2.4 |

Fewer threads were worse: a mean of 39 and 51 ms with one, 27 and 29 with two, and 24 and 25 with four.

## On an idle machine

A 32-core AMD EPYC virtual machine, in three alternating runs. *Fsyncs* has the first table's changes and the shared sync of the directory.

| ms | Before | Fsyncs |
|---|---|---|
| No spinners: a save's median | 15.3, 15.0, 15.2 | 7.1, 7.2, 7.1 |
| Its p99 to the last member | 146, 128, 144 | 114, 116, 135 |
| Six spinners: a save's median | 33, 28, 30 | 16, 15, 15 |
| Its p99 to the last member | 958, 585, 1,319 | 873, 568, 853 |
| A lone save of 16 KiB in a mount, until it is read elsewhere | 14.4, 12.4, 14.0 | 12.8, 14.0, 13.6 |

The lone save's program calls no fsync, so it gained nothing that shows, and misses its 8 ms.

## Safety

The campaign found no violation in 8,056 faults from seed 52000000 with *Fsyncs*, nor in 6,157 from 52100000 with every change.
[Power cuts of real images](storms.md) lost nothing either, and showed that the witness mended rot less often than it could.

## Left

- The lock is still held for a third of a starved device's time. Taking in updates is a quarter of that, and the rest is flat. Editing a small file still copies it under the lock.
- The device needs half a core or more for this load. Nothing helps one that gets less.
- Reads by the simulator's checker take the same 16 places as saves. With places of their own, saves would start sooner, but the workload would be easier.
- Syncs that overlap, on descriptors of their own, would spare the wait for the one under way. The simulated disk would first need to report a failure to each descriptor.
