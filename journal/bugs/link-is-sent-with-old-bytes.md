# A new hard link was first sent with bytes that it had never held

- **Found by:** A model testing the core.
- **Showed as:** `echo new >B; ln B N` gave `N` two revisions, the first with what `B` had before. That one could merge with a colleague's copy, and the second then replaced it.
- **Cause:** The save was closed but still awaited its program's fate, so the link took the last finished save and the draft on top of it.
- **Tried and undone:** Taking the last save under any draft for a mere beginning at the new name. A model testing that showed that `ln f g; rm f` in mid-save then left colleagues with neither name, and a discard left nothing. That is worse than a needless revision.
- **Tried and undone, again:** Counting a link as its program's next piece of work, which ends the wait. A model testing that had a program close half a file, link it and fail, and the half was published. Making the link wait for the verdict would stall a program that links its own file, since it looks busy meanwhile.
- **Fix:** The link still takes the last save, but does not send it while the draft is alive. It does once that is held or given up, or the source's name is deleted, replaced or ignored.
- **Tests:** `TestALinkIsNoSignThatASaveWasWhole`, `TestANewLinkIsNotSentWithBytesThatItNeverHeld`, and `TestALinkKeepsTheLastSaveOfAFileThatIsDeletedInMidSave` for the other error.
