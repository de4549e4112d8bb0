# A held file that was moved over another took its good save from everyone

A model found this with random moves of held files.

**How it showed.** `new.txt` was synced and then held. After `mv new.txt final.txt`, or `ln new.txt x; rm new.txt`, others lost `new.txt` and kept the old `final.txt`. After `vouch discard` the good content was only in history.

**Cause.** The new name takes the last save for a mere beginning, and does not show it. The old name's deletion was sent all the same.

**Fix.** That deletion is undone, as it is after `gzip` of a held file.

**Rejected:** sending the last save under the new name. It may be the header that a script's first step wrote, and would replace a whole file.

**No exception for `NAME.tmp`.** At first a plainly temporary name was deleted all the same. But a header that a script's first step wrote, and a real file that someone keeps under that name, have the same history.
Others had the file already, so keeping it harms nobody. Two tests wanted it gone, and now want it unchanged.

**Swaps.** There the old name is filled, so there is no deletion to undo. Its save gets a conflict name instead. If the held file is the one that is parked, its save is sent under the parking name at once.

**Kills.** Which deletions to undo was kept in memory, so a kill within 400 ms still sent them. It is now in the entry.

**Cost.** After `vouch accept` the old name has to be deleted again.

**Tests:** `TestAHeldFileThatTakesAnotherNameLeavesOthersItsLastSave`, `TestAHeldFileThatSwapsNamesLeavesOthersItsLastSave`, `TestAHeldFilesOldNameKeepsItsLastSaveThroughAKill`.
