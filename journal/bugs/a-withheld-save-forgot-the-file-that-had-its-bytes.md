# A withheld save forgot the file that had its bytes

- **Who found it:** CI. `TestAJournalNeverMeetsAColleaguesDatabase` failed in 11 runs of 20 under load.
- **How it showed:** `cp log w; mv w db-wal` put a needless copy of the log in quarantine, if the commit of `w` was out at the move.
- **Cause:** [a dropped save goes to quarantine](a-stopped-file-took-deleted-files-saves.md) unless a stopped file has its bytes. The first search of the queue erased the record of those bytes, and a save that is out is dropped by a later one.
- **A wrong guess:** the item had the log's name, so an op was sought under that name. An item is named for its version, which follows renames.
- **Fix:** that record stays until no save is withheld.
- **Test:** `TestACommitThatIsOutIsWithdrawnOnceItsFileStays`.
