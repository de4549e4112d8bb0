# Smaller faults that testing the fixes left open

Two tests each failed once, on a machine with about eight runnable threads for each core. `TestADatabaseIsNeverPartedFromItsJournalOnTheWayIn` let a database leave, which is what [a journal that comes a second late](067-copied-database-touched.md) does.
`TestCommitsOnAnyGatewayWaitForAFullLinkAndOtherFoldersDoNot` had 71 MiB undelivered against its bound of 64, and later 68 MiB at a load of 150. Alone it passed 12 runs of 12.
By reading, a gateway that is silent for over a second is passed over, and a silent device stops counting, so a starved process lets more through. The test is unchanged, and CI runs that package by itself.

Two runs of the whole suite met a disk that stalled for minutes under other tests, and the partial cuts of `test/network` failed in both, some before their cut. They pass on a quiet machine.
`TestASeriesKeepsItsOrderWhenItsGatewayDies` times out about once in twenty with six copies of it on two cores, where a run that passes takes nearly as long. No run showed a wrong order.

[Fresh seed](../fresh-seeds.md) 8332 of the independent check showed [an open that failed beneath a moved directory](working-directory-loses-its-path.md) once.

`TestLibreOfficeSavesADocumentThatStaysOpen` failed once at `d1c94c54`, at a load near 200, and [has been traced](a-child-read-for-nobody-past-256-descriptors.md).
In the same run `TestARunOnABedCrossesItsNetwork` counted fewer bytes on the devices' links than they had received.

Two more runs of the whole suite shared the machine with other work, at loads of 200 and of 400 to 700. Two of their failures were bugs, and are fixed: [a command that came too early](mount-shows-before-commands-work.md) and [a forgotten push](lost-push-forgotten-in-a-restart.md).
`TestField10RotatingAndSwappingNames` once counted a block sent twice, and `TestAFailingTarReplacesNoArchive` once published the archive of a `tar` that failed at once. Each then passed 30 runs on a few busy cores. The rest ran out of time.

## Leads that nobody followed

Models testing the fixes saw each of these once or twice.

- One power cut with several torn files marked a healthy device as sick.
- After a power cut, about one sound SQLite database in a hundred stayed held, since its journal was called torn.
- After a lost store, a held new file stayed listed, and gave `EIO`.
- A pin was lost when a colleague deleted and remade the file. A lock's read-only mode was copied into the real file.
- `vouch restore -r` moved an ignored file of that name aside without a word, and the next append to the name synced.
- A failed `git fetch` held `FETCH_HEAD`. `nohup cmd >f`, and a `set -u` failure inside `{ …; } >f`, published a half.
- A device that was stopped in two folders got exit 0 from its own `discard art --undo`, with no word of the other. `cluster status` named it.
- `--undo` left a device's own files that were overwritten just before the counted harm. `rewind --to` undid a save that had finished just before that time.
- Repeating `empty` after a restore deleted the locked files that the first had kept. Devices quarantined them.
- A gateway was ready, but sent devices away, for 12 s after a long cut had healed.
- `wait` also waits for revisions that were made after it began, which took up to 9 s beside a busy colleague.
