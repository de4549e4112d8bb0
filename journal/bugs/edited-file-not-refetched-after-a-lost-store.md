# After a lost store, a file with an unsent edit was not fetched again

- **Found by:** The independent check, at seed 8424.
- **Showed as:** `wait` exited 0, and the device went offline. Reading a large file then gave `EIO`. Only a read while connected, or the next background scrub, repaired it.
- **Cause:** There were two. The mirror finds a lost file by its missing body, but replaying or uploading an edit made that body anew, with only the edit's blocks.
  And a file stopped counting as damaged once another revision was shown in its stead, although that revision was being built on the damaged bytes.
- **Fix:** The start that finds the store gone marks every file with work in flight as damaged. The mark lasts for as long as those bytes are kept.
- **Cost:** None.
- **Test:** `TestAllOfAnEditedFileComesBackAfterItsStoreIsLost`, with a case for each cause.
