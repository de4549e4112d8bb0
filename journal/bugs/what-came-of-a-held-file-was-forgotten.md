# What came of a held file was forgotten

- **Found by:** Models testing the client, and a model's review of the design.
- **Showed as:** Half files replaced good ones with no mark: 6 of 70 from one stash; one from a stash after a lost index; an ignored copy moved into place after a restart; changed text after a restart;
  a compressed copy by a program that had idled for 6 s; and a copy that was made while the writer still ran.
- **Cause:** Six mechanisms each knew a part, and each failed open.

| Mechanism | Forgot | Now |
|---|---|---|
| A draft's readers | Past 256, and at a restart | In the trace. Past 64 it is *crowded*, and any program may be a reader |
| Removed | Past 64; at a restart, unless git had read it; with the index | The trace |
| Imprints | Past 64; with the index; if the file went before it was summed, or a read failed | The trace. Its ends are summed in the open's own transaction, a save waits for the rest, and what cannot be read counts as equal |
| Texts | Past 16, at a restart, and after an hour | The trace. After the hour it still marks a save that blindly shortens a file |
| Intakes | Past 1,024, at a restart, and after 5 idle seconds | A row for each program, until that ends. Idling turns a hold into a mark |
| Unheld | Past 4,096, and at a restart | A flag on the save, which moves with it |

- **Fix:** `device/evidence` stores the rows in the index, with a copy of the traces beside it. `held.Trace.Weigh` is the one rule. An open file's list of programs that have read held ones has lost its cap of 64, and a draft stores when its writer started.
- **Tried:** Marking a shorter save after any unfinished file that was read. Three seeds of `TestRandomChangesWithUnfinishedSavesConverge` then marked healthy saves: after a torn file, and after one that had only been added to. Neither can be why a save is shorter, so both are left out.
  So is a save over a later revision than the held file's, which the sixth release marked (`TestADiscardedFileMarksNoSaveOnceItsLastGoodOneIsReplaced`).
- **Weighed:** Marking alike text for good. A file that was held though whole, and discarded, would then mark every later edit that shortens it.
- **Tests:** `TestNoStashedStumpIsForgotten`; `TestWhatComesOfAHeldFileIsHeldOrMarkedWhateverComesBetween`, which puts a restart, a crash and two hours into each of seven routes; `TestWhatFormat6KnewOfHeldFilesStillCounts`.
  Against the opposite error, `TestAnOldHeldFileCastsNoDoubtOnLaterEdits`.
- **Cost:** Up to 2 KB in the index for each of up to 8 states of a held file that is read, for good, and a pass over those at each save. A device that has had none pays nothing.
- **Open:** The flag on an ignored file that was made from a held one goes with a lost index (`TestWhatIsMadeOfAHeldFileIsStillKnownAfterALostIndex`, marked).
