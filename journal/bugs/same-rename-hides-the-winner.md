# A device never showed the winner, if both sides gave the file the same new name

- **Found by:** A model testing the core, with a random search of small trees behind a slow upload.
- **Showed as:** Both ran `echo >B; mv B C`. The loser's device lacked `C` until its client restarted, and `wait` never returned. With no rename by the winner, `watch` said that `C` had moved to `B`, though both existed. After a rename and a rename back in a long queue, the file was missing and `wait` exited 0.
- **Cause:** Ours, in the [fix for late revisions](118-a-queued-save-hid-a-colleagues-revision.md). The beaten entry was saved as having left its name, and then cleared with no save. So it stayed listed as the leaver of that name, and waited for itself. Watchers still had it there.
- **Fix:** Both entries are saved once they are in their last state, and the copy goes on as the entry that watchers knew.
- **Cost:** None.
- **Test:** `TestAWinnerShowsAndIsWatchedThoughTheLoserWasRenamed`.
