# A file whose unsent save was lost gave `EIO` until the queue reached it

- **Found by:** the independent check, at seeds 9607 and 9609, and probably 9475.
- **Showed as:** after `store` and `files` were lost with 140 saves queued, a connected device gave `EIO` for 20 to 30 s before the file went back to its last good revision.
- **Cause:** only its upload can find a save lost, since the servers may have its bytes. That waited for its turn.
- **Fix:** a damaged file's queued saves are uploaded at once, 256 at a time. They are still committed in order.
- **Rejected:** judging them on the disk alone, as is done while the servers refuse uploads. That could give up a save whose blocks they have.
- **A wrong guess:** 60 saves of 20 kB did not show it, as one commit takes them all. They went back in 0.6 s.
- **Left:** reads fail until the servers have answered, and so does one that is under way as the save is given up.
- **Test:** `TestAFileWhoseUnsentSaveIsLostGoesBackAheadOfItsTurn`.
