# `discard` exited 0 and left scrambled saves

- **Found by:** A model testing names.
- **How it showed:** After a restart offline it did nothing. It also missed saves in a directory that a colleague had deleted and made again. Approving the rest then sent them.
- **Cause:** The stop was known only in memory, and having nothing to do was a success. Ops were chosen by their own place, whose directory had been forgotten.
- **Fix:** The last refusal is stored in the index. With none known and unsent changes under the path, `discard` lets the servers judge them, and exits 1 if they stay. An op is chosen if its file is, was or would be under the path, and is named by its file when its place leads nowhere.
- **Cost:** A table in the index, and an index sync for each discard. The scripts expected exit 0 from `wait` on a braked device, and were run with only that changed.
- **Tests:** `TestADiscardWorksAfterARestartOffline`, `TestADiscardFailsWhileTheServersHaveYetToJudge`, `TestADiscardFindsSavesInADirectoryThatWasRemade` (test/brake).
