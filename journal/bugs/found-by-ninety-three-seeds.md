# Found by ninety-three seeds, and by fifty more (open)

These runs were on [the refused work](../refused-work.md), which also says what the same seeds did on main.

The independent check played the seeds 9401 to 9493 on `7583d978`, and 16 broke a rule. After the fixes below, it played 9801 to 9850 on `19b7beb3`, and 11 did.
The machine was about three times as loaded then, so the two rates do not compare. [Every run is listed](../fresh-seeds.md).

## Open

These are read from the records. No cause is confirmed, and none has a marked test. In none were wrong bytes read, or a save's bytes missing from history.

| Seeds | What the record shows | Lead |
|---|---|---|
| 9815 | A device with no faults read a new marker, in 430 ms, and then the frame from before it. 150 ms later it had the new frame. The log had them in order | The kernel's cache, while a directory was locked for over 250 ms |
| 9832 | A device whose disk was dead showed new revisions. Restarted on a full disk, it showed older ones of three files, for about a second | What cannot be recorded is shown all the same |
| 9830 | A device was paused while it read a 24 MiB revision. The read ended whole, and its program swapped in a new file. `NAME (last whole revision)` then became a shared file. A power cut came 1.5 s after the swap | That file was taken for one that a user had kept |
| 9833 | With no fault, `f.tmp` was committed, renamed to a new name `f`, and moved to a backup 115 ms later. History has that save only under the two passing names | The second move replaced one that was settling, [as a deletion did](a-deletion-swallowed-the-end-of-a-save.md) |
| 9831, 9453 | A healthy revision was quarantined as rot. In 9831 the device had lost `drafts` and then `store`, and started on a full disk. The file lay in a directory with a provisional conflict name | A stale link under `files` passed for a stray |
| 9802, 9817 | A second conflict copy. In both, a colleague had deleted the file and made another of its name while the first save was queued | [As after a slow move-away save](107-second-conflict-copy.md) |
| 9607, 9449 | A needless copy. In 9607 a file's only author read it whole, through a partition and a repair, and then edited it | [A failed read ahead](a-failed-read-outlived-its-retry.md) |
| 9844, 9609 again | `EIO` on a connected device, 5 and 12 s after its `store` was lost with unsent saves | What that fix left |
| 9607 again | [`wait` stayed at two files](a-wait-stayed-at-two-files.md) | |
| 9601, 9806, 9845 | One `wait` took over 10 s, while a zone or a gateway was out, at loads of 400 to 900 on 32 cores | |
| 9801 | A device was killed while it read a file that was arriving, and started with no network. The rest of that file gave `EIO` | The manual says so. The check knows this only of a pause |

## Fixed

The first 16 records were not kept. Where such a seed did not fail in that way again, the cause was found by a model, and that it was the seed's is inferred.

| Seeds | Cause |
|---|---|
| 9426, 9466, 9472, 9608, 9710 | Names were absent after a lost state |
| 9426, 9607 | Saves that waited for rules replaced each other |
| 9464 | An old disk offered a conflict copy |
| 9431 | [A power cut kept the first step of a save](a-power-cut-kept-the-first-step-of-a-save.md) |
| 9432, 9444, 9458 | [Saves lost their turn](a-save-that-awaited-its-program-lost-its-turn.md) |
| 9419, 9432, 9464 again | One cause and [another](an-overtaken-open-began-a-second-copy.md) of a second copy |
| 9435 | [A fetch failed after its file had come](a-fetch-failed-after-its-file-had-come.md) |
| 9475, 9607, 9609 | A lost save waited for its turn |
| 9472 again | [A deletion swallowed the end of a save](a-deletion-swallowed-the-end-of-a-save.md) |

## Where the check was wrong

| Seeds | It assumed | Now |
|---|---|---|
| 9473, and 9475 and 9486 again | That a link follows the last file to have its bytes. But a backup is usually a file of its own, and is then deleted | It follows the file that had the name. Giving a backup's or a conflict copy's bytes is now a fault too |
| 9464 again, probably 9480 and 9486 | That a name shows only whole files. A large one streams, and may not go back, so a pause must end its read with `EIO` | That is right only during a pause that began in mid-read, of a colleague's revision since the last `wait`. The bytes before any error are now judged |
| 9464 | That a mark is on the doubted save or inherited from it. A late one goes to the save on top | That is right only if it names a colleague beneath whose program failed |
| 9431 again | That a story's `close` is the last. Another story's fork keeps the file open until its exec, so two saves became one | No fork happens during a story's write. Of 400 pairs, 8 were joined with forks, and none without them or with the lock |

`followsHeld` excused a mark after any failed save of the same base. It now excuses only the next save, if that is shorter and the draft was read.

Two allowances are gone: that reads start afresh after a part of the state is lost, and that a power cut may take back 3 s in a short run.
The first had hidden names that were still absent after their first fix. The others stay. Several were not needed by about 40 records, but the manual still gives their reasons.
