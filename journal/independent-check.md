# Checking the promises from outside

**The problem.** The simulator's checkers were written beside the code that they judge, so they share its reading of
the promises. This check was written from the design and the manual alone, and touches only what a user can.

## Choices

- **Content describes itself.** Each 64-byte cell holds its save's id and a function of that id and its offset. A hash
  of each intended file would have been simpler, but could not judge held drafts or quarantined items, and a failure
  would have said "different" and not "46 cells of the killed writer in the middle of the old revision".
- **One process for each save.** Vouch takes a save's parent from what its process read, and tells a killed writer
  from one that closed. Goroutines can show neither. An application that meets any error kills itself, because half
  a file that is closed normally is, by the manual, a save.
- **Agents share a timetable and no channel.** Each node's agent derives its slots from the seed, and asks every
  `/ready` (and `fsck`, before harming a block server's disk) before it acts. So one machine and thirteen run the
  same code, and a power cut kills the agent with its node. The cost is that about half of the server slots are skipped.
  Devices learn that all have finished from files in the folder under test.
- **Acknowledgment is bounded by evidence:** the writer's `wait`, a `log` that lists the revision, or another
  device's read. The revision's own time would let the product grade itself. The bound can be about a second late,
  so the 10 s rule is that much lenient.
- **The 10 s are not judged while a machine is starved,** which an agent notices by oversleeping a second.
  Nothing else is excused by load.

## What it found

About 50 runs made 170,000 saves while the product was still changing. Every finding was on the device. None was a
wrong byte, and none was on a server.

| Finding | Broke | Outcome |
|---|---|---|
| Discarding a killed move-away save left the name absent until it was downloaded again | Order | Fixed |
| Any process's `wait` published the gap in a move-away save. Once, a colleague's edit followed the file to the backup name and was deleted with it | One chain | Fixed |
| A closed save vanished, with nothing in quarantine, when rot cut the end off the index | Real work | Fixed |
| After an index rollback, a save continued a conflict copy that its program had never read | One chain | Fixed |
| After a rollback or an empty disk, a save replaced that device's own unread revision | One chain | Fixed |
| A move-away save on top of a losing save cut the conflict copy's chain | History follows the name | Fixed |
| At the end of an index rebuild, a file went back one revision | Order | Fixed from the timeline, with no test of its own. It was seen in one run of thirty, and in none since |
| During a rebuild, existing files were absent: 18 to 34% of reads then | Order | Lookups now wait for the rebuild, which left 0.3%. Open |
| The loser of a race to create a name leaves it empty for a moment | No errors without a fault | Open |

Most showed once in several thousand saves. They need two ordinary things at once, such as a save and somebody
else's `wait`, which is why the commands run at random beside the load and not between its steps.

## Where the check was wrong

The saved records of the real findings were judged again with the final checker, and still fail. That step is worth
its time: the first version of the last change below also hid the first finding above.

| The check assumed | But | Change |
|---|---|---|
| A killed writer's draft can be discarded at once, under its own name | The client learns of a mapped writer's death up to 100 ms later, and a draft whose base was replaced is held under a conflict name | The recorder retries, and discards what `status` lists. The checker is unchanged |
| A rename never fails on a healthy device | Another device may delete the name between the read and the rename | ENOENT is allowed only if the history shows that deletion, in time |
| `wait` vouches for every file | Not for the bytes of one that is held | A wait counts for a file only if it began after the file was next read free of its draft |
| Content in any revision is published | A backup copy can reach the servers just before its device loses its disk, and the save itself never | Only a real name, or a file still visible at the end, counts. This is stricter for promises 1 and 6 |
| Clocks on separate machines agree within 100 ms | A revision was dated 60 ms before its save began, which left too little margin. No alarm came of it | The documented `-skew` is 250 ms. On one machine it is 0 |
| After a `wait`, a device's own losing save has left the name | Not if the file was held during that wait, and a stale save keeps the name for two seconds | The wait before the draft counts, except that a draft never excuses an absence |

Two more changes were wrong. The check first exempted a device that is rebuilding its index from the 10 s, and then
from ENOENT. Review judged both weaker than the original rules, since the failures are real. They are now counted
and reported as failures, though they do not fail the test.

One run failed because another program on the machine took a killed gateway's port, and one was void because its
servers were stopped before the last revisions had been fetched.

## Blind spots

- Programs on one device take turns on a file, so two local writers never overlap.
- After a device gets an old or empty disk, nothing is demanded of the saves that it had not sent.
- A writer that found no file may replace one that arrives before it starts to write.
- Rot in an unsent save demands only some quarantined item of that file, since its bytes may be beyond recognition.

A second reading found the last change to the checker weaker than it need be: it discards waits since the previous
*read*, not since the draft began. It should start from the failed save, with a doctored record to prove it.
