# A button acted on what it had not named

- **Found by:** A model playing a studio's day, with real notifications.
- **Showed as:** "Keep", on the notice of a colleague's marked save, published this device's half-written file over it, as did the `accept` that `status` advised. "Keep mine" erased a save that the colleague had made
  after the notice came, with no mark. A winner who had moved the loser's copy was told that it was hers, and "Keep mine" then replaced her work. By the same routes, "Undo the save" took later saves too, and "Publish" a later failure's file.
- **Cause:** Each command named only a path, and meant whatever was there by then. A copy was "mine" after any change to its entry. Choosing a copy counted as having read whatever its original held.
- **Fix:** A problem has a *tag*: a sum of its kind, its file's id and what the decision rests on. Buttons and advice pass it with `--if`, and the device refuses another. A mark's tag settles only that mark.
  A draft's is checked under its write lock, and an undo's against the very revision that the op follows. Advice that covers a directory gives `--marks`, which publishes nothing.
  A copy is this device's only if its save made it and still fills it; git's lost pushes go by the same test. A copy's row keeps what it lost to, and putting it over anything newer that nobody here has read is marked, also by `mv`.
- **Weighed:** Renewing a notice with each new tag. Its words would be the same, so the person would decide on the old and act on the new, and a held log would nag every minute. The first tag stays, and a refused press brings the notice back.
- **Tests:** `TestKeepingAMarkedSavePublishesNoHeldFile`, `TestAdviceOnAMarkedSaveDoesNothingToALaterOne`, `TestAHeldFileIsSettledOnlyAsItWasShown`, `TestAConflictCopyIsOnlyItsAuthorsWhoeverTouchesIt`,
  `TestChoosingAConflictCopyCoversOnlyWhatItLostToOrWasRead`, `TestAButtonNamesItsFileAsItWasFirstShown`.
- **Cost:** A second press, if the file has changed. A lookup for each held file in `status`, and 24 bytes for each conflict copy.
