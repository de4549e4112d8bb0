# A file that was moved offline was erased once the servers had forgotten it

- **Found by:** A model testing the operator's tools.
- **How it showed:** Offline, one person moved a render out of `scratch`. A colleague deleted `scratch`, and an administrator dropped the folder's history. The mover's device then deleted the last copy, with one notice and nothing in quarantine.
- **Cause:** A move brings a deleted file back from the servers' history. When that was gone the move was dropped, and the device followed the servers, as if they still had the bytes.
- **Fix:** A move that is dropped because its file was deleted makes the file unsent, so it goes up whole, as an edit of a deleted file does. That covers what a moved directory carries, `folder empty`, and the 90 days.
- **Failed first:** Doing so for every dropped move sent a directory as a write, which is malformed, and sent again what a lost history had already put in quarantine. Two old tests caught both.
- **Cost:** A file that is only partly on the device cannot be sent, and still gets the notice.
- **Test:** `TestAMoveKeepsWhatTheServersHaveForgotten` (device/files). The tester's script passes both ways.
