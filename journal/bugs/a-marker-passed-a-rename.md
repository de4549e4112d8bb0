# A marker passed a rename or a deletion

- **Who found it:** a model that checked its record of clients' calls, in 53 of 112 markers of one run, and one that tried what the journal admits.
- **How it showed:** `mv current take; echo >DONE; echo >current` gave colleagues `DONE` with no `take`. So did moving `take` on. And a file on demand that was moved to an ignored place still showed beside a later marker.
- **Cause:** each change gave up its turn while it waited.
- **Fix:** a moved file that is split from its history keeps the move's turn. A move with a later change behind it is queued before its file moves again, if its new name is a plain one. A deletion that awaits a download keeps its turn, unless that needs room or can never end.
- **Rejected:** sending that deletion at once and fetching from history. A dropped history would then take the only copy. And letting a replaced change keep its first turn: `rm DONE; write data; write DONE` would put the marker first.
- **What failed:** queueing it before a deletion too. A tester found that `mv f f.1; echo >>log; rm f.1` and a failed save then left colleagues no file, and that a stale save replaced theirs. A name that is deleted within the wait never shows. `TestAMarkerFollowsARenameWhoseNewNameIsDeletedAtOnce` is marked for that.
- **Weighed later, and not built:** giving the deletion the move's turn, which shows `rm b` ahead of all that was saved before it. And sending the move only once the deletion has settled, for which an entry needs a second stored place and turn.
- **Cost:** a folder's later saves wait for such a download, as they do for a large upload.
- **Tests:** `TestAMarkerFollowsARenameWhateverBecomesOfEitherName` and `TestAFileOnDemandIsFetchedBeforeItIsDeletedForAnIgnoredPlace`.
