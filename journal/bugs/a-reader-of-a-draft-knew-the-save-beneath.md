# A reader of a draft knew only the save beneath it

- **Who found it:** the model that was written for [saves out of order](a-save-that-awaited-its-program-lost-its-turn.md), given the independent check's rule on needless conflict copies.
  The check's seeds 9419 and 9432 had shown a second copy, and 9449 a first. Their records were not kept.
- **How it showed:** a program read a save that was closed, but awaited its writer's fate. That save lost a race. The reader's next save began a second conflict copy, where it should have continued the first.
  Worse, its patch was made to the revision before, which it had never read, and that copy bore no mark.
- **Cause:** a draft has no sum yet, so opening one was recorded as a reading of the last finished save.
- **Fix:** when a draft becomes a save, those who opened it after its last change are recorded as having read that save, unless they have learnt more since. The model went from 207 failures in 2,000 seeds to 7.
- **What was rejected:** recording the draft's op at the open. That continues the copy, but a patch finds no base, and a reader of half a draft could replace the whole.
- **Cost:** a draft remembers its last 64 readers, in memory. After a restart, or beyond those, it is as before.
- **Tests:** `TestWhoeverReadsASaveBeforeItIsJudgedKnowsThatSave`, whose six cases failed before, and its opposite, `TestWhoeverReadsHalfOfASaveDoesNotReplaceItsConflictCopy`.

## Left

Nothing is lost in these. They are why the model does not judge copies.

| Case | Seen |
|---|---|
| A save finds its name absent here, and loses to a new file elsewhere | 3 of those 7 seeds |
| A name has gone back, offline, to a save that lost. A program saves over it that knows another of this device's saves, or while the copy is behind | The other 4 |
| A read that took 5 s, across a partition and a repair, gave every byte, and its sole author's next edit was a copy. Perhaps [a failed read ahead](a-failed-read-outlived-its-retry.md) | The check's seed 9607. Not traced |
