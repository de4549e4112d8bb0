# A new hard link was first sent with bytes that it had never held

- **Found by:** A model testing the core.
- **Showed as:** `echo new >B; ln B N` gave `N` two revisions, the first with what `B` had before. That one could merge with a colleague's copy, and the second then replaced it.
- **Cause:** The save was closed but still awaited its program's fate, so the link took the last finished save and the draft on top of it.
- **Tried and undone:** Taking the last save under any draft for a mere beginning at the new name. A model testing that showed that `ln f g; rm f` in mid-save then left colleagues with neither name, and a discard left nothing. That is worse than a needless revision.
- **Fix:** A link counts as its program's next piece of work, as opening another file does, which ends the wait of that program and of its parent. Deciding for any link, as a rename does, would let a backup's `cp -al` publish a failing program's stump. It costs nothing.
- **Left:** A link to a file that is still open, or by a stranger during the wait. The last save is then all that there is to send.
- **Tests:** `TestALinkThatIsMadeJustAfterASaveHasOnlyTheNewBytes`, `TestAStrangersLinkIsNoSignThatASaveWasWhole`, `TestANewLinkIsNotSentWithBytesThatItNeverHeld`, marked, and `TestALinkKeepsTheLastSaveOfAFileThatIsDeletedInMidSave` for the other error.
