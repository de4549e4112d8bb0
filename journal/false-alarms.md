# The simulator's false alarms

A checker that cries wolf hides real faults: of the alarms that had been laid to the simulator, [one kind](bugs/a-lost-save-kept-its-name-past-a-marker.md) was the product's. Where we could, we mended the simulated device and left the checker alone.

## Mended in the devices

| Alarm | Cause | Change | Seen to work |
|---|---|---|---|
| A save failed with `ESTALE` | The kernel looks the name up again, and our application did not | It does, once | None in three runs with pauses at those points. It has no test of its own |
| A save failed with "no such file" | A light device did not record the name that its rename took away | It does | Traced in one of those runs. The guess had been a rename under another name |
| A light device was late with a touch, rename or deletion | It lacked the rule that shows those beneath its own queued change | Ported from `01c00e55` | One table of cases, on both kinds of device |
| A light device was late with a large file | It waited for a whole block, and for its turn among three files | After 5 s it asks for the first bytes, as a full one's application does | `TestALargeFileThatStreamsKeepsPromiseFour` fails without it. The office workloads were not run again |

## Changes to what is judged

None has been checked by anyone but its author. The first three came with the port.

| Change | It passes | It still fails |
|---|---|---|
| `nameArrived` | "File exists", if the device learned of a colleague's file under that name during the save | The same error for what it learned before or after, or under another name |
| `madeAnew` | A conflict with the file that the save had read, if the device learned during the save that it had moved away | One that it learned of later, or that was only touched |
| `succeededOn` | A deletion, touch or move that a device never showed, if within the 10 s it had made the next revision itself | Hidden content, a hidden name, or a save made after the 10 s |
| `Probe.found` | A device that shows its own change over 3 s after the commit, if it has not read that in the log, and the probe met exactly its size and time | Anything else at that name; anything once it has read its change. Hearing late still breaks promise 4 |
| `checkOvertaken`, in the full device | A large revision that the core finishes while a later one streams. It then counts as whole only with the later one | One whose name does lead to it again. Only its bookkeeping has a test |

The study had proposed to drop the 3 s altogether, which would pass any content at all on a device that is behind. On one history of a starved device, the old rule found over 800 breaks of promise 7, and the new one none. Both found its real lateness.

## Real

[A needless conflict copy](bugs/a-file-that-stepped-aside-did-not-return.md), [a deletion that a marker passes](bugs/a-file-of-equal-size-passed-for-a-copy.md), and the lost save above.
A second needless copy came in a lost zone, and has a likely cause in the first of those entries: a full device's queued append lost to a colleague's rename, after that device had created and deleted a file under the new name.

## Starved devices

Promise 4 excuses a device whose processor cannot carry its folders, if its status says so. The checker excused nothing, and the status said so only for news that had waited 10 s inside the client. A starved device's backlog is in the kernel and at the gateway.

| Change | It passes | It still fails |
|---|---|---|
| `ownedUp` | A late delivery, if the status gave that excuse from the deadline until it came, and the machine had 30% stolen in some 5 s or a `slow` event | A status that spoke late, stopped or was not read. Any device on a machine that is only busy |
| `--skip-refill`, off by default | A block with one good copy, which is read | A block with none |

Both accept more than before. Someone who did not write them read them, and agreed. Confessed deliveries still count in save-to-last.

The status now goes by the age of updates and of content, over 5 s together, and then by 40 naps of 1 ms taking over 120. In `starved-tenth.toml` that covered 59% of the late deliveries. The rest were also on slowed processes, where one goroutine's turn took over 30 s, so the status was probably not read in time.
**Rejected:** counting a machine that is 90% busy as starved, which would cover whole runs on one machine; and a gauge of the run queue, which helps only a status that is polled.

### Saying so in time

3,000 light devices in one process, on one busy core, with the `slow` event for 35 s. One reading of all their statuses took **34 s**, since each lock cost a turn in the run queue. And a device with no update in hand, or no connection, had nothing to go by.

| Change | Why |
|---|---|
| A device whose work waits a second for each turn says so, with no other evidence and no lock | A change takes ten turns or more. The gauge that was rejected above is enough for this |
| It goes on saying so until it has kept up for 10 s, or for a minute at most | It has to connect again and catch up, and one silent reading voids the excuse |
| The simulator records a reading's confessions together | They count as before |

Late deliveries that no status excused fell from 1,769 to 5, and confessed ones rose from none to 1,354. That is one run each, on a shared machine at unequal loads. The five were 11 to 17 s late, and were not traced. The checker's rule is unchanged.
A single `vouch status` only starts the gauge, so it takes a second one within seconds to go by it.
