# A held file that was moved over another took its good save from everyone

A model found this with random moves of held files.

**How it showed.** `new.txt` was synced and then held. After `mv new.txt final.txt`, or `ln new.txt x; rm new.txt`, others lost `new.txt` and kept the old `final.txt`. After `vouch discard` the good content was only in history.

**Cause.** The new name takes the last save for a mere beginning, and does not show it. The old name's deletion was sent all the same.

**Fix.** That deletion is undone, as it is after `gzip` of a held file, unless the old name was plainly a temporary one for the new.

**Rejected:** sending the last save under the new name. It may be the header that a script's first step wrote, and would replace a whole file.

**Cost.** After `vouch accept` the old name has to be deleted again. A client that is killed within 400 ms of the move still sends the deletion.

**Still open.** In `mv final t; mv new final; mv t new`, or the same by `RENAME_EXCHANGE`, the old name is filled, so there is no deletion to undo. The good save is then only in history. No code was tried.

**Tests:** `TestAHeldFileThatTakesAnotherNameLeavesOthersItsLastSave`. `TestAHeldFileThatSwapsNamesLeavesOthersItsLastSave` is marked.
