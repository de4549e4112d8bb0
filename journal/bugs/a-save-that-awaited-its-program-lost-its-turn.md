# A save that awaited its program lost its turn

- **Who found it:** the independent check, with the seeds 9432, 9444 and 9458: a save entered the log after a later one of its device, twice as a conflict copy.
  Their records were not kept, and the seeds passed when played again. So these are causes with those symptoms, and not proven to be theirs.
- **How it was traced:** a seeded model of the check's programs, whose saves overlap a call at a time and whose writers stay alive. It failed 18 of 1,000 seeds.
- **Causes:** an unsynced save may wait up to 2 s for its program's fate, and keeps a turn meanwhile. The model found the first way to lose that, and reading the others.

| Way | Fix |
|---|---|
| An op went to the end of the queue if a later one named the same place. A file that a colleague's revision replaces while it is open is saved under its old name, so it met the name's next save or deletion. If it came second, the ordinary save went last | A write goes wherever its parent is, so it depends on no op by name, and none on it |
| The turn was only in memory. A save through `O_SYNC` waits too, and a kill makes it a finished save, which was then queued last | The turn is in the draft's record, which is stored at once if the draft is synced |
| A draft that was held after the wait kept its turn. Once accepted, it passed what had been saved meanwhile | Holding gives the turn up |

- **Wrong guesses:** pipelined commits, and the gateway's series. Reading found no way through either, and the model needed neither.
- **What was rejected:** storing every turn at the release. An unsynced draft is held after a crash anyway, and an unpacked tree would pay a write to the index for each file.
- **Cost:** one record in the index, unsynced, for a synced save that waits. Older builds ignore the field.
- **Left:** by reading, a read that is in flight holds back its file's release, and the open of another, existing file does not wait for that. A save made there could pass. It has not been seen.
- **Tests:** `TestASaveKeepsItsTurnBesideAnotherUnderItsLostName`, `TestASyncedSaveKeepsItsTurnAcrossAKillBeforeItIsJudged` and `TestAnAcceptedFileFollowsWhatWasSavedWhileItWasHeld` all failed before.
  The model is `TestRandomOverlappingSavesAreCommittedInTheirOrder`. It passed 3,000 seeds after the first fix.
