# A moved tree lost what had been read of it

- **Case:** a device moves a tree offline. A colleague deletes it, and its history is dropped or expires before that device returns. The servers can then bring back only the directories, so the device sends what it has.
- **As it was listed:** with names on demand, only the known files come back.
- **What a test showed:** it was worse. A file on demand did not come back though it had been read whole, and those bytes were its last copy. And of names that were never listed, nobody was told.
- **Cause:** a file stays "partial" however much of it reads have fetched, and such a one was never sent.
- **Fix:** one that has any bytes here is sent, and its blocks are checked against their hashes as ever. If some are nowhere, the rest go to quarantine. `vouch status` names each directory in the tree that was never listed, and that the new list of files lacks. That has the top one only if its move has not yet brought it back, which our first test took for certain.
- **Wrong at first:** asking that its body take as much room as the file. A reviewer, a model, saw that a block of zeros takes none.
- **What no rule can mend:** the other files' bytes were only on the servers, where an order or the 90 days ended them. That is [a limit](../losses-beyond-reach.md), with or without their names.
- **Tests:** `TestAMoveKeepsWhatWasReadOfAForgottenTreeAndTellsOfTheRest`, `TestAMoveSetsAsideAForgottenFileThatWasReadInPart`.
